# The deterministic simulator

## Problem

Each module had passed its own tests against fakes of the others. The promises are about the whole replica, and the
failures that break them need several faults within milliseconds, which real processes reach rarely and never twice.

## Decisions

**What runs.** The production `Replica`, unchanged but for `ReplicaObserver`, which reports leaders, dispatched entries,
digests and repairs. Reading these from the wire would have meant a second decoder, and a transferred replica's
execution is not on the wire at all.

**An oracle instead of a search for a linearization.** The first replica that executes an index defines its entry, and a
sequential engine executes it in the same step. A reply must be the oracle's result, and a read one of the oracle's
results between its start and its end. This is stricter than linearizability, holds because ReadIndex covers everything
that any replica has executed, and fails in the step that causes it. The oracle shares the inventory's code, so a ledger
built only from receipts checks for double sales.

**Production timeouts, slow ticks, tiny sizes.** Some intervals are constants, so scaling the timeouts would have changed
their ratios. Ticks every 15-25 ms instead of 2-5 save the idle steps. A seed is about 23,000 steps and 150 entries. The
profile is flat (the top method has 4%), so nothing was tuned.

**A subset of the faults per seed.** Each seed draws 2 to 40 fault kinds with repetition, so some do nothing but erase
disks, or crash in writes.

## Product bugs found

| Bug | Found by | Fix | Scripted test |
|---|---|---|---|
| A replica that crashed between detecting a divergence and replacing its state restarted with the wrong checkpoint, was released, and served it. | 100 of 4,348 seeds, once repairs were interrupted on purpose | The need for a repair is a durable disk state. | `crashDuringARepairDoesNotBringTheWrongStateBack` |
| The same, when the metadata file was then damaged. | Seed 1244 of 10,000 | Lost metadata beside a checkpoint means a full transfer. | the same |
| A transfer accepted the first digest reported, so it could copy an undetected divergence and make it the majority's. | Reading the code, after 18 of 6,000 seeds had a wrong digest on a replica without a fault | Most reports must agree. One suffices only after 400 ms. | `transferDoesNotCopyADivergedState` |
| With that fix, a replica between two disagreeing peers repeated its transfer until they had discarded the log that would have broken the tie. | 1 of 30,000 | The log stays leased until the digest is agreed, and a tie leads to a replay at once. | `replicaReplaysWhenItsTwoPeersDisagreeAndSoBreaksTheTie` |
| One ReadIndex round with more batches than the engine had room for stopped the replica. A read burst could stop them all. | 3 of 25,000 | Capacity is checked per batch. | `readsBeyondTheEnginesCapacityWaitForIt` |
| A damaged replica reported the highest commit index but could supply neither entry nor state. All others transferred from each other forever, and none campaigned. | 1 of 8,000 | A replica under repair reports no log, and a transfer needs a source that is ahead. | `damagedReplicaThatKnowsTheHighestCommitIndexBlocksNoElection` |
| Damage found while a transfer was committing lost its mark to that transfer's snapshot. | Reading the code | It is reported again. | `damageFoundWhileATransferCommitsKeepsItsRepairMark` |

## Failures that changed the simulator instead

- A replica stops with an `IllegalStateException` after an injected I/O error in the rename of a manifest. That is
  intended, so the check now looks at the cause. Of the 36 seeds, 6 were kept for regression.
- Wrong executions were first injected beside any other fault. But if the diverged replica is the only reachable source
  of a transfer, no protocol can know. They now happen in a healthy cluster, and other faults wait for the detection.
- Old metadata restored in place beside a diverged checkpoint undoes the detection. That is a new undetected divergence
  beside other faults, so it is excluded for the same reason.
- A read error is treated as damage by design, so it counts toward the minority of data faults.

### Independent check of these changes

The question for each was whether the simulator still rejects everything that [the guarantees](../docs/guarantees.md)
forbid.

| Change | Verdict | Reason and consequence |
|---|---|---|
| A wrapped I/O error is an intended stop | Right, but too wide | The stop is right. But the check accepted any exception around an injected error, and any `DamagedFileException` that quoted one, so damage that escaped its repair would have passed. It now unwraps only `UncertainCommitException`, and never accepts damage. |
| Wrong executions only in a healthy cluster | Accepted | The guarantees assume that replicas stop or lose data, not that they compute wrongly. Detecting that is an addition whose limits the manual states. After the detection, all faults apply again. |
| No old metadata over a diverged checkpoint | Accepted | It needs a wrong execution too. Old metadata over a checkpoint with flipped bits, which the guarantees do cover, is still injected. |
| A read error is a data fault | Rejected: it hid a defect | The injected error fails one read and loses nothing. Yet one such error in a checkpoint file, or a failure to open it, durably marked the replica as damaged. On a majority, for example while all load after a power loss, that would stop sales until an operator forced a vote, with every disk intact. |

A checkpoint read is now damage only if it fails twice, and a failed open stops the process. The simulator injects single
read errors on any number of replicas again, under `NO_UNEXPLAINED_DAMAGE`; only a repeated one is a data fault. With the
retry removed, five of the six cases of `singleReadErrorOnEveryReplicaIsNotDamage` fail. With it, seeds 1 to 10,000 pass.

## Planted bugs

Each was compiled over the product's classes, and run with seeds from 1 until 1,000 had run or about 100 had failed,
and with the 102 scripted cases of that time.

| Planted bug | Failed seeds | First seed | Its check | Failed cases |
|---|---|---|---|---|
| A follower acknowledges before its sync | 101 of 120 | 3 | `COMMITTED_IS_DURABLE` | 80 |
| The leader counts its own unsynced log | 100 of 242 | 2 | `COMMITTED_IS_DURABLE` | 54 |
| The log is never synced | 100 of 150 | 1 | `NO_UNEXPLAINED_DAMAGE` | 22 |
| Checkpoint data is not synced | 100 of 203 | 1 | `NO_UNEXPLAINED_DAMAGE` | 17 |
| The metadata is not synced | 101 of 168 | 2 | `NO_UNEXPLAINED_DAMAGE` | 22 |
| An empty disk votes | 2 of 1,000 | 539 | `ONE_COMMITTED_LOG` | 2 |
| A restored disk votes | 1 of 1,000 | 605 | `ONE_LEADER_PER_TERM` | 4 |
| Two votes in one term | 14 of 1,000 | 170 | `NO_UNEXPECTED_EXCEPTION`; half were `ONE_LEADER_PER_TERM` | 5 |
| A vote ignores the log | 56 of 1,000 | 4 | `ONE_COMMITTED_LOG` | 5 |
| A follower commits entries that it has not matched | 22 of 1,000 | 14 | `ONE_COMMITTED_LOG` | 4 |
| A read without ReadIndex | 100 of 261 | 4 | `READ_MATCHES_ORACLE` | 40 |
| ReadIndex without a quorum round | 6 of 1,000 | 13 | `READ_MATCHES_ORACLE` | 4 |
| An undeclared coach | 101 of 103 | 1 | `NO_UNEXPECTED_EXCEPTION` | 72 |
| The same, without the engine's access check | 100 of 318 | 1 | `DIGEST_MATCHES_ORACLE` | 24 |
| A snapshot includes one command too many per segment | 101 of 125 | 1 | `DIGEST_MATCHES_ORACLE` | 65 |
| A checkpoint is labelled one entry too late | 101 of 235 | 2 | `READ_MATCHES_ORACLE` | 24 |
| Stored results are missing from a loaded checkpoint | 101 of 123 | 1 | `DIGEST_MATCHES_ORACLE` | 65 |
| A retry executes again | 101 of 128 | 1 | `APPLIED_ONCE` | 68 |
| A forwarded command is refused as not applied | 100 of 443 | 1 | `REFUSAL_IS_FINAL` | 9 |
| The seat check ignores the last leg | 100 of 132 | 1 | `NO_SEAT_SOLD_TWICE` | 56 |

The planting improved the checks:

- The first two were caught by only 2 and 4 of 1,000 seeds, since a power loss had to follow within a millisecond.
  `COMMITTED_IS_DURABLE` now opens the synced data of the disks at the moment of the commit.
- Self-repair would hide a missing sync as damage, so `NO_UNEXPLAINED_DAMAGE` forbids a repair without a data fault.
- The first test for the diverged source passed with its fix reverted, and was rewritten.

Random seeds remain weak at votes from lost disks, which need one exact partition. The scripted tests and the Spin model
cover those.

After these fixes, seeds 1 to 100,000 passed twice: in 293 s, and with read errors added in 271 s (12 threads).

## A bug that 100,000 seeds missed

Adding a draw to the machine profile reshuffled every seed, and one in 2,000 then failed. After a transfer, Raft holds
the log's reset back until the metadata is durable. Meanwhile the snapshot's index was passed to the stored log as its
commit index, which made a deposed leader's uncommitted entries readable. The seed only crashed the peer that pulled
them, on a decreasing term. The scripted test is worse: the peer executes a purchase that never committed. It takes a
deposed leader, a slow metadata write and a second replica that replays the same range from it. The first suspect, the
new purge of log files, was wrong.

## Not reached

Line coverage over 8,000 seeds showed what seeds never do: malformed messages, limits that are constants (a full
result store, 256 deferred messages), details that change in memory, and a deposed leader that contradicts a committed
entry. The coverage run took 329 s instead of about 25, so use few seeds for it. A task is one step, so races inside a
task are invisible here.
