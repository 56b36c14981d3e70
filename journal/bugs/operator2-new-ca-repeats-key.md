# After a new CA, a retried key from before TLS sold again

**Found by:** a model-run test of the operator's tools, on real processes.

**How it showed:** A cluster sold under `order-1` and then got TLS. After the documented procedure for a leaked key, the retry made a second
booking.

**Cause:** The only record that the cluster had [run without TLS](operator-enable-tls-retry.md) was in `authority/`, which that procedure
deletes. `enable-tls` inferred it again only from a client file without a CA certificate.

**Fix:** `certificate enable-tls` always marks its tokens. Moving the record would not help a cluster that already has it in `authority/`,
or one whose client file was moved away.

**Test:** `IdempotencyKeyTests.aRetryFromBeforeTlsSurvivesANewAuthority` fails without the fix.

**Cost:** After a new CA, a key that is not a random UUID takes one more round trip, also if the cluster always had TLS. Not measured.
