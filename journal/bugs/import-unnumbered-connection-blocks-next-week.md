# The next week of an unchanged feed asked about a regular connection

**Found by** a model-run check of earlier fixes. An operator removed a stop of a train that arrives at 23:55 on the last loaded date.
The next week's import asked about the unnumbered connection at 0:10.

**Cause.** Since `b48739ea`, `Confirmation.streamRemovedSections` exempted no unchanged train, and every trip of a new date is new.

**Fix.** The exemption is restored for trips of another date. On the same date the question stays, because it finds a removed section
that returns after `--keep-manual`.

**Test.** `ManualChangeTests.acceptsAnUnnumberedConnectionOfAnUnchangedTrainOnTheNextDate`.

**Cost.** A removed section that returns under another service date, after an edition without it, goes on sale as before that commit.
