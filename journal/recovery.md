# Recovery: pulling the log or the state from all peers

## Problem

A replica that missed 24 million commands (2.4 GB of log) should rejoin in 3 s, with 2 GB of state, without disturbing
the others. The disk writes 1.4 GB/s, so a transfer has no time for phases that wait for each other.

## Decisions

These were reasoned, not measured against their alternatives.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to find what differs | The receiver lists its hashes and details versions in each request, and the response holds the difference. | A listing of all hashes first: the sources would hash every head before the first byte flows. |
| Keys | One listing without hashes (72,000 keys are 576 KB). The engine needs it to tell a pending segment from an absent one. | Key ranges without a listing: the engine would have to block on ranges. |
| Heads and details | One response holds both, so a segment is installed once. | Heads first: execution could start earlier, but a command that compacts details would wait for the network. |
| Assigning work | A self-clocked window for each source, and a cap on its share. | Stripes by estimated rate: there is no estimate when the process starts. |
| Timeouts | The work moves, but the late response still counts. | Discarding it: on a link slower than the timeout nothing would ever complete. |
| Digest | Every source computes the digest at J beside the transfer. | Asking one source: if it dies after the others have released segments, nobody can confirm the state. |
| Entries after J | Executed at once, and kept (112 MiB at most) until the checkpoint is committed. Pulling pauses when that is full. | Dropping them and pulling again: more code for the same result. |
| Replay's memory | Pulling waits for execution. | Appending at disk speed and reading back: the replica would vote sooner, at twice the disk traffic. |
| Overwriting the old checkpoint | New files beside the old, and one manifest. Progress is saved every second. | Marking the old one incomplete: a replica would have no state to fall back on. |

## Measurements

All are single runs of `cinnabar bench rejoin` with an intact disk, five replicas and 200,000 commands/s, and a backlog
built at a higher rate. The 32-core machine ran other work at the same time (load average in the table), so they locate
bottlenecks and are not results. Runs 2 and 3 also took thread dumps five times a second. Times are seconds since the
process started.

| Run | State, backlog | Route | Load | Received | `plan` | `heads_loaded` | `checkpoint_committed` | `log_pulled` | `execution_done` | Rejoin |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 2.6 GB, 24.5 M | transfer | about 50 | 2.35 GB | 1.8 | 11.8 | 11.9 | 12.7 | 20.1 | 32.7 (the disk filled up) |
| 2 | 0.86 GB, 3 M | transfer, twice | 49 | 1.16 GB | 2.1 | 6.0 | 6.2 | 6.9 | 15.3 | not within 25 |
| 3 | 0.89 GB, 3 M | transfer | 36 | 0.65 GB | 1.5 | 4.0 | 4.1 | 4.3 | 5.4 | 7.6 |
| 4 | 0.90 GB, 3 M | replay | 33 | 0.63 GB | 1.9 | 2.9 | | 14.5 | 16.9 | 17.8 |
| 5 | 2.4 GB, 24 M | transfer | up to 111 | 1.73 GB | 1.5 | 9.7 | 9.9 | 10.6 | 18.1 | not within 40 |

The largest share of one peer was 27 to 29% in every run.

## What they showed

- **Wrong guess: the pacing was at its floor.** Run 1 moved 230 MB/s, close to four times the floor. Sources now log how
  long requests waited for the pacer: at most 4 ms in runs 2 to 4, and 0.6 to 1.5 s in run 5.
- **Wrong guess: compactions were waiting for details on the disk.** In run 2, 4 of 200 worker samples were in a read,
  and 58 in `realloc`. 73 samples of background threads were in `malloc`.
- **`malloc` was the bottleneck.** The likely cause is that a thread's arena applies `top_pad` only when it creates a
  heap, and then grows it by one `mprotect` after another. With `top_pad` at the heap size of 64 MiB instead of 4 MiB
  (run 3), background samples in `malloc` fell from 73 to 12, and worker samples from 58 to 29. Run 3 also had the next
  change, and loaded details unpaced until the rejoin ended, so the gain in seconds is not that of one change.
- **A slow replica transferred twice.** In run 2 it fell behind the leader's tail while it was still executing, and the
  forced route discarded the state that it had just received. A rejoin now transfers again only if it cannot replay.
- **Replay is bound by execution.** Run 4 executed about 0.8 GB of log in 15 s. The planner had assumed 400 MB/s for
  replay and 1,000 MB/s for a transfer; it now starts from 50 and 250 MB/s.

## Open at the time

The `rejoin-*.md` entries take these up.

- Starting takes 1.5 s until the plan, half of the target. Thread dumps show the core thread linking lambdas.
- Executing the entries that arrived during a transfer took 7 to 8 s at full size (runs 1 and 5). In the smaller runs the
  workers were mostly in `realloc`. Transferred details now get spare capacity; that change was not measured by itself.
- A short outage replays the local log since the last checkpoint, which at these rates can take longer than a transfer.
- The pacer's threshold and floor are untuned, and survivors' latency has not been measured on a quiet machine.
