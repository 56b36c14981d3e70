# Rejoin on separate machines

## Problem

A rejoin took 12 to 16 s with an intact disk and 27 s or more with an empty one, against a target of 6 s.

The machines have 8 cores, and their network is a tunnel that runs on those cores. The load is the standard one, with TLS.
Unless stated, a figure is one run, and a time is the replica's `execution_done`. Runs differ by 20% and more, by host and
by the age of the local checkpoint, so small differences here mean nothing.

## Limits of these machines

| Quantity | Measured |
|---|---|
| Plain TCP from four idle peers, 1 to 4 streams each | 470 to 530 MB/s, for 2.3 of the receiver's cores |
| The same while 175 more machines shared the network | 72 to 143 MB/s |
| A transfer that executes nothing meanwhile, peers under load | 408 MB/s, with three cores idle |
| Disk | 1.9 GB/s written, 2.9 GB/s read, about 11,000 scattered reads/s |

The second row is the likely cause of the 27 s: those runs also shared the network with 200 machines. Without them the
same code took 10.6 s with an intact disk and 11.0 s with an empty one. An empty disk needs 2.5 GB, which is 6.1 s at
408 MB/s, so it cannot meet the target here.

## Where the time went

**Wrong guesses: streams, windows, pacing and TLS.** One stream from each peer fills the link. The sources waited 0 ms for
their pacers. Decryption was 15 of 2,769 samples. The receiver was short of processors instead:

| Cores of the receiver, during a transfer at 310 MB/s | |
|---|---|
| C2 compiler | 2.0, for the whole rejoin |
| Tunnel | 1.6 to 3 |
| Netty and TLS | 0.5 |
| Verifying, installing and writing | 0.7 |
| Dispatch and execution | 0.85 |
| First touch of memory | up to 0.9 |

After the last segment, the entries that had arrived meanwhile took another 1.6 to 3.1 s. Compactions waited for details
on the disk, and those loaded only after all heads.

## Changes

| Change | Gain by itself |
|---|---|
| Heads as deltas | See `rejoin-delta.md`. |
| BoringSSL, the JDK's TLS provider and its curve tables initialize together, and the key skips the password stretching of PKCS #12 | `recovery_started` fell from 790-1,230 ms to 350-530 ms after short outages; the two were measured together. |
| Details load behind the arriving heads | None beyond the spread, once the `chain` scheduler had shortened the end: 0.9 to 1.4 s after the last segment, against 1.2 to 1.4 s with details held back. It is kept for small states, which are then resident when the replica serves. |
| The share limit rose from 37% to 38.5%, since the fastest source sat at it | Not measured. |

## What failed

| Attempt, empty disk | Segments received, s | End, s |
|---|---|---|
| Unchanged (2 runs) | 10.2, 10.9 | 13.0, 13.8 |
| No method profiles from the AOT cache | 11.1 | 14.4 |
| Compiler threads at nice 15 | 10.5 | 12.6 |
| Less inlining | 10.2 | 12.8 |
| C1 only | 9.4 | 12.6 |
| One C2 thread | 8.6 | 11.5 |

One C2 thread looked like a gain, but with an intact disk it lost all four later pairs, by 0.5 to 2.2 s: the backlog then
executes in slow code. Holding execution back until all heads had arrived failed for the same reason; with one C2 thread,
the backlog took 5 and 7 s instead of about 2. `-XX:+AOTCompileEagerly` gave 8.6 s between runs of 5.1 and 6.1 s without it.

## Result

At `04c8799`, with three clusters running at once, `rejoin_seconds` was 8.2, 9.7 and 9.9 with an intact disk, and 9.3, 11.9
and 12.3 with an empty one. Against the single runs of 10.6 and 11.0 s above, the first is a small gain and the second none.
Fewer bytes did not help as much as expected, because the receiver's processors, not the link, set the pace.

At 500,000 commands/s the replica served after 15.2 s, but its probes were slow until 26.9 s. One ordinary run served after
9.3 s and met the criteria only at 24.6 s; the cause was not found.

## The large state

A machine has 24 GB of free disk. With 500 bytes of details the log grows by 86 MB/s, and preloads of 12 GB and 8 GB both
ended in full disks, on which replicas stopped. The first showed a defect: a replica that stayed slightly behind skipped
every checkpoint and discarded no log, and had 17 GB of it. It now stores one after each log retention.

With 8 GB the replica received 6.7 GB in 27 s, and then needed 24 s for the log that had grown meanwhile, although a source
had stopped by then. So **rejoin does grow with the state**. An outage of 120 s appends 8.4 GB of details, and each
compaction resends the surviving ones. Serving sooner needs details that are fetched from peers on demand, and a vote
before the checkpoint is complete; neither is built.

With 5 GB preloaded the disks sufficed. The replica received 8.4 GB in 29 s and had caught up after 55 s, but did not meet the
criteria in two minutes. At 86 MB/s of log it kept falling out of the leader's tail, as it had before it was killed.

## Question for separate machines, for release 0.3.0

On one machine five logs share a disk and the links are loopback, and the feed's writes and fetches have changed since the last runs on separate
machines. With a disk and 8 cores for each replica, and TLS: what are the times and the survivors' worst second for the standard rejoin, tickets,
an empty disk, a short outage and 15 GB; the latency, the highest rate and the gap of a failover; and does the loss of a whole site stop sales for under
700 ms? Five replicas and two generators answer that.

### The answer

The product code of 02368f7ee; one run each. [The manual](../docs/performance.md) has the figures. The links were not measured, so there is no link time. The hosts withheld 0.4 to 2.4 times
the processor time that they gave a replica, and one machine was replaced before the runs because it took three times as long as the others to record its AOT cache.

- **Standard.** The replica's own timeline was steady: voting at 1.0 s, images at 3.4 to 3.7, details at 5.1 to 5.8, and complete at 5.5 to 6.7. The benchmark's time was not, because it also needs
  10 s of fast probes: the limit came out as 461 ms in the first cycle and 59 ms in the third, whose probes had a p99 of 244 to 1,363 ms. That cycle timed out, so the run was not verified.
- **Tickets.** Images at 3.5 s and details at 8.4 s, for 1.7 GB. The survivors' p99 was 283 ms before the kill.
- **Loss of a site.** Its two processes were paused, and restarted 120 s later. Verified, with no failed command. The second replica waited 7 s for the first, and still took 71% of its bytes from other sites.
- **15 GB on 25 GB: worse than the [earlier run](large-state.md) of 67 s.** The replica had already fallen behind during the preload, and its disk stalled. After its restart it skipped 24 times in 130 s, gave up its checkpoint,
  and received 14.9 GB where 4.2 were missing. It served 7 s after the load had ended, and was complete about 90 s later. Three other replicas had lagged and replayed, and all dropped events early. The worst second was 75% before the kill, 31% in
  the outage and 26% afterwards. One run cannot tell the slow disk from the further skip that 622580424 added; an alternated comparison on `--disk-size` should come next.
- The standard run was started three times: the first reused a cluster id, whose replicas rightly took their new directories for rollbacks, and the second left too little time for the preload.

The failover, an empty disk and a short outage were not run on separate machines.
