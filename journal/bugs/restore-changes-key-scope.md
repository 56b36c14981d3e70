# A retry after `restore` sold again

**Found by:** a model-run check of the fixes to retries, on real processes.

**How it showed:** A sale under the key `order-1` was repeated after a restore, and made a second booking, in three cases:
the restore added TLS; it kept the TLS of a cluster that had enabled it after the sale; or it removed TLS.

**Cause:** A key that is not a random UUID is scoped by its token's name. Only `certificate enable-tls` marked tokens so that a
key is also [looked up without a scope](operator-enable-tls-retry.md). A restore issued tokens without that mark.

**Fix:** Every restore with TLS marks its tokens. A flag in the backup would save the lookup where it is not needed, but existing
backups lack it, and a replica's directory does not record whether its cluster ever ran without TLS.

**Fix for `--no-tls`:** Two applications may both have used `order-1` for equal requests, and a request without a token does not say
whose key it repeats. Trying each former name would return one application's booking to the other, and a backup holds only hashes
of a name and a key together. So the request must say it. `restore --no-tls` leaves a file `had-tokens`, unless the backup records
that its cluster had none. With it, a replica takes the scope from the bearer token without checking its secret, and refuses a key that is not
a random UUID if there is no token. `replace` copies the file, and a backup of such a cluster is not marked as one without tokens.
Refusing `--no-tls` itself was rejected: it is the only way to drop TLS, and most requests are not affected.

**Test:** `IdempotencyKeyTests.aRetrySurvivesARestoreThatAddsTls`, `retriesFromBeforeAndAfterEnablingTlsSurviveARestore` and
`aRetrySurvivesARestoreThatRemovesTlsOrIsRefused`; `DisasterRecoveryTests.restoreOmitsTlsOnlyOnRequestOrIfTheSourceHadNone`.

**Cost:** On a restored cluster with TLS or `had-tokens`, one more small log entry and round trip for each key that is not a random
UUID. Not measured. After `--no-tls`, such a key without a token gets 400, [permanently](clients4-had-tokens-removal-sells-twice.md).
