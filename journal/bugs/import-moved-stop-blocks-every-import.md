# A stop that an operator moved to another train stopped every import

**Found by** a model-run test of imports. Each import of the unchanged feed needed a row. This was a regression from commit 565eed05.

**Cause.** `Confirmation.gainsCall` compared the feed's train with the manual stops of its departure, so it seemed to gain the removed stop.

**Fix.** A train with the stops of its last import gains no call, unless it was withdrawn.

**Test.** `ManualChangeTests.acceptsAnUnchangedFeedAfterAStopMovesToAnotherDeparture`.
