# The write path on the new state layout

## Problem

On separate machines the new layout sustained 400,000 commands/s, as release 0.1.2 did, against a target of 1 million. At
200,000/s p99 was 19 to 23 ms, against 10. Nobody had looked where the time went.

The machines have 8 virtual cores and a tunnelled network, and their host withheld 0 to 1.8 cores from each, varying by the
minute. Separate runs therefore cannot show a gain of 10%. Unless stated, the variants of an experiment were switched every
second within one run, in shuffled order, on 100 to 200 MB of state. A figure is the median over a variant's 8 to 12 seconds.

## Where the time goes

Cores of one follower, with 2 GB of state:

| Threads | 200,000/s | 600,000/s | 800,000/s |
|---|---|---|---|
| Workers | 1.0 | 2.5 | 3.5 |
| Core: Raft, TLS between replicas, dispatch | 0.35 | 0.5 | 0.55 |
| Background: details, checkpoints | 0.2 | 0.7 | 0.55 |
| Log | 0.15 | 0.15 | 0.1 |
| Client I/O: TLS, validation | 0 (leader: 0.35) | 0.13 | 0.15 |
| First touches of memory | 0 | 0.18 | 0.07 |
| The kernel and its tunnel | 0.5 | 1.0 | 1.0 |

- **Execution is the limit.** A command costs a worker 4 to 4.5 µs at every rate, much of it in cache misses. At 1 million/s
  that and the rest take 6.5 of 8 cores, and the cluster delivered about 800,000/s. Validation, TLS, the log and garbage
  collection (one pause of 4 ms for each 600,000 commands) are each under 3%. A quarter of the core thread's time is waking others.
- **The generator is not the limit.** It uses 1.7 cores for 320,000/s, and sends 1.5 ms late at p99. It fails only after
  the cluster does, when its backlog causes long collections.
- **The tail at 200,000/s follows the host.** In one run p99 was 15 to 18 ms in most intervals of 200 ms, with or without a collection,
  a checkpoint or a slow sync. In another it was 8 to 13 ms, but 20 to 30 in the seconds in which the leader lost a core to its host.

A C program that does nothing but the two round trips of a commit, with the same bytes, gives the floor:

| Time | p50, p99 of that program, ms | Cinnabar in the following minutes |
|---|---|---|
| Quiet host | 4.4 to 4.7, 7.6 to 7.7 | 9, 15 to 16 |
| Busy host | 9.6 to 10.6, 26 to 46 | Not run at this rate |

The 4.4 ms between the medians are: collecting requests, 0.7 in the client and 0.45 in the leader; the generator, 0.2; the sync, 0.45;
execution, 0.85; and about 1.7 of encryption, copying and hand-offs between threads, by subtraction.

## Changes

| Change | Load | p50, p99 without, ms | With |
|---|---|---|---|
| All commands to the leader | 200,000/s | 11.5, 20.0 | 10.5, 17.9 |
| The same, beside 400,000 reads/s; latency of the reads | 200,000/s | 9.5, 18.9 | 8.4, 16.9 |
| No commands to the leader | 700,000/s | 32.5, 73.7 | 28.2, 55.3 |
| At most 4 of 8 workers without a backlog (slots of 2 s, pooled) | 700,000/s | 35.8, 100 | 31.2, 64.5 |
| Packed headers | 700,000/s | 31.2, 52.2 | 29.2, 48.1 |
| Packed headers | 900,000/s | 41.0, 98.3 | 35.8, 92.2 |

**Choosing a replica.** The client's cost was a replica's latency times its requests in flight, which was wrong at both ends. At
200,000/s it sent two thirds of the commands to followers, which take a round trip more. At 700,000/s it gave the leader the largest
share, and the leader's network then delayed every commit. Latency cannot tell a client this, since followers wait for the leader too.
So the leader announces when the log is fast. The threshold is a constant between those two measured rates, not a measured optimum.

The first version had a defect, which a run on an overloaded machine suggested and a test confirmed: in a stall it kept 87% of the backlog on
the leader, whose admission limit then refused. A leader that has stalled is no longer preferred.

**Probes.** Each client sent a whole frame to every slow replica once a second, to measure it. With two replicas lagging at
900,000/s, that is 1.3% of the frames, and p99 was 350 ms while p90 was 92. A probe is now one request. Its gain was not measured apart.

**Workers.** Eight workers used 2.96 cores where four used 2.54, and waited in run queues for 1.9 s each second instead of 0.2,
although 2.7 cores were idle. A backlog, as in a replay, still gets all of them.

**Packing.** An envelope's header is 45 of a command's 100 bytes, and about 14 after packing. The gain in latency is near the noise, and
the core thread pays 65 to 130 ns for each command. It was kept for the bytes: those of the network, the log and a replay fall alike.
The engine still sees plain envelopes, so old logs and its serial stage are unchanged.

**Small states.** At 200 MB, workers stalled for 10 ms up to 25 times a second, at the same moments on all replicas. By the code, that is
an image outgrowing 512 KiB and moving to an untouched huge page. The page is now touched in advance. A state of 2 GB had no such stalls.

**Together**, with 2 GB of state and with the engine's changes of the same day. One value is one run, and the versions alternated.

| | After | 0.1.2 |
|---|---|---|
| p99 at 600,000/s, ms | 35, 47 | Not run, 84 |
| p99 at 700,000 and 800,000/s, ms | 71 and 120 | 90 and 87 |
| p99 at 200,000/s, ms | 13.5, 25.0 | 14.6, 16.5 |
| p99 of 400,000 reads/s beside that, ms | 18.6, 16.0 | 23.8 |

The run with 25 ms is the one whose leader lost a core. Sending everything through the leader may have made that worse.

## What failed

| Idea | Result: p50, p99 in ms, against the same run's baseline |
|---|---|
| The leader's own payloads inside its appends, which halves its packets | 10.2, 17.4 against 10.5, 17.9 |
| One pacing stage on the leader instead of two | 9.0, 15.6 against 9.5, 16.1; in another run 10.0, 17.9 against 10.2, 17.4 |
| Twice as many frames from the client; half as many | 11.5, 21.5 against 10.0, 17.9; 10.0, 15.9 against 9.5, 16.1 |
| Half as many batches in the replica, with reads | 10.0, 22.0 against 9.5, 18.9 |
| A worker for each 64 requests instead of 256 | 10.0, 21.0 against 10.0, 17.9 |
| Reads to followers, commands to the leader | Commands 8.4, 17.9 against 9.5, 18.9, but reads 9.7, 19.5 against 8.4, 16.9 |
| Workers and background threads at `SCHED_IDLE`; `SCHED_BATCH` with long slices; nice 10; pinned, at 650,000/s | 28.2, 50; 27.1, 49; 27.6, 46; 30.2, 80; against 30.2, 60 |
| No relaying, in the same run; with `SCHED_IDLE` too | 27.1, 44; 29.2, 73 |
| A path's window shrinks only after 30 ms of queue, at 700,000/s | 29.2, 48 against 30.2, 52; it failed a simulation of uneven links |

The priorities gained no more than not relaying did, and would starve execution on a shared machine. A busy receiver looks like a
slow path, so a fifth of the payloads took a relay that they did not need.

## On one machine, just after the preload

In two runs with 200 MB, on a machine with a load average near 40, the first 3 s after the preload had a median execution
time of 80 to 250 ms for an entry, while syncs stayed under 12 ms at p99. So that tail is in the workers and not in the disk. The moves of
small images are one cause. Recompilation for the new mix of commands and preemption are likely others; the machine was too busy to separate them.
