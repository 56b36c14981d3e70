# A restored replica accepted a revoked token

**Found by** a model-run test on real processes.

**Symptom.** A replica from an older copy of its directory returned and cancelled a later booking for a revoked token.

**Cause.** Each replica trusted only its own `tokens` file.

**Fix.** `token revoke` also gives each replica the revoked hashes, [in its `tokens` file](fixes-earlier-revocation-not-shared.md). A control connection carries those hashes before any message, so a replica has its leader's before it serves. They travel in heartbeats, whose payload 0.3.0 ignores. Voters ignore those of readers. `token revoke` still asks for a replica's own files, since what it has learned is only in memory.

**Rejected.** Taking an absent token for a revoked one: one old file would revoke every newer token. Entries in the log, which need a read before the first request and polling afterwards.

**Test.** `RevocationTests`.

**Cost.** 32 bytes for each revoked token on each new connection. Until it reaches a peer, such a replica still answers the token's requests for its status and actions.
