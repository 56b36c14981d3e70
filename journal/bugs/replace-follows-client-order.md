# `replace` took the replicas' order from a client's file

**Found by:** a model-run review of the fix of `token revoke`.

**How it showed:** In a directory without `cluster.properties`, `client.properties` had two addresses swapped, which is
valid for a client. `replace` wrote that order into every replica's settings, and replica 1 then failed to start on the
port of replica 2. `token revoke` recorded the same order, and exited with 1.

**Cause:** Among lists of equal length, a client's came first.

**Fix:** A replica's list wins if it has all the addresses of the client's. A list with other addresses still does not,
since the settings of a replaced or moved replica keep a former address. If no replica's settings remain in the
directory, the client's order is the only record; `token revoke` then reports a wrong one.

**Test:** `CredentialCommandTests.replaceIgnoresTheOrderOfAClientFile`.

**Cost:** None.
