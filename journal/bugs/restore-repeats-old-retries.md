# `restore` and `salvage` let a retry of 0.1 execute again

**Found by** reading which commands convert data of 0.1.

**Cause.** Format version 7 does not look up the results of 0.1, and only `migrate` refused data in which they had not expired.

**Fix.** `InventoryConversion.requireEndedRetries` is the one check, and `restore`, `salvage` and `backup --stored` call it before they create a file.
All take `--retries-ended`.

**Tests.** `ClusterMigrationTests.salvageRefusesUnexpiredResults` and `backupIsRefusedUntilItsResultsHaveExpired`.

**Open.** Data that 0.2.0 has converted gets no refusal, so an upgrade from 0.2.0 must wait until 11 minutes after the last request to 0.1.
A refusal there was considered again for format version 8, and not built: a converted result looks like that of any plain command, so it would refuse every upgrade of a cluster that has just sold.
