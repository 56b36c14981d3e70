# A replica loaded a key that did not match its certificate

**Found by:** a model-run test of the operator's tools.

**How it showed:** After `replica.pem` got a damaged or foreign key, the replica logged a reload and failed every new
handshake.

**Cause:** The certificate was verified, but not that the key belongs to it.

**Fix:** `Credential.parse` signs with the key and verifies with the certificate, which covers a reload, a start and the
CA's key. An unchecked exception of a parser now counts as an invalid file too; it would have ended all reloading.

**Test:** `CredentialIssuerTests.keyOfAnotherCertificateIsRefused`.

**Cost:** One signature and one verification at each start and reload. Not measured.
