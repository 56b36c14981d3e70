# `token revoke` asked only the replicas in a client's file

**Found by:** a model-run test of the operator's tools.

**How it showed:** With one address in `client.properties`, which is valid for a client, the command printed "every
replica refuses it", and the token kept selling through the other two replicas.

**Cause:** `CredentialIssuer.open` took the membership from a client's file. `token issue`, `rotate`, `certificate` and
`replace` shared the mistake.

**Fix:** `format` and `replace` record the membership in `cluster.properties`. It is not in `authority/`, which a plain
cluster lacks and which is deleted after a leak. For a directory from an earlier release, the longest list in the
clients' and replicas' settings counts. Either list can still be wrong, so each replica's answer to `TOKEN_CHECK` now
has the replica count, and a mismatch fails the revocation.

**Test:** `CredentialCommandTests.revokeCoversReplicasThatTheClientFilesOmit` and
`revokeFailsIfNoFileListsEveryReplica`.

**Cost:** A new file, which must follow an address that is changed by hand. `TOKEN_CHECK` has optional fields: an
earlier command line works with new replicas, but the new one cannot confirm a revocation with earlier replicas.
