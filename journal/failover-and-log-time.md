# Failover and log time

## Failover

Targets: a gap of at most 200 ms after a kill and 1 s after a silent loss, with no needless election under overload or
at a round trip of 50 ms. A short election timeout would meet the first and miss the last, so the two cases are
separate: a closed connection starts a pre-vote at once, and silence takes 500 ms. A false disconnect is harmless,
because the other replicas refuse the pre-vote.

All figures are simulated time, from the loss to the next leader's first commit: five replicas, syncs of 1-5 ms, 50
seeds (`ElectionTests`). They say nothing about JVM pauses or real disks.

| Loss | Round trip 2-6 ms | Round trip 50-54 ms |
|---|---|---|
| Killed | 20-51 ms | 240-279 ms |
| Silent | 520-551 ms | 741-779 ms |

At 50 ms the gap is the disconnect's half round trip plus pre-vote, vote and commit, so it exceeds 200 ms.

- **Staggering by id** (10 ms) is too short to prevent split votes at 50 ms by itself, so a replica that grants a
  pre-vote also postpones its own campaign. This is rate-limited, or a peer that can send but not receive would postpone
  everyone forever. When the leader was killed about 100 ms after the cluster's first election, 6 of 50 runs at 50 ms
  needed more than one term and took up to 860 ms; the rate limit is the likely cause.
- **Failed first:** messages of the dead leader that arrived after its disconnect restarted the full timeout, giving 539
  ms in the first seed instead of under 60. Messages within one heartbeat of a disconnect no longer count as a sign of life.
- **A spare pre-vote.** Only replicas that answered the pre-vote count in the election, and the candidate went on once all
  but one had answered. With three replicas that is a bare majority. When the first answer came from a leader whose disk
  had stalled, the handover took 566 ms and two terms; it now takes under 30 ms. The candidate waits up to 5 ms for one
  answer more than a majority, unless the silent peers are disconnected.
- **Pauses:** timeouts use a clock that advances by at most 100 ms per tick, so a replica that was itself paused does
  not suspect its peers.

### Toward 50 ms after a kill

One run with 290 MB of state at 50,000 commands/s, on 32 cores at a
load average of 58, gave 125, 131 and 171 ms. After the changes below, 100,000 commands/s at a load average of 55 to 100 gave
42, 37, 23 and 44 ms.

A part of that passes before Raft hears anything: Linux frees a killed process's memory before it closes its sockets. From
`SIGKILL` to the end of the stream on a local socket, for a process that only holds memory (three runs each, at a load
average above 100, so only the proportions mean much):

| Resident | 4 KiB pages | Huge pages |
|---|---|---|
| 10 MB | 7-15 ms | 3 ms |
| 1.7 GB | 439-881 ms | 12-19 ms |
| 4 GB | 1,080-1,336 ms | 28-49 ms |

On separate machines that was most of the gap: a replica with 1.9 GB resident, 250 MB of it in small pages, was missed 53 to 82 ms after
`SIGKILL`, and the election took 15 to 30 ms more. A C program with 60 threads, at a load average of 20, four runs each:

| Resident | From `SIGKILL` to the end of the stream |
|---|---|
| Nothing | 2 to 5 ms |
| 1.6 GB of huge pages | 20 to 21 ms |
| 250 MB of small pages | 48 to 73 ms |
| Both, with the socket only in one thread's private descriptor table | **1 to 4 ms** |

Every thread drops its reference to the memory and then to its descriptor table, so the last one frees the memory while it still holds the
shared table. A private table closes when its own thread ends.

| Option | Verdict |
|---|---|
| Fewer small pages | Leaves 13 ms for each GB of state. Not built. |
| A timeout of 20 ms under load | A collection or a host's pause lasts as long, so it would cause needless elections. Not built. |
| A second process that shares the memory and outlives the replica | Needs machine code to close its descriptors and to notice the death. Not built. |
| **One idle connection to each peer, held in a private table** (`ExitNotifier`) | Chosen. It does not depend on the state's size, and where it is unavailable the lanes still close later. |

**The first version crashed the JVM.** Its thread closed every other descriptor, and then needed a class of the JDK. The JVM reads those
with `pread` from the module image, and the failure recursed until the stack overflowed. The thread now keeps that descriptor. POSIX locks belong to
a table, so closing the copy of the data directory's lock file releases nothing; a test checks that.

With all changes, at 200,000 commands/s: 52, 35, 25, 38, 40 and 36 ms on separate machines, and 15, 27 and 39 ms on one machine with 1 GB of state. A
silent loss took 563 and 561 ms on separate machines. Each loss took one election. The run with the first four gaps did not verify: two
leftover generators had preloaded the same booking ids into its cluster, and 35 of its purchases were rejected as ended or moved. Its digests agreed.

Two delays in Raft went too, neither measured by itself. A campaign starts with the disconnect instead of at the next tick (up to 4 ms). A voter
that loses the leader just after refusing a pre-vote answers it again, instead of waiting for the next campaign (10 ms) or the retry (25 ms).
The candidate's and the voters' metadata syncs still run one after the other: overlapping them changes a rule, for about 3 ms.

## Log time

One wrong clock must neither expire all holds nor freeze expiry, and the cluster must come back from hours of downtime
with the right time.

| Option | Result |
|---|---|
| The leader's wall clock, never decreasing | One forward jump expires everything and then freezes time. Not built. |
| Monotonic time, slewed by 1% toward the leader's wall clock | Five hours of downtime take 500 hours to correct. Not built. |
| A step only at an election, to the voters' time | One slow clock in a bare majority loses the only chance. Not built. |
| Slew toward, or step forward to, the time that a majority of clocks has reached | Chosen. Votes and acknowledgements carry the wall clock. |

With a leader's or follower's clock an hour ahead or behind, 60 s of elapsed time are 59.3-60.7 s of log time (the bounds
that `LogTimeTests` asserts). Peers' readings are not extrapolated: after a pause, the extrapolation would overshoot by
the length of the pause, and log time cannot go back.
