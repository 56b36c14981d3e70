# With long stays, a booking moved ten minutes although its own train was one minute away

**Found by** a model-run test of imports. A booked train with stays of 20 minutes got a new number and trip id, and ran a minute later.
A train ten minutes earlier took its number and its booking, and the seat sold again.

**Cause.** `Candidate` gives every train with intersecting stays a shift of one second, so `Confirmation` found no closer train.

**Fix.** A rival is also closer by the shift of its legs, `Alignment.getLegShiftSeconds`. The check of a stale row had the same tie.
The matcher's ranking stays, because a change there could load more.

**Test.** `LongDwellTests.asksIfATrainWithIntersectingStaysReplacesACloserOne`.

**Cost.** A retimed booked train needs a row if another changed train is closer by either measure.
