# A sleeper could not be swapped for an equal one with another label

**Found by** a model-run test of swaps under sales. A well-filled coach with single-gender compartments was replaced by the same layout under a new label,
and the swap listed bookings as unplaced, although the old arrangement fitted. Nothing was lost, since the swap is atomic.

**Cause.** Both plans are greedy. Larger parties without a gender spread over the empty compartments, and leave none for a single passenger who has one.

**Fix.** If both fail, a third plan pairs each lost coach with an added one that differs only in its label, copies its seating, and places the other lines in boarding order.

**Limit.** For a coach of another layout the planner remains a heuristic, and may list a booking that some arrangement would seat.

**Test.** `CompartmentTests.swapForAnEqualCoachWithAnotherLabelPlacesEveryBooking`.
