# A rejoin under overload

**Problem.** Under more than the saturation rate, a replica never served. With three replicas, 400 MB and 1.5 million commands/s offered on a busy machine, its
transfer ended after 20 s, and it then stayed 9 to 10 s behind until the timeout of 50 s. It executed exactly as fast as its peers, which ran flat out.

**Decision.** A leader that has refused commands for 3 s appends 82% of its saturated byte rate while a peer rejoins. The peer now keeps
sending status requests until it serves; before, the leader could not tell it from a lagging follower.

| Option | Why not |
|---|---|
| Limit each replica's admission | Refused clients move to a follower, which has no limit yet. |
| Pause the log for 18% of the time | The queues are longer than a tolerable pause, so execution would not slow. |
| A limit from the peak before the rejoin | On one machine the receiver itself lowers the saturated rate below that limit. |
| A second round of changed lines | Not built. It shortens the backlog, but without slack the rest never shrinks. |

**Result.** The same command, once, on the same machine under other work: the transfer ended after 12 s, and the replica served after about 34 s. The
survivors' share was not measured. The benchmark's criteria were still not met: once the limit ends, the replica lags by up to 370 ms, and they allow 100.
The sources also yielded for 5.5 s of that transfer, although the leader was already leaving slack; that is the next thing to try.

**After the rejoin.** The limit ended 3 s after the replica was complete, and in a second run it then lagged by 100 to 900 ms for 35 s. For a minute,
`LagReporter` now sends the leader a status request whenever execution is 50 ms behind, which keeps the limit.
Its effect on real processes is not shown: the one run with it, on a busy machine, needed 58 s for its backlog and timed out at 60 s. Both runs had
`--replicas 3 --state 400MB --rate 1500k --backlog 8000000`. A limit that follows the peer's applied index, instead of a measured rate, is untried.
