# A retry after `certificate enable-tls` sold again

**Found by:** a model-run test of the operator's tools.

**How it showed:** A sale under the key `order-1` was repeated with the new token after TLS had been enabled, and made a
second booking.

**Cause:** A key that is not a random UUID is scoped by the token's name, which is empty without TLS. So the request id and
the booking id changed.

**Fix:** `enable-tls` marks a cluster that ran without TLS, and its tokens end with `~`. Under such a token a key is first
looked up without a scope. If that id belongs to another request, the scoped one is used. Letting one token inherit the empty
scope was rejected: it protects only that token, and `restore` would change its scope again. `restore` had
[the same bug](restore-changes-key-scope.md).

**Test:** `IdempotencyKeyTests.aRetrySurvivesEnablingTlsAndNewKeysBelongToTheirToken`.

**Cost:** On such a cluster, one more small log entry and round trip for each key that is not a random UUID. Not measured.
