# Bytes written for a command with tickets

**Problem.** A command of 420 bytes cost 1,059 at the disk: its details a second time, their collection, and a checkpoint every 4 s.

## Runs

`bench latency --replicas 1 --workers 2 --details 500 --duration 190s`, 2 GB of state, on 6 cores of a busy machine. The kernel's count of
written bytes, from 75 s on, between two checkpoints. One run each, so only large differences count.

| Build | Commands/s | Interval, s | Lines | Details and collection | Filling log files | Total |
|---|---|---|---|---|---|---|
| Before | 198,000 | 7.3 | 161 | 419 | 70 | 1,059 |
| Checkpoints by count, and collection by age | 148,000; builds took its cores | 22.6 | 94 | 374 | 46 | 871 |
| **And adopted log files** | 197,000 | 16.6 | 107 | 84 | 96 | **695** |

The lines show the gain of the interval, and the details that of age and of adoption. The target of 650 is missed by the filling. Part of
that is the log's growth to its retention, and the rest is probably files that were still adopted when the log wanted them; I did not separate the two.
Processor time and the latency of reads were not compared.

## Collection by age

A fluid model of the workload: Zipf lifetimes, files of 64 MB, a collection every 4 s. Bytes copied for each command, with files ordered by
`live / garbage / age^p`:

| State; garbage, GB | p = 0 | 0.25 | 0.5 | 1 | 0.5, freeing 1/16 of the limit instead of 1/4 |
|---|---|---|---|---|---|
| 1.8; 2 | 78 | 74 | 76 | 91 | 71 |
| 1.8; 0.7 | 221 | 205 | 215 | 243 | 197 |
| 19; 20 | 128 | 118 | 109 | 127 | 104 |
| 19; 5 | 450 | 393 | 389 | 407 | 357 |

The classic exponent of 1 is mostly worse than none. I took 0.5, and 1/8, since each collection scans the images.

## Adopted log files

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Who owns the file | Both, by a hard link | A transfer of ownership: the log deletes files on resets, skips and damage, and each path would need to know the checkpoint. |
| The index | A run of 28-byte locators in an ordinary file of details | A sparse index by position: a read would decode an entry of about 80 KB. |
| Finding the details | A search that compares every byte | Mapping offsets through the packed payload: a mistake would lose the same details on every replica, long after the fact. The search is also right for truncated entries. |
| How long | Until the log is about to recycle the file, unless two thirds are live | For good: the log would have to fill a new file for each, which costs 25 to 100% of the log again. |
| Small disks | No adoption | The log there holds about 8 s, so a file would be due at once. They still cost about 1,400 bytes ([the runs](large-state.md)), against a target of 950. |
| Young details | In the log | In memory: each doubling of the buffers saves about 20 bytes, so 16 s would take 0.5 GB. |

The gain needs details that die within half a minute, as the benchmark's do. Details that live long stay in their log file, and then the filling replaces their second write.

**What failed first.** A repair on a tight disk deleted its checkpoint and freed nothing, since the log had the same files; it now drops that log too.
A backup pinned one inode under two names, and the second lock would have failed. The link's first suffix was `.log`, which cleanup scripts delete.
The newest files were exempt from collection for good on an idle replica. A test helper could not find long content in a log file, so two checks passed vacuously.

## When the load falls

Garbage is limited to about seven minutes of recent details, which bounds the copying at about the state in 800 s whatever the load.
One replica with 3.1 GB had checkpoint files of 11.7 GB after 200 s of load, 6.6 GB five minutes later, and 4.2 GB after nine: 1.36 times the state, lines included,
against a target of 1.2. It was not run at 20 GB.

## Filling less of each log file

On separate machines a replica filled 27 MB/s of log files beside 82 MB/s of log, since large writes extend a file to only four times its filled size.
Filling an eighth as much while nearly all writes are large should save about 100 bytes for each command. **Not adopted:** with a single replica on a busy machine, one run each gave
66 bytes of filling before and 88 after. Its writes were probably too small for the rule. It has not run on separate machines, where the cost in latency would show too.
