# Starting a replica quickly

## Problem

Of the 3 s allowed for a rejoin, 0.9 s passed before the first byte arrived. The first 0.6 s of the transfer then moved
under 0.2 GB, although later it moved 1.4 GB/s. The machine and the method are those of `rejoin-transfer.md`.

## An AOT cache

The launcher records one for each installation. The training run keeps three replicas and the load generator in one JVM,
with and without TLS, so the cache covers sources and the leader as well as the recovering replica. Recording took 18 s.

| Milliseconds since the process started | Without the cache (2 runs) | With it (6 runs) |
|---|---|---|
| `recovery_started` | 688-734 | 449-571 |
| `first_byte` | 946-992 | 567-712 |
| From `log_pulled` to `execution_done` | 68-447 | 0-162 |

Rejected, not built: shipping a cache, since it is valid for one JDK build and one set of jar timestamps; and recording in
the background after a start, which would leave a stray process competing with the replica.

## What the cache does not hold

A class-load log of a cached start showed what still came from jars or was generated.

- **picocli.** Its class files are version 49, which the cache excludes. On a loaded machine it ran from 0.33 s to 0.98 s
  of a 1.23 s start. `StartArguments` now parses the usual arguments, and leaves the rest to picocli. Rejected: turning
  bytecode verification off, and rewriting the library's class version.
- **A record's `toString`.** `plan` followed `peer_connected` by 47 to 58 ms in every run. The first guess was the 50 ms
  probe interval. It was the bootstrap of `Gap.toString` for a log line.
- **`Comparator.comparing`**, whose lambdas are serializable, and pattern switches. The first is gone from this path; the
  switches remain, at a few milliseconds each.

## The slow first half second

A wall-clock profile of the receiver, on a loaded machine, had two causes.

- Half the samples of background threads waited for the checkpoint writer's lock, which each extent took three times.
  `ExtentBatch` takes it five times for a whole response.
- In the next 0.4 s half were in the hash function's `VarHandle` reads, still interpreted. The cached profiles queue
  about 10 CPU-seconds of C2 compilation at once, and the hash waited among them. `HashWarmUp` now runs it while the network
  starts.

## From the launcher to the vote

Method: one 8-core virtual machine runs four idle replicas with TLS, and the fifth is killed and restarted 2.5 s later, with its
variants in turn. The host has taken the freed memory back by then: a start whose pages were still backed took 306 ms to
`recovery_started`, and the next ones 460 to 650. Figures are medians of five starts, in milliseconds to `voting`.

| Variant | Voting | |
|---|---|---|
| Before | 839 | |
| A logging provider that searches no jar, unpacked native libraries, the process's set-up in the training run, and sockets prepared in parallel | 803 | Together. Each removed 30 to 60 ms from one thread of a profile, but another thread then became the longest. |
| With the AOT cache at its own address (`ArchiveRelocationMode=0`) | 909 | No gain, and it gives up address randomization. |
| That, and no prefaulting of the heap | 932 | No gain. |
| That, and no huge pages for `malloc` | 665 | |
| That, and no `-XX:+UseTransparentHugePages` | 600 | |

**Huge pages were the largest cost.** One takes 5 to 12 ms to fault in here, and a starting JVM touches about twenty regions
sparsely: two arenas, the code heaps, the collector's tables. The process now starts with small pages. `HugePages` enables huge
ones for the state's regions, and the prefaulting thread for the Java heap and the code cache. In a second series that gave 558
(535 to 593) against 786 (728 to 908) before.

**Opening the jars** cannot be avoided, because parsing a certificate makes the JDK search the class path for a `LoggerFinder`. It took
145 ms, mostly for the signed manifests of Bouncy Castle, which a replica never uses. The launcher now leaves those jars out.
By itself that gained nothing measurable (762 against 766), because the next limit was behind it.

### The cached profiles did harm

With them, the JVM queues thousands of compilations as classes initialize. The first compiler picks each task by scanning its whole queue
under a lock, which every thread needs to report a hot method. In a wall-clock profile of a rejoin under load, the core thread spent **over half
of its first 5 s** waiting for that lock, the compiler half of its time scanning, and the hottest code was still interpreted after 2 s.

| 6 machines, 3 starts on each | `recovery_started` | `voting` |
|---|---|---|
| With the profiles | 518 | 762 |
| With them, and 6 compiler threads instead of 4 | 495 | 806 |
| **`-XX:-AOTReplayTraining`** | **341** | **525** |

One `rejoin --quorum` each with 500 MB of state, the first under the profiler: voting after 1.75 against 0.82 s, a gap in sales of 3.9 s with an
election against 0.28 s without, and the rejoin 12.2 against 6.3 s. The cache now holds only classes, and shrank from 58 to 44 MB.

What remains of a start on these machines: 40 ms in the launcher, 150 ms to create the JVM, about 200 ms in which TLS and the storage are
set up (most of it the JDK's table for its elliptic curve, and its providers), 130 ms of handshakes, and 50 to 100 ms to probe and skip.

### A skip that waited for a file

In one run the log skipped at 1.2 s and the replica voted at 2.9 s. A skip begins a new log file, which needs two spares, and a killed
replica has usually been filling the second. Filling it again took up to 256 steps on the background threads, each behind the reads of the checkpoint.
The log's files now have their own thread, and a fill ends early when the writer waits for it. The skip then took 23 to 54 ms.

### The profiles came back

The flood came mostly from recording with `-XX:CompileThresholdScaling=0.1`, which put thousands of lukewarm methods in the cache.
Recorded with the default thresholds, the profiles cost no time before voting (427 and 663 ms against 461 and 655 without them), and they
shorten a transfer; see [the compiler](rejoin-images.md#the-compiler). They are on again.
