# Dated merging rows declared a returned train new

**Found by** a model-run test of imports, as a lead, which separate processes reproduced. The booked train 100 was cancelled, and
returned as `IC100` in merging rows with a date. Its seat sold again.

**Cause.** `Confirmation.findReturnedMerge` took any dated row as a decision, but some merges need dates anyway.

**Fix.** Dated rows are a decision only if undated rows merge the trips too, or if the file gives the departure a status. Otherwise the
import prints the rows for each such train, and the `cancelled` row. Requiring that row after undated rows too was rejected: while it
stays in the file, it suppresses questions about later trains.

**Test.** `PrintedRowTests`: `asksAboutACancelledTrainThatDatedRowsMergeUnderAnotherName` and
`printsTheRowsOfEachDatedMergeNearACancelledTrain`.

**Cost.** Such a replacement for a cancelled train needs the `cancelled` row once more.

**Follow-up.** An outdated `cancelled` row equalled that decision, so [another row](import-outdated-cancellation-row.md) has replaced it.
