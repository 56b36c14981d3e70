# A cancelled train that returned hours later sold its booked seat again

**Found by** a model-run test of imports. The booked train 100 was declared cancelled, and returned 3.5 hours later as
`IC100`. Unit tests then showed the same for a new number with the same `trip_id`, for two trains of its number, across
midnight, and after the row was removed.

**Cause.** Beyond three hours, `Confirmation` asked only about the single train with exactly that number on that date, and
only while the row was passed.

**Fix.** Any new or moved train without a row that shares a section and has the departure's `trip_id` or number, with or
without a category, needs a decision, at any time of the adjacent dates. On another date, recurring unchanged proves that it
is that date's run. A stored cancellation counts like its row. A train that returns over three hours away with another number
and another `trip_id` equals a new train, and loads.

**Test.** `ConfirmationTests`: `asksAboutACancelledTrainThatReturnsChangedWhileItsRowRemains`,
`asksAboutADistantNamesakeOfACancelledTrainWithOrWithoutItsRow` and `asksAboutACancelledTrainThatReturnsFarAcrossMidnight`.

**Cost.** An extra run of a line needs a row if a booked run of that line is cancelled within a day.

**Follow-up.** A model-run review suspected, and unit tests showed, that `100/101` and `100-2` with a new `trip_id` did not count
as 100. Now any number counts that shares a whole number and is not evidently different. The test is
`asksAboutADistantNamesakeOfACancelledTrainWithOrWithoutItsRow`.
