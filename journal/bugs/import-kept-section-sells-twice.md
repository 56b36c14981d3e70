# A section that manual stops kept sold again as a new train

**Found by** a model-run test of imports. An edition postponed and split a booked train with manual stops. With `--keep-manual`, the
departure kept all stops, the second trip became a new departure, and the booked seat sold again.

**Cause.** The bookings were compared with the kept stops, so nothing noticed that the feed's train had lost their section.

**Fix.** `Confirmation.findSplitOfManualStops` asks about each train that gains a call which the departure has and its own train lacks,
also in a later import. A conflict was rejected: no row could resolve it for a booking on a section that the operator added.

**Test.** `ManualChangeTests.asksAboutANewTripOnAKeptSection`; `acceptsARetimedTrainOnASectionThatAnOperatorAdded` limits it.

**Cost.** A new train that calls at a stop which an operator added to a nearby departure on its route needs a row once.
