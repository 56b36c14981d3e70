# One health verdict

## Problem

In 0.1.2 the probes, the status command, the metrics and the dashboard each derived health from flags of their own, and
no flag said whether a sale would succeed. A full disk or memory left all of them green. A replica whose syncs hung
stayed ready and voting, so a rolling restart went on to stop a replica that the majority needed.

## Decision

`HealthMonitor` computes one `ReplicaHealth` on the core thread, and it travels at the end of the status.
`ClusterHealth.evaluate` combines the statuses that an observer has. Everything else presents those two values.

**Stalls are measured, not inferred.** An idle leader appends a `TIME` entry every 100 ms, so every healthy replica
syncs and applies at any load. Two seconds without a finished sync is a stalled disk, and two seconds without an
applied entry is `STALLED`. The second catches causes that nobody listed, such as a hung worker. The sync histogram
could not serve: it records a sync only when it ends. A probing write would have added I/O and tested another file.

**Readiness when only sales are refused.**

| Option | At the memory limit, or with all disks full | With one full disk |
|---|---|---|
| Always ready (0.1.2) | Reads work, but nothing shows the outage | The balancer keeps sending it sales, which fail |
| Never ready | The balancer drops all replicas, and with them cancellations and the `retire` that ends the outage | Right |
| Ready unless another replica does better (chosen) | Reads work, and the body names the reason | Right |

The last costs one round of peer reports for each probe, and only while the disk is full. `/readyz/sales` is the strict
probe. `status --wait` also accepts full memory and disks, because a rolling restart is how they are enlarged.

**"No quorum" while selling.** The dashboard counted the voters whose reports reached it in 200 ms. A longer timeout
would slow every poll while a replica is down, which is when people watch. Now a late report counts in the next poll,
and one replica that applies entries proves a majority. An observer that reaches neither says that it cannot know.

## The leader with a hung disk

It handed over only once 16 MiB were unsynced. The simulator's small limits hid that: the scripted scenario passed
before the fix, and only a consensus test with the production settings failed. The leader now hands over when the
followers have committed beyond its synced index and that index has not moved for a second.

With three real processes and `fsync` suspended by a preloaded library, five handovers left the cluster without a leader
for 10, 11, 513, 524 and 559 ms. Each slow one skipped a term. The likely cause, not confirmed: the hung replica still
answers the pre-vote, completes its quorum, and then cannot store its vote.

## What failed

- A simulated test of full disks: the profile's reserve of 8 KiB is too small for the log to go on, so the process
  stopped. The test uses real servers with a huge reserve instead.
- An alert with the reason as a label: a reason that alternates restarts the alert's timer. It is in the summary now.

The released 0.1.2 command line decoded the longer status of a real cluster.
