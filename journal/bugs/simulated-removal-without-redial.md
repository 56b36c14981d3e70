# A removed replica kept running in the simulator

**Found by:** `cinnabar verify simulate --seed 6914`.

**How it showed:** `PROGRESS: replicaId=4 is removed, but runs`.

**Cause:** A defect of the simulated network. The request to add replica 4 was lost, so it knew only the voters 1 to 3 and sent messages only to them.
A later change to 5, 6 and 7 gave all four a tombstone at once, and 1 to 3 exited without answering. A real peer closes its connections to a removed
replica, which dials again and is refused with the tombstone. The simulator sent a hello only with a message, so replica 4 sent none to 5, 6 or 7.

**Fix:** A simulated replica sends its hello to each connected peer that has its tombstone, and the real `MemberTable` refuses it. It does so after 5 s,
where the real transport takes at most 250 ms, so that removed replicas still meet faults. The checker is unchanged.

**Test:** `RemovalScenarioTests` scripts the case. `PeerTransportTests` shows over TCP and TLS that a replica that sends no message receives its tombstone.

**Cost:** None for a replica. One that knows the address of no remaining voter still misses its removal, which is why its directory must be erased.
