# Merged trips that kept their ids split in two when their numbers and times changed

**Found by** a model-run test of imports. Trips 100 and 200 became `IC100` and `IC200`, five minutes later, on a date without rows.
One seat sold twice. With dated rows this was a regression of `import-omitted-merge-times.md`.

**Cause.** `ImportHistory` knew a trip id only together with its number, and a number only by its exact key.

**Fix.** `findListingOfRenumberedMerge` also relates a train to a merge by its trip id alone, or by its number's digits. It suspects
that train, and any that is under way with it, unless it has run since. Without the second train, every feed that reuses ids would ask.

**Test.** `OmittedInputTests`: `findsRenumberedAndRetimedTripsOfAMergeUntilAnImportResetsIt` and
`findsRenumberedAndRetimedTripsBesideTheirDatedRows`.

**Cost.** A new coupled train that reuses a merged trip's id needs a row once.

**Open.** A record has only the leading trip, so the limit of `import-omitted-merge-times.md` holds if that trip changes its id,
number and times, even if the others keep theirs.
