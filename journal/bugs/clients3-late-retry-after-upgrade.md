# An unguarded command of an earlier build applied again

**Found by:** a model-run test of retries, on real processes.

**How it showed:** A closing and a retirement that commit e23d75b8 had accepted ran again 32 days after the upgrade.

**Cause:** Only an execution under format version 5 leaves a used id.

**Fix:** A result names no departure, so it cannot become a used id, and recording one at a retry would miss requests that are not
retried in time. Instead, a partition's first command or sweep of version 5 extends to ten years each accepted result of a command on a departure, and each
result with over 30 days left, which only destructive updates of version 4 have.

**Open:** A result that expired before the upgrade left nothing. Other receipts of updates without a version look like those of
purchases, which are too many to keep.

**Test:** `KeyRetentionTests.aCommandOnADepartureOfAnEarlierVersionKeepsItsResult` and `anErasureOfTheFourthVersionKeepsItsResult`.
`aCommandWhoseResultExpiredBeforeTheUpgradeIsNotRepeated` is expected to fail.

**Cost:** One pass over each partition's results. The kept ones, about 40 bytes for a command on a departure, count toward the sizes that halve
retention, and their keys stay in use. Their partition reads each expired chunk before freeing it. Not measured.
