# Rejoin with a large state

## Problem

A transfer stored every changed byte before the replica served or voted. With 500 bytes of details for each ticket, nine
tenths of those bytes are details, which commands do not need. The target on separate machines is serving and voting in 12 s.

**The replica now serves after 4 to 11 s instead of 24 to 29 s. It votes 3 to 6 s later than before, after 27 to 34 s, so
that half of the target is missed**, and the time to vote still grows with the state.

All figures are single runs on five 8-core machines with TLS, `--state 5GB --details 500` (6.3 GB under load), 2 GiB of log
retention and 200,000 commands/s, which is 84 MB/s of log. Their disks hold no more, so 20 GB is untested. The network is a
shared tunnel that gave a rejoin between 100 and 400 MB/s, and the normal p99 was 40 to 270 ms. Small differences mean nothing.

## Roofline

At 350 MB/s, the live log leaves 266 MB/s. After 1.3 s of start-up, 0.4 GB of head deltas then allow serving at 2.8 s, and
5.5 GB allow a vote at 22 s. Between the last head and serving, the limit is execution: a new process managed 230,000 to
420,000 commands/s against the 200,000 that kept arriving. In thread dumps, a quarter of the workers were in the allocator.

## Commands that need details

Commands never read details, but they copy them: a compaction within a part, and an exchange to another departure.

| Option | Outcome |
|---|---|
| Block the worker on a peer, as it does on the disk | Not built. Thousands of compactions a second at tens of milliseconds each would stop all workers, and the simulator has one thread. |
| Park the command before it runs | Not built. Only executing it shows whether it compacts, so nearly every segment would be demanded at once. |
| **Defer the copy**, chosen | New offsets follow from the lengths, which the heads have. The bytes and their hash follow when the source arrives. Nothing reads the hash meanwhile, since no snapshot is open. |

The first design said that a replica redirects clients while it needs anything from its peers, and the promise of fresh
reads says that one that is catching up refuses. This departs from that wording. No answer is stale: the state has the peers'
digest, reads take a read index as ever, and details are verified before use.

## Steps

| Variant | Outage, s | State moved, GB | Heads, s | Serving, s | Voting, s |
|---|---|---|---|---|---|
| Heads first; the log after J is pulled again for the disk | 122 | 5.0 | 5.5 | 20.0 | 74.8 |
| The log is spooled; 12 requests for details, 2 until it serves | 122 | 5.0 | 7.1 | 15.9 | 82.1 |
| 24 requests, 2 until it serves | 62 | 4.2 | 5.1 | 10.4 | 42.6 |
| *Whole segments* | 62 | 4.1 | 13.5 | 23.6 | 23.2 |
| 48 and 2; stored details load after the spool; less pre-fill of log files | 50 | 4.5 | 5.4 | 10.6 | 33.5 |
| The same with 48 and 12 | 50 | 3.9 | 4.3 | 10.1 | 28.3 |
| The same with 48 throughout | 50 | 3.4 | 6.1 | 25.3 | 29.5 |
| *Whole segments* | 50 | 4.5 | 19.1 | 38.9 | 38.1 |
| **48 and 8**, on two clusters | 122 | 5.1, 5.8 | 3.3, 5.4 | **4.1, 11.1** | **27.1, 34.4** |
| *Whole segments*, on the same two | 122 | 5.7, 5.2 | 17.4, 17.3 | 24.1, 28.6 | 24.0, 28.2 |

At 100,000 commands/s, with 24 requests, it served at 7.7 s and voted at 22.3 s, against 19.5 and 18.9 s. The second of the
last two clusters passed the benchmark's verification. The first had a p99 of up to 500 ms before, during and after the
rejoin, did not meet the latency criterion before its next kill, and was stopped before its verification was read. The runs
with 50 s outages ended unverified, because their script killed the replica too soon.

- **Pulling the log twice** looked harmless. It leaves the state only the link's rate minus twice the log's: the second pull
  took 34 s. Copying from scratch files to the log took 22 and 11 s at first, and takes 2 to 5 s now. That gain is from a shorter
  transfer, less pre-fill and the later load of stored details together.
- **Yielding to the backlog** is what gains the serving time: 10 s against 25 s.
- **A small window for low latency** was wrong. The probes' p99 was 350 to 620 ms with 12, 24 or 48 requests, and the small
  window delayed the vote. That latency is a cost of serving early. The client prefers faster replicas, and `/readyz` keeps
  an HTTP load balancer away until the vote.
- **The log starved the details** when the link gave only 100 MB/s, and the transfer failed after 20 s without progress. Two
  requests for details now go before the log.
- A source keeps its copies of heads until the details of their keys have moved. It held 408 MB of them here, and gives up
  at 2 GiB.

## Voting before the details: rejected

The idea was to restart the log at J, and to acknowledge new entries, before the checkpoint at J is durable.

1. It breaks a requirement: entries beyond a gap must not count.
2. The argument for it, that a majority without this replica holds J, is wrong. That majority may include replicas in the
   same condition. With five replicas, R1 skips to J1, R2 to a J2 committed by R1, A and B, then C and B do the same, and
   only A has any state. One lost disk then loses everything.
3. A repair would have a majority attest a durable state and a durable *commit index* of at least J. Without the second,
   a power loss can leave the only replica with a state unaware that J is committed, and the one with the longest log unable
   to lead. This was reasoned about, not built or model-checked.

Within the requirement, the remaining gain is the 2 to 5 s of copying, by writing the spool as log files and renaming them.

## Tests

3,000 seeds had 7,594 replies before the details, 164 rejoins in which a read waited for details, 197 in which a copy demanded
them, and 186 that spooled. At first 1,000 seeds had no such read, because a simulated state arrives in one round trip; most
seeds now delay requests for details.

| Planted bug | Failing seeds of 300 | `HeadsFirstScenarioTests` |
|---|---|---|
| A deferred copy is hashed at offset 0 | 1 | Caught |
| A read of missing details returns none | 19 | Caught |
| The spool drops blocks | 10 | Caught, after a test was added |
| The checkpoint commits before the details | 102 of 268 | Caught |
| A waiting read is never repeated | 0, since a refusal is a valid answer | Caught, once the first attempt had to succeed |

The fault harness forces this route, but its state is so small that it seldom sees a replica serve before it votes: in one of
two faults on a link of 8 MB/s, one of four at 4 MB/s, and none of one at the 2 MB/s that it uses. It needs more details.
