# One duplicate process stopped the whole cluster

**Found by** a model-run check of [the fence](environment-cloned-replica-votes-twice.md). With syncs of 30 ms, it started a
second process for a running replica's id at another address. The two other replicas had no leader for the 34 s of the run.
The build before the fence did the same.

**Cause.** The duplicate and the original displaced each other's connections, 9,616 times at one peer. Each hello changed the
replica's address, and a peer sent nothing until it had stored that, so it never sent. The duplicate claims the id only when
it hears a leader, so the fence never acted.

**Fix.** A process without a claim is refused while the holder of the highest claim is connected. Two processes that both lack
a claim can still alternate, so a new address alone no longer holds messages, and pending writes of `members` are merged.

**Tests.** `PeerTransportTests.refusesAProcessWithoutAClaimOnlyWhileTheClaimsHolderIsConnected` and
`MemberTableTests.alternatingAddressesOfAPeerHoldNoMessageAndShareOneWrite`. The simulator and the Spin model admit the
refused process, which is the harder case for safety.

**Cost.** A process with an untrusted disk whose predecessor vanished without closing its connections waits for the silence
timeout of 3 s.
