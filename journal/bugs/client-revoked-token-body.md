# An HTTP command was applied after its token had been revoked

- **Found by** a model-run test of the clients.
- **Symptom.** The header arrived before `token revoke` succeeded, and the body afterwards. The seat was sold.
- **Cause.** A request was authorized only when its header arrived.
- **Fix.** It is authorized again just before its handler runs, which also covers a read that waited for a thread. The binary protocol checks at each frame whether the
  tokens have changed, instead of every 100 ms.
- **Test.** `HttpServerTests.refusesARequestWhoseTokenIsRevokedBeforeItsBodyArrives`.
- **Cost.** A second SHA-256 of the token for each HTTP request; not measured separately.
