# Deleting `had-tokens`, as the manual directed, made a retry sell twice

**Found by:** a model-run test of the clients, on real processes.

**How it showed:** After `restore --no-tls`, the manual said to delete the file once no retry from before the restore could arrive. A sale from
after the restore, retried across the restart that followed, made a second booking.

**Cause:** While the file exists, new keys also belong to their token's name. Without it the token is ignored, and the key has another
request id. So no waiting makes the deletion safe.

**Fix:** The step is removed: the file stays, unless no request has ever had a token. Taking the scope from any token on every plain
cluster was rejected: a client that sends an ignored token would get scoped keys, which `certificate enable-tls` would not find under its new token.

**Test:** None is new, since no code changed. `IdempotencyKeyTests.aRetrySurvivesARestoreThatRemovesTlsOrIsRefused` covers a cluster with the file.
Deleting it against the manual still changes the request ids.

**Cost:** On such a cluster, a key that is not a random UUID always needs a token, and one more round trip.
