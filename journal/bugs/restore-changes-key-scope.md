# A retry after `restore` sold again

**Found by:** a model-run check of the fixes to retries, on real processes.

**How it showed:** A sale under the key `order-1` was repeated after a restore, and made a second booking, in three cases:
the restore added TLS; it kept the TLS of a cluster that had enabled it after the sale; or it removed TLS.

**Cause:** A key that is not a random UUID is scoped by its token's name. Only `certificate enable-tls` marked tokens so that a
key is also [looked up without a scope](operator-enable-tls-retry.md). A restore issued tokens without that mark.

**Fix:** Every restore with TLS marks its tokens. A flag in the backup would save the lookup where it is not needed, but existing
backups lack it, and a replica's directory does not record whether its cluster ever ran without TLS.

**Open:** `restore --no-tls` from a cluster with tokens. Two applications may both have used `order-1` for equal requests, and
a request without a token does not say whose key it repeats. Trying each former name would return one application's booking to
the other, and a backup holds neither the names nor the keys, only hashes of both together. Random UUID keys are not affected.

**Test:** `IdempotencyKeyTests.aRetrySurvivesARestoreThatAddsTls` and `retriesFromBeforeAndAfterEnablingTlsSurviveARestore`.
`aRetrySurvivesARestoreThatRemovesTls` is expected to fail.

**Cost:** On a restored cluster with TLS, one more small log entry and round trip for each key that is not a random UUID. Not
measured.
