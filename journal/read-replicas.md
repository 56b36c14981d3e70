# Read replicas

**Problem.** A sale comes with 100 to 1,000 availability queries, and at most seven voters could answer them. More voters would slow
every commit, and each peer takes six connections.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Inside Raft? | Outside. A reader subscribes to committed entries. | Learners: the leader's link would carry a copy for each, and every monitor (memory, disk, digests, lag) would need an exception. One forgotten exception lets a reader stop sales. |
| Freshness | A read index through the publisher. At each hop a read joins only a request that is sent later. | Leases depend on clocks. Asking the leader directly puts 48 readers on its core thread. |
| Rejoin | The voters' `Recovery`, unchanged, on five slots that stand for three voters and two readers. Its sites make it prefer the readers. | A second implementation. Only readers as sources: copies of one diverged reader would agree. |
| Serving a rejoin | A second `FetchServer` with its own leases, which nothing else consults. Beyond three leases a source reports its digest and closes the snapshot. | Flags in the voters' server: retention, yielding and the throttle each read it. |
| Who is a reader? | A certificate admits it. Voters gossip and store a table that only merges, with removed numbers as tombstones. | The log or the manifests: a skip passes over entries, and a reader must be refused before a voter has any state. |
| Ids | Never reused, so a removal needs no generation. | 127 ids with generations, which fit the protocol's byte but need two numbers everywhere. |
| Commands on a reader | Refused. | Forwarding: a reader would become an origin of payloads, on which commits wait. |
| Forced votes | Messages carry the ids of the forces that their log follows. A reader with other ids exits, and erases its data at the next start. | Comparing terms: a forced cluster reuses them. A reader that is *ahead* of the new log would pass every read index, and answer from the lost history. |

## What failed

- A reader without a publisher accepted subscribers, and the tree formed at 500 ms for each. It now denies them.
- Readers with low ids, which have few candidates, starved. A lower id now displaces the highest subscriber.
- Publishers first sent only from the log's cache. A follower evicts an entry as soon as it is dispatched and 8 MiB old, so a reader that
  was one window behind needed a rejoin. Simulator seeds 2042 and 2852 repeated that for ever. A subscription now keeps references to four windows.
- The subscriber acknowledged by its own idea of the window, which need not be the publisher's. The publisher now asks.
- `status --wait --readers` without a count succeeded before a new reader had reported, since no voter knew of it yet.
- Guess: a reader could export `cinnabar_sales_state{state="running"}` like a voter. That silences the alert on stopped sales, whose rule takes the maximum.

## Runs

All on 16 shared cores at a load average of 20 to 200, so they show function and not speed. One run each.

| Run | Result |
|---|---|
| `bench reader-restart --replicas 3 --readers 4 --state 200MB --rate 30k --empty-disks` | Verified. The reader was complete after 7.7 s, and readers supplied 79% of its bytes. Worst second 92%. |
| The same with 32 small readers, 1,000 commands/s, 4,000 reads/s and 5 MB | Verified, with no failed request and no election. Eight erased readers were complete after 8.5 s. Worst second 53%, reads' p99 1.2 s. |
| 32 readers and five voters, three times, at load averages of 110 to 220 | None ended. In two the starved voters kept losing their leader; in one, ports were still in use. |
| The simulator, with voters that answer from their own commit index | 9 of 12 seeds with readers report a stale read. |

Open: after the lowest eight readers were killed, the others formed chains of up to six hops, because a denied reader tries the highest
lower id next. Nothing shortens a chain later, and each hop delays a read index.

## Question for separate machines

One machine cannot show whether reads grow with the readers, since they share its cores. With 5 voters, 4 to 32 readers and generators on
machines of 8 cores: is the highest rate with p99 under 20 ms at least 80% of linear, does it reach 10 million/s, and does the commands'
p99 rise by at most 20%? The suspects are the follower's link, which carries three copies of the log, and the second hop of a read index.

### The answer

`bench reads --rates … --duration 10s --p99-limit 20ms` beside 200,000 commands/s, with 2.2 to 2.5 GB and TLS, on 1d46ee171 and the two
commits after it. One run each, all verified, without a failed command. The hosts withheld up to twice as much processor time as they gave
a machine, and the round trip is 2 ms.

| Readers; generators | Offered reads, million/s | Answered | Reads' p99, ms | Commands' p99, ms |
|---|---|---|---|---|
| 4; 4 | 0.1 | all | 56 | 39 |
| | 1; 3; 4 | all | 68; 95; 186 | 49; 51; 113 |
| | 6 | 5.6 | 2,867 | 1,253 |
| 8; 4 | 0.1 | all | 58 | 50 |
| | 4; 8; 10 | all | 91; 167; 247 | 68; 92; 143 |
| | 12 | 11.5 | 2,196 | 774 |
| 32; 12 | 0.1 | | 168 to 266 | 32 to 70 |
| | 10; 20 | | 70 to 317; 48 to 391 | 31 to 266; 30 to 356 |
| | 46 | 40.8 | 119 to 8,520 | 48 to 1,139 |

The rows of 32 readers are ranges over the generators: four of the twelve result files were lost before the merge, so only the last row,
which was printed, covers all of them.

- **Throughput scales:** 1.4, 1.4 and 1.3 million/s for each reader, so 32 readers reach 92% of linear. There the busiest generator was the limit.
- **The latency target is missed at every rate.** Commands alone have a p99 of 39 to 50 ms on these machines. A read adds a round trip through each
  hop of the tree, and waits for the slowest of those machines.
- Commands and reads share the generators' threads, so these runs cannot say whether readers slow the voters.
- Four empty readers that started together were complete after 6.1 to 10.8 s, and 24 after 25 s. Those 24 lost 32 snapshots to the limit of leases, and planned again.
