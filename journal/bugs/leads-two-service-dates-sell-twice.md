# A train that moved by two service dates was sold again

**Found by** a model-run test. A booked train moved from 01:24 to 23:49 of the evening before, listed as 47:49 of two service dates earlier. The import asked nothing.

**Cause.** A train was near a departure only on an adjacent service date, or if their runs overlapped.

**Fix.** It is also near if their runs are within 12 hours, and the compared dates cover that distance. With 24 hours, every feed that has a trip past midnight would need
a second margin date, and so a second pass over its files; with 12, only feeds with times from 36:00 do. A train that is further away is closer to the next day's run.

**Test.** `BookableDepartureTests.asksAboutABookedTrainThatMovesByTwoServiceDates`, also with the departure's date outside the imported ones.

**Cost.** One more margin date for some feeds with times from 36:00.
