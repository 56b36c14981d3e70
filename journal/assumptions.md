# Assumptions, defaults and races

A reading of the code against the documentation of what it depends on, by a model that had written none of it.

Sources opened: the Linux man pages `fsync(2)`, `open(2)` (O_DIRECT) and `rename(2)`, version 6.03; the JDK 25 sources
of `FileChannel.force` and `ScheduledExecutorService`; JCTools 4.0.7's `BaseMpscLinkedArrayQueue`. The sources of
netty-handler 4.2.21 could not be downloaded, so the Netty and TLS rows below rest on our code and on tests.

## Bugs

| Problem | Evidence | Fix |
|---|---|---|
| A source copied the whole head to the Java heap for each range of a transfer, and each background thread kept a buffer of the largest head that it had hashed. Stored results make a busy departure's head 100 MB or more, and the heap is 2 GB, so serving a recovery could stop the survivors. | Serving one 32 MiB head in 256 KiB ranges allocated 4.4 GB. The exhaustion itself was not reproduced. | Heads are read and hashed in ranges. The test now requires under 8 MiB. |
| Each of a checkpoint's 8 cursors and 8 loading tasks kept such a buffer too. | `LargeHeadTests` | A head larger than a step gets a temporary array. |
| Logs and checkpoints, with passengers' details, had the umask's mode. Only the systemd unit protected them. | Reading | Files are created with 0600, and directories with 0700. |
| `format` and `replace` never synced `cinnabar.properties` or the new directories' entries, which `fsync(2)` requires. `replace` also rewrote in place the only copy of each token. | Reading; no power-loss test covers these files. | All go through `DiskFileSystem.replaceFile`, which also replaced a second implementation. |
| A PEM file with overlapping markers threw `StringIndexOutOfBoundsException`. The JDK suppresses a periodic task after an exception, so later revocations would have been ignored silently. | Reading, then a failing test. Random mutation did not find it. | The search starts after the header. |

## Suspected, but right

| Question | Answer |
|---|---|
| Does damage under a request's details read stop the process, again at each start if the CRC is valid? | No; the manual was out of date. `StateHolder` turns both exceptions into a repair, which is durable and reuses nothing of the checkpoint. `StateHolderTests` now covers the wrong hash. |
| `fdatasync` on the buffered descriptor, after writes on the direct one | It flushes the file and the disk's cache, and covers the size. |
| `open(2)` warns against mixing direct and buffered I/O. | Log and checkpoint writes are all aligned, and so direct. Small files are written once, synced and renamed before any read. |
| A rename that is visible after a kill, but not durable | The log, the store and the metadata each sync the directory when they open. |
| `SerialExecutor` parks after `isEmpty`, while an element may not be visible yet. | `isEmpty` compares indexes, and the producer's compare-and-set of its index precedes its read of `isParked`. |
| Native memory freed under a reader | Each task holds `SegmentMemory.enter`, snapshots hold the monitor or a reference, and prefetches touch only memory that is never unmapped. |
| Netty buffers | Input is copied and released in one `finally`; output always reaches `write`, which releases it. The tests of all modules up to `server` report no leak at level `paranoid`. |
| Backpressure | Client and HTTP connections stop reading, and peer lanes drop above 32 MiB. The core executor's queue is unbounded, and relies on the admission limits and the senders' windows. |
| TLS | Both sides of a peer connection check the subject before any message. A client trusts only the cluster's CA, and refuses a token without it. Without TLS, HTTP checks `Host` and `Origin`. |

## Left open

- **The tables' id hash was unkeyed and linear.** 40,000 commands on one departure take 61 ms with random request ids,
  8-40 ms with five sequential patterns, and 4,287 ms with ids built to collide; every replica pays that, and again in a
  replay. A limit on the probe length fails when a table shrinks around a cluster. A seed from the log time can be
  guessed. A secret seed works, but must be replicated, and changes the stored format and every oracle's digest. It
  takes a `sell` token. Format 2 ended this: the index is no longer stored, and each process has its own key.
- **The state had no memory limit.** It [has one now](resource-limits.md).
- **A head still passes through the heap whole** while it is stored, loaded or received, for several heads at once. The
  receiver also allocates the length that an authenticated peer announces.

## jcstress

Fifteen tests take 70 s with one JVM configuration and 2.4 s each; most engine tests get 40,000-260,000 samples. None
found a bug. Each planted bug failed its test in one such run, on two cores:

| Planted bug | Test | Forbidden samples |
|---|---|---|
| No fence between publishing and `wake` | `WakeUpStress.Early` | 7 of 26,047 |
| The worker clears its flag with a release store | `WakeUpStress.Sequential` | 29 of 52,543 |
| A plain decrement of the dependency count | `HandoffStress.Early` | 504 of 20,543 |
| `preserve` without the monitor | `SnapshotStress.ReadAgainstWrite` | 13 of 6,207 |
| `whenInstalled` without the monitor | `InstallationStress.Waiter.Early` | 17 of 7,231 |
| `Arena.allocate` without the monitor | `NativeHeapStress` | The forked JVM failed. |
| `isParked` set with a release store | `SerialExecutorStress` | 2 of 14,911 |

## Fuzzing

The parsers without a fuzz test got 3,000 mutations each, and the transfer 200 seeds of wrong bytes under valid
checksums. They found nothing.

## After 0.1.0

A second reading, of the changes since the release. It rests on our code and on tests; no library source was opened.

**One bug.** A segment's head names the format of the last entry that wrote it, and every write stored its own entry's
version. The `late` scheduler runs commands on different parts of a segment in any order, so an entry of 0.1.0 could run
after a newer one and store 1 again. That replica's digest then differed until the segment's next write, and a comparison
in between would have made it repair itself. The migration's test is sequential, and the simulator writes only the new
format, so neither could see it. Now the version only rises, and an old entry never writes the field. `EngineTests` has
the interleaving.

| Suspected, but right | Why |
|---|---|
| The chain scheduler claims a successor whose count is 1 without decrementing it. | The claimer's own dependency is unresolved, so it is that one. A wait for an installation is counted before the batch is published. |
| Reads build a table's index, so two reads could race. | No scheduler overlaps two accesses to one part, whether or not they write, and the shared header part has no index. |
| The random key of the index could reach replies or stored bytes. | Compaction and iteration follow the records and the header only. Of two records with one id, at most one is visible. |
| A collision of 24-bit piece hashes could give a malformed head. | The head's hash is compared before it is parsed, and the segment is then requested whole. |
| `MEMORY_FULL` from one replica while another attempt is in flight could be reported as "not applied". | The batch counts its unresolved attempts, and its remainder inherits the count. |
| Netty logs a task's exception and continues, which would leave the core running. | `FailStopExecutor` catches it first and discards all later tasks. |
| The Java heap's prefaulter writes to live memory. | The addition of 0 was atomic, but a heap that shrank would have crashed the process. [The kernel now faults the pages in](bugs/prefaulter-released-heap.md). |
| A paused fill of a spare file could block the log. | Every path that finds no spare removes the pacing. |

While a peer recovers, up to 64 deleted files keep their blocks, about 4 GiB. The manual's disk size had no term for
that, and has one now.
