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

## On 0.1.2

Models that had written none of the release's features ran these checks, and wrote the five fixes below. The setup was
that of 0.1.1, with one replica on `late`. A third client moved 30,000 bookings between departures, and compared their
details on every replica, by preference on one that served before it voted. "Before" is 0f8b6df, which lacks the three fixes
for slow links. All runs offered 200,000 commands/s.

| Seed | Build, state | Faults | Checked results; reads before a vote | Verdict |
|---|---|---|---|---|
| 12101 | b23c630, 2.7 GB on 8 GiB disks | Heads-first rejoins with power loss of the replica, the leader, two sources and all five | 1.7 million | **Failed** `PROGRESS`: full disks |
| 12101 | Before, 2.8 GB on 24 GB disks | The same, but these disks keep unsynced writes; a partition of the serving replica | 2.8 million; 7,258 | Passed |
| 12101 | Before, 1.1 GB on 8 GiB disks | As the previous, with real power loss, but by mistake without that of all five | 3.3 million; 4,878 | Passed |
| 13101 | Before, 1.1 GB | While a replica serves before its vote: power loss of two sources and of all, a one-way partition, a pause. An old and an empty disk, heads-first | 2.6 million; 6,773 | Passed |
| 12201 | Without all five fixes, 2.8 GB | Power loss of 1, 2 and 5; four partitions; pauses; an old and an empty disk; second crashes | 2.5 million | Passed |
| 13201 | Before, 2.8 GB | The same | 2.6 million | Passed |
| 14201 | Final, 2.7 GB | The same, and a heads-first rejoin | 2.2 million; 1,473 | Passed |
| 12301 | Before, 2.7 GB, one 32-core machine | SIGKILL of 1, 2, 3 and 5; pauses; an old and an empty disk; heads-first | 1.5 million; 6,264 | Passed |
| 12302 | Before, the same machine | Only `verify faults --rate 20000`, with its own faults | 0.7 million | **Failed**: `BACKPRESSURE` |
| 12301, 12302 | Final, the same machine | The two previous runs, unchanged | | Passed |

No run lost a command, sold a seat twice, answered a stale read or had unequal digests. The first run was below the manual's
disk size of 13 GB; on larger disks its replicas recovered with equal digests and 3.0 million verified bookings. Its plan was not
saved, so the repeats follow its logs. It also had 19.9 s without a sale, because sources paced a transfer for which the majority
waited. After 9747c56 that step took 7.5 s.

**Simulator.** Two of the seeds 12,000,001-12,060,000 failed `PROGRESS`. In 12045916 the leader sent references to payloads that
the followers had evicted (1841248). In 12023359 every heads-first transfer outlasted the peers' log (0f8b6df; only that seed
tests it). All then passed, as did 13,000,001-13,060,000, and 14,000,001-14,060,000 on the final build.

### Slow links

Seed 964061709 with seven replicas had failed with `BACKPRESSURE` on 8 saturated cores, which was taken for a real overload.
That was wrong: seed 12302 failed alike with 30 of 32 cores idle, while the leader's inbound link was throttled. A client that logged
its windows, under a harness that injected only `SLOW_LINK` for 60 s, showed three causes:

- **A.** Responses queued behind forwarded payloads, but kept arriving, so the leader stayed. Once no command was acknowledged within
  its 1.5 s for a minute. A leader now steps down when one round waits a second for its quorum, and was replaced after 1.7 to 2.6 s.
- **B.** A lagging replica's refusals of pinned reads shrank the client's window for all replicas. This was the first guess at the whole cause.
- **C.** While all replicas were silent, a few late results counted as the drain rate of a backlog, and the limit fell to 2,048.

| Build | Runs with only `SLOW_LINK` that passed |
|---|---|
| 0.1.1 | 0 of 2 |
| Before | 0 of 1 |
| A | 0 of 2 |
| B | 0 of 1 |
| A and B | 1 of 2 |
| A, B and C | 6 of 6, with 75 faults |

Each fix has a unit test that fails without it. With all three, the unchanged harness passed seeds 12302 and 964061709 twice each on
8 cores. Before, the latter had failed three times; a fourth run was stopped after 90 s without a failure.
`bench overload` on five machines gave 996,000 and 1,107,000 commands/s before, and 1,006,000 and 1,095,000 after, alternately and with no election.
No request was refused with `BACKPRESSURE` there, so it does not measure what C costs. At a round trip of 50 ms and 1 Gbit/s only two
14 s preloads ran, with no step-down. A network on which every leader's rounds take a second would now keep electing; that was not tested.

### What remains slow

| Event | Time |
|---|---|
| No acknowledgement after power loss, pause or partition of the leader | 0.6 to 0.8 s |
| The same, when the majority needs a replica that is catching up | Up to 7.5 s |
| The same, after power loss of all | 6.6 to 10.4 s |
| Rejoin of an empty disk after a second crash, beside an old disk's, with a pause and a partition of the leader | **66 s** (13201), 36 s (12201), 19 s (14201) |
| Rejoin of a replica that was 1.4 GB behind when all crashed | **35 s** |
| Heads-first rejoin that was cut off for 6 s, and transferred again | It served after 15 s, and again after **35 s** |

The bold times miss the promised 30 s, with 2.8 GB instead of 2 GB. In the 66 s case 2.6 GB of segments took 52 s although no source
paced them; the cause was not found. Run 14201 had 16.5 s without a sale: the copy for the old disk kept one replica stopped during a
partition, so there was no majority for 9 s, and that replica then replayed 677 MB. The 80% throughput was not judged, because the faults overlapped.

## Late retries, references and the list

The simulator's oracle runs the production inventory, so it agreed with any bug in it. Ledgers now derive bookings and
departures from results alone, and the fault harness has sequential clients whose every reply has one correct value. Adding
these steps to the linearizability model was the alternative; a retry after its deadline has two legal results there.

Each bug below was planted alone. The simulator ran seeds 1 to 60.

| Planted bug | Seeds that fail | Fault harness |
|---|---|---|
| An ended booking's id is accepted | 25, `APPLIED_ONCE` | `LATE_RETRY_HAS_NO_EFFECT` |
| A moved booking's id is accepted | 23, `APPLIED_ONCE` | `LATE_RETRY_HAS_NO_EFFECT` |
| A keyed result ends at its deadline | 39, `APPLIED_ONCE` | `RETRY_RETURNS_FIRST_RESULT` |
| A retirement records no ids | 2, `APPLIED_ONCE` | `LATE_RETRY_HAS_NO_EFFECT` |
| An old reference is not forwarded | 56, `BOOKING_MATCHES_RECEIPTS` | `REFERENCE_LEADS_TO_BOOKING` |
| An erasure keeps the details | 57, `BOOKING_MATCHES_RECEIPTS` | `ERASED_DETAILS_ARE_GONE` |
| A new definition frees sold seats | 30, mostly `NO_SEAT_SOLD_TWICE` | `NO_DOUBLE_SALE` |
| The list omits retired departures | 36, `LIST_MATCHES_COMMANDS` | `LIST_MATCHES_COMMANDS` |

Comparing a list's bytes with the oracle's failed in most seeds, wrongly: replicas differ in their empty segments.

The new traffic also exposed a bug. A rejoining replica that lost its leader began to pull whenever a peer had committed
more, even entries that it already held, and that ended its campaign. A leadership transfer to it then cost 500 ms.

## Aiming at a gap

With a 2 MB/s link after an outage of 2 to 6 s, 0 of 7 rejoins had a gap and 1 served before it was complete. The missed log
still fitted the leader's 8 MiB tail, and the live log starved on that link. With 48 MiB of details bought during the outage
and a link of 21 MB/s, 6 of 6 were hit with a gap.

## Checks of 0.2.0 before its last fixes

At `18c5dd31`, 1.8 million commands on 3, 5 and 7 replicas showed no lost sale, double sale or stale read. There were five stalls of 10 to 13 s on an overloaded machine, four on
full disks of 520 MiB, and one needless repair alert. At `b7106cc5`, 2.7 million commands showed 69 violations, all from [slow clocks after an outage](bugs/two-slow-clocks-hide-outage.md).
