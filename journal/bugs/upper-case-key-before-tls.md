# An upper-case UUID key of an earlier build sold again after the cluster got TLS

**Found by** a model-run check of [the fix for restores](restore-changes-key-scope.md), on real processes.

**How it showed.** Commit 8a3e90a sold a seat without TLS, under an upper-case UUID of version 1 or 5. After `restore --tls`, the
retry made a second booking.

**Cause.** A key was looked up [in its former case](api-uuid-key-case.md) and [without its scope](operator-enable-tls-retry.md), but not in both ways at once.

**Fix.** The lookup without a scope tries both spellings.

**Test.** `IdempotencyKeyTests.anUpperCaseUuidOfAnEarlierReleaseFindsItsResultAfterEnablingTls` fails without the fix.

**Cost.** One more round trip for such a key, on a cluster that was restored or got TLS later. Not measured.
