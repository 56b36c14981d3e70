# A retry across the upgrade from 0.1 takes effect again (open)

**Found by:** the design notes, confirmed by a model-run test of retries.

**How it showed:** Of four requests that were made under 0.1.2 and retried after the upgrade, a cancelled sale, a rejected
sale and a closing took effect again.

**Cause:** Release 0.1 stored a result under the first departure, with a request id mixed with definition hashes. A keyed
command looks only under a key that its request id selects. Bookings that ended under 0.1 left no used id.

**Fix:** None was built. It needs the id derivation, fingerprints and receipts of 0.1 in every front end, and a second lookup
for each keyed command, to serve results that 0.1 keeps for ten minutes. It also could not protect a sale whose booking ended
before that. The upgrade steps require retries to end first.

**Test:** `KeyRetentionTests.aResultOfTheFirstReleasesAnswersAKeyedRetry` is expected to fail.

**Cost:** None.
