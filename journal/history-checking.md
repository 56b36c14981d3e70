# Checking histories of real processes

## Problem

The simulator's oracle is the production state machine, and it reads the log. A mistake in the inventory's semantics, the
transport, the client or the real file system is invisible to it. The second check therefore had to follow only the
manual and the client API, and still keep up with tens of thousands of requests a second for minutes.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| One search over the whole history | Exponential in the overlapping calls, of which there are thousands, and every unknown outcome stays open forever. |
| Cycle detection over inferred versions | Bookings have versions but seats do not. A rejection or a free-seat count does not say which write it saw. |
| Only an audit at the end | Finds lost sales, but no stale read and no half-visible booking. |
| Many small objects, each checked while it runs, and an audit | Chosen. Linearizability is local, so checking each object checks the whole. |

An object is one coach on two departures. Bookings and availability reads span both, which tests atomicity across
departures. Eight objects share each pair, so they also run concurrently inside one segment.

Three things keep the search small. An unknown outcome is retried under its request id until it is known, which also
tests deduplication. An invocation is processed only once its result is known. Reads and rejections are linearized at the
first state that explains them, so only accepted commands branch, at most four at a time. A 4-core client checked 5.4
million results in a 235 s run.

A small state is soon overwritten, which could hide a loss. So one booking of each object is never removed, and a
separate stream of permanent sales is audited at the end. That stream leaves its unknown outcomes unresolved.

## What it found

- **The naive model** disagreed once, at seed 5. After a definition moved a coach, `DUPLICATE_BOOKING` reported the old
  coach mask of another departure, although the request had declared it. The manual implied the new mask. The state
  machine reads only one departure there, and a stale mask costs one `STALE_REFERENCE`, so the manual was corrected and
  the model follows it. The server's code was read only for this diagnosis.
- **No safety violation** in the runs that `docs/verification.md` lists. A check that never fails proves little, so
  `DetectedLossIT` rolls back all replicas; both the linearizability check and the audit report it.
- **Stalls on five 2-core machines**, at 40,000 requests a second:

| Event | No new acknowledgement for |
|---|---|
| Power loss of one replica; of two | 0.6 s; 0.6 s |
| A partition that leaves a current majority | Up to 0.65 s |
| A partition moves, and the new majority needs two replicas that are 8 s behind | 3.7 to 5.1 s |
| Power loss of all, counted from the restart | 7.3 to 8.2 s |

In the third row the two replicas chose a transfer of 110-134 MB over 47-56 MB of missed log. They waited 1.5 s for a
`SNAPSHOT` entry that could not commit without them, and then pulled from one peer. In the fourth, for the one restart
whose logs were read, a leader was elected after 4.6 s, and executing 92 MB of log since the checkpoint took the rest.

## What failed

- The final audit read one booking at a time. That was fine on loopback; over a network, a 10 s run had not finished after
  100 s. With concurrent reads the same audit took 11 s.
- Each test first had its own copy of the launcher, and so recorded its own AOT cache. They now share one.

## On the last code of 0.1

`verify faults --seconds 150` passed with seed 71 (five replicas, TLS) and seed 72 (seven replicas). The runs with power
loss on separate machines are older than the metadata seal, the shared payloads and the client's routing.

The schedule "two others fail during a recovery" also ran once on real processes, with 780 MB of state at 300,000
commands/s. Replica 1 restarted 24.6 million commands behind. About 0.2 s after it had chosen a transfer, the leader and
one more replica were killed. It finished from the two others 3.0 s after its start, sales resumed on those three, no
command failed, and the run verified.

## On 0.1.1, under peak load

A model that had written none of the code ran these checks. Five 8-core machines held 2 GB of state, with TLS, a purge
every two minutes and 1 GB of log retention; one replica ran `late`, and one `early` with three workers. `bench latency
--cluster` offered 200,000 commands/s from a sixth machine, and `verify faults --client --rate 10000` ran on a seventh.

| Promise | Check | Result |
|---|---|---|
| Durability, with power loss of one, two and all five | The sales audit; the benchmark's audit of 7.4 million bookings | Held in three runs |
| One order, no seat sold twice, fresh reads | Linearizability; both audits | Held |
| Retries take effect once; "not applied" is final | 56,000 repeats and 33,000 such failures in the last run | Held |
| Equal digests, without a repair | 408 comparisons in the last run | Held |
| No majority, no sale | No command was acknowledged with three down | Held |
| An empty disk catches up first, also after a second crash | Power loss during the transfer | Held |
| A valid request fails only as the manual says | The reason of each failure | **Violated in two runs**, then fixed |
| A replica serves within 30 s | The replicas' timelines | **Missed twice** by the replica with three workers (39 and 35 s, after a power loss of all); otherwise at most 26 s |
| 80% throughput during a recovery | Not judged: the faults overlapped | |
| The same expiry everywhere | Only the digests | Held |

**The client took an outage for an overload.** Both failures came when a source lost power while two other replicas were
catching up, so that nothing committed for 3 s. The manual says that requests then wait for their timeout.

1. In the first run, accepted requests failed early with `BACKPRESSURE`, because the client dropped late batches while its
   backlog limit was lowered. They are still not sent, but time out. The guess that a real overload had lowered the limit
   was probably wrong, so this fixed only a symptom.
2. In the second run, new requests were refused at submission. Replicas that are catching up confirm read rounds, so
   reads can succeed while no command commits, and their results counted as the drain rate of a standing backlog. Now only
   results of the waiting kind count. The client's state was not captured in the run; a unit test reproduces the refusal.

The third run was shorter, with the same seed and checks; the faults of each run were injected from outside, in a different order. It met that outage twice (1.6 and 3.0 s), and passed. A violation ends the history,
so in the first two runs only the benchmark's audit covered the later faults, among them the split into three.
`bench overload` was not repeated after these two changes.

| Event | No new acknowledgement for |
|---|---|
| Power loss, pause or partition of the leader | 0.6 s |
| A source fails while the only other two are catching up | 1.6 to 3.1 s |
| A partition moves, and the new majority needs two replicas that are 15 s behind | 4.7 and 9.2 s |
| Power loss of all, with a restart after about 1 s | 5.7 and 5.8 s |

Two weaknesses cost only time, and remain:

- In the 9.2 s case the replica chose a transfer although the peers could not commit without it, so it waited 1.5 s for the
  marker and then had one source.
- After one power loss of all, four replicas had checkpoints about a minute old, having just served three transfers, for which a
  checkpoint yields. Replaying took 18 to 26 s with eight workers, and 39 s with three. Sales resumed after 5.8 s only because
  the fifth had a recent checkpoint. A replica that misses no entries does not consider a transfer.

**Upgrade.** 0.1.0 ran under the same two loads, from its own clients. All replicas were killed, one of them 23 s earlier,
and the new build started on their directories: sales resumed after 9.3 s, no command failed in the benchmark, and both
audits passed. On one machine the changelog's steps passed with SIGTERM and with SIGKILL. 0.1.0 then refused the directory,
and its backups of 0.3 and 1.8 GB restored with the new build.

**Simulator.** Seeds 7,000,001-7,008,000, 8,000,001-8,020,000, 9,000,001-9,060,000 and 10,000,001-10,060,000 passed on
successive builds. On one machine, `verify faults` passed with seeds 9301 and 9302, and after the last fix with 9303 and 9304.
