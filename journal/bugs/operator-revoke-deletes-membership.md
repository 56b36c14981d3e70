# Revoking the last client file's token blocked every later command

**Found by:** a model-run test of the operator's tools.

**How it showed:** With only `client.properties` left, `token revoke admin` asked to be repeated, but the repeat and
`token issue` failed because that file did not exist.

**Cause:** A revocation deletes the token's client file, and those files were the only record of the membership.

**Fix:** The membership is in `cluster.properties`. In a directory from an earlier release, a revocation writes it
before it deletes anything.

**Test:** `CredentialCommandTests.revokingTheLastClientFileKeepsTheMembership`.

**Cost:** None beyond that file.
