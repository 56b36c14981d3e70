# A booked train of a date before the feed sold again

**Found by** a model-run check of the import fixes. A night train moved across midnight once, onto the feed's first date, while its regular
run recurred. And the last section of a three-day train became a trip of its own, in an import that started on that date. Both sold
twice. Conversely, a feed that started on the first day of daylight saving time asked about all 35 booked trains of the day before.

**Cause.** A recurrence confirmed a departure whatever ran near it, and was compared in days of 24 hours. The matcher dropped the
departures before its margin, which comes from the longest trip of the new edition.

**Fix.** A recurrence confirms nothing if a train within three hours does not recur itself, and is compared in local time. A departure
that is still running counts as unmatched, however early it started.

**Test.** `ConfirmationTests.asksAboutARecurringTrainOnlyIfAnExtraOneRunsNearIt`, `asksAboutALongTrainThatStartedBeforeTheComparedDates`,
`asksNothingAboutAnUnchangedTrainWhenDaylightSavingTimeStarts`.

**Cost.** An extra train early on a feed's first date needs a row.
