# A cancelled weekly train that returned after midnight sold its booked seat again

**Found by** a model-run test of `import-cancellation-blocks-weekly-train.md`, as its regression. A booked Friday 22:00 train was
cancelled, and returned weekly on Saturday at 02:00. The import asked nothing.

**Cause.** `Confirmation` took any recurrence as proof of another train, but a permanent move recurs too.

**Fix.** No recurrence counts for a trip that has the departure's `trip_id` and number, has other times, and has left its weekday.
The calendar and the cluster's later dates count only for the departure's own trip, 12 hours or more away, if that still runs on its
weekday. A first version also accepted them for any other trip 12 hours away, which left the double sale for a new `trip_id`.

**Test.** `ConfirmationTests.asksAboutACancelledTrainThatReturnsWeeklyOnTheNextDate`. It takes over one case of
`asksNothingAboutAWeeklyTrainAfterACancelledOne`, another trip that recurs only in the calendar, and expects a question.

**Cost.** The first loaded run of a weekly train needs a row if a booked namesake is cancelled on an adjacent date.

**Open.** A train with a new `trip_id` that recurs within the imported dates, or on earlier loaded ones, equals a regular train of
that date. Asking would stop imports after most cancellations. The test
`asksAboutACancelledTrainThatReturnsOnTwoImportedDatesWithAnotherTripId` is expected to fail.
