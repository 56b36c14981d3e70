# A stored cancellation made the next date's weekly trains ambiguous

**Found by** a model-run test of imports, as a regression of `import-cancelled-train-returns-distant.md`. A booked Friday run was
cancelled, and the import of the next week asked about each Saturday run of its number.

**Cause.** `Confirmation` sought a train's recurrence only on the compared dates, which hold one Saturday.

**Fix.** A train also recurs if its service calendar has it a day or a week away, or the cluster has its stops and times there.
Either alone would ask: the cluster about a first Saturday, and the calendar about a feed that is valid for one week.

**Test.** `ConfirmationTests.asksNothingAboutAWeeklyTrainAfterACancelledOne`.

**Cost.** Such a train makes the import list up to four more dates.

**Follow-up.** The calendar alone let a moved train sell twice, so `import-cancelled-weekly-train-returns.md` restricts it.
