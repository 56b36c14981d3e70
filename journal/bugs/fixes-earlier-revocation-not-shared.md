# A token revoked before the upgrade revived on a restored replica

**Found by** a model-run test on real processes. A gap in the fix of [known-restored-disk-revives-token](known-restored-disk-revives-token.md).

**Symptom.** A replica with an old `security/` sold for a token that 0.3.0 had revoked, after `upgrade finalize`.

**Cause.** Replicas share the revocations in their files. Release 0.3.0 wrote none there, and nothing in the upgrade did. They were also in a second file, so `token revoke` succeeded
if the operator copied only `tokens`, and no replica then had the hash.

**Fix.** The revocations are lines of `tokens`. Each has the complement of the hash, which 0.3.0 reads as a token that nobody has. `upgrade finalize` adds the earlier ones if `authority/` is beside its client file.

**Rejected.** Making `token revoke` require the second file, which breaks the procedure of 0.3.0. Refusing a token that most peers lack, which needs their lists before the first request.

**Test.** `CredentialCommandTests.finalizePublishesTheRevocationsOfAnEarlierRelease`, `RevocationTests`.

**Cost.** `token list` of 0.3.0 shows a row `0.revoked` for each revocation. Replicas that run elsewhere get the earlier revocations only with the next copy of `tokens`.
