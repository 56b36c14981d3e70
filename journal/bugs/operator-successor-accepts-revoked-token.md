# A predecessor confirmed a revocation for its successor

**Found by:** a model-run test of the operator's tools.

**How it showed:** `replace` prepared a successor at the same address, `token revoke` succeeded while the old machine
still ran, and the successor then accepted the token.

**Cause:** The successor's `tokens` file is copied once, and the check compared only the replica id.

**Fix:** The answer to `TOKEN_CHECK` has the machine's generation, and counts only if that is at least the last one that
`replace` issued. The certificate's subject cannot serve: a predecessor that runs inside the cluster directory loads its
successor's certificate. The error names the generation to record if the successor is abandoned, which also makes
`certificate reissue` sign that generation again.

**Test:** `CredentialCommandTests.predecessorCannotConfirmARevocationForItsSuccessor`.

**Cost:** Between `replace` and the successor's start, a revocation takes effect on the running replicas but exits with
1.
