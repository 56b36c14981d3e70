# A kept section without its junction stop sold twice

**Found by** a model-run test of imports, as a lead, which separate processes reproduced. An operator removed C from the night train
A-B-C-D. An edition ended it at C, and gave C-D to train 200 of the next service date. With `--keep-manual` both had the section, and a
seat that was booked from A to D sold again.

**Cause.** `Confirmation.streamKeptSections` needs two common stops, and only D was left. The search for a continuing trip exempted
train 200, because it also ran a day earlier. That search also missed a section that came in a later import, or after a gap.

**Fix.** If the departure extends beyond its train, `Confirmation.streamKeptEnd` asks about each train that newly leaves or reaches one
stop of that section, which includes the end of the train. The limits in time are those of the other kept sections. Only removing the
exemption was rejected, because it leaves the other cases.

**Test.** `ManualChangeTests`: `asksAboutAKnownConnectionOnAKeptSectionOfANightTrain` and `asksAboutATripOnAKeptSectionThatLacksItsStops`.

**Cost.** Each new train at such a stop within three hours needs a row once, whatever its route. One message prints them all.

**Limit.** A trip that has only removed stops, and not the end of the train, still counts as another train. Finding it needs the
imported stops, of which a record has only a hash. The section then sells twice, and
`ManualChangeTests.asksAboutATripThatHasOnlyRemovedStopsOfAKeptSection` is expected to fail.
