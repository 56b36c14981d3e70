# A swap for a coach of equal size was refused

**Symptom.** A train with one coach of 40 seats and 8 stops was 96% full. `swap-coaches` with the same layout under another label
listed a booking as unplaced, and changed nothing. Of 24 runs on random trains 70 to 97% full, five did so, one at 71%; with the fix, none.

**Cause.** The plan places large parties and long journeys first, which fragments the free legs of the seats.

**Fix.** If that plan is incomplete, a second one replaces only the lost seats, in boarding order. That order is optimal for interval
coloring, so it succeeds whenever each class gains as many seats as it loses, and none is blocked. It may split more parties, so it is not the first plan.
With fewer seats the problem is precoloring extension, which is NP-hard, and both plans are heuristics.

**Test.** `DisruptionTests.swapOfAFullCoachForOneOfEqualSizePlacesEveryBooking`.
