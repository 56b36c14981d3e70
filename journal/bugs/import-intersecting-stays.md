# A booking moved to a train ten minutes ahead whose stays intersected its own

**Found by** a model-run test of imports. An edition added an unnumbered train ten minutes before a booked one, both with stays
of 20 minutes. The import merged them, and the booking got the earlier times.

**Cause.** `Alignment` gives intersecting stays a shift of 0, so that listings with one time per stop merge. `OverlappingTrips` and
`StopMapping` took that for equal times.

**Fix.** Both also need an equal departure or an equal arrival on each common leg (`Alignment.hasShiftedLeg`). Otherwise the pair
needs rows, and a booked departure needs its number, `trip_id` or a row. Suspicion still uses the shift.

**Test.** `LongDwellTests`: `refusesToMergeTripsWhoseStaysOnlyIntersect` and
`asksAboutAnotherTripWhoseStaysIntersectThoseOfABookedDeparture`.

**Cost.** Two listings that differ at both ends of a leg need rows, however small the difference.

**Follow-up.** A second model-run test moved a booking to a train ten minutes ahead that took its number, although its own trip was
unchanged. `Candidate` gave both a shift of 0, so `Confirmation` sought no closer train. A shifted leg now counts as one second or
more. The test is `asksIfATrainWithIntersectingStaysTakesTheNumberOfAnUnchangedOne`.
