# A booked section sold twice after an edition equalled manual stops

**Found by** a model-run check of earlier fixes. An operator removed a stop, and an edition did the same. A later one gave the booked
end of the train to another number, 3.5 hours later. With `--keep-manual` the seat sold again.

**Cause.** Since `b48739ea` such stops stayed manual, so the departure kept the section instead of being in conflict.

**Fix.** The inverted hash of the stops is undone. Stops that an edition equals are the feed's.

**Test.** `ManualChangeTests.refusesToDropABookedSectionAfterAnEditionEqualledManualStops`. The test cases of the undone rule are
removed.

**Cost.** [A removed section can return](import-removed-section-after-equal-edition.md) again.
