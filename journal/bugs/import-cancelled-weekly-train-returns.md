# A cancelled weekly train that returned after midnight sold its booked seat again

**Found by** a model-run test of `import-cancellation-blocks-weekly-train.md`, as its regression. A booked Friday 22:00 train was
cancelled, and returned weekly on Saturday at 02:00. The import asked nothing.

**Cause.** `Confirmation` took any recurrence as proof of another train, but a permanent move recurs too.

**Fix.** No recurrence counts for a trip that has the departure's `trip_id` and number, has other times, and has left its weekday.
With that `trip_id` alone, or within 12 hours, the calendar and the cluster's later dates do not count.

**Test.** `ConfirmationTests.asksAboutACancelledTrainThatReturnsWeeklyOnTheNextDate`.

**Cost.** The first loaded run of a weekly train needs a row if a booked namesake is cancelled within 12 hours of it.

**Open.** A recurring train with a new `trip_id` that is 12 hours away equals the regular Saturday train that the earlier fix must
load. So does a closer one that recurs within the imported dates, or on earlier loaded ones. The test
`asksAboutACancelledTrainThatReturnsWeeklyADayLaterWithAnotherTripId` is expected to fail.
