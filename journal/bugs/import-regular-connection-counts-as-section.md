# A regular connection counted as a removed section

**Found by** a model-run test of imports. A night train had manual stops on the last loaded date, and the feed retimed it. The next
week's import asked whether a daily connecting train was its section. This was a regression from commits a9d7b639 and 565eed05.

**Cause.** `Confirmation.streamRemovedSections` accepted every new departure, and all of a new date are new.

**Fix.** A train with another number is exempt if the cluster has it unchanged on the night train's own date. Recurrence on any date
was rejected as evidence: a real section recurs too, once other dates have the edition that splits the trip.

**Test.** `ManualChangeTests.asksOnlyAboutAnUnknownConnectionOfManualStops`.

**Cost.** The printed row is still needed if the connection has changed, has no number or does not run on that date, or if rows merged
the night train.
