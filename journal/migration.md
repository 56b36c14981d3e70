# Converting the data of release 0.1

## Problem

Release 0.1 stored segments as parts, and 0.2 stores 256 images whose bytes depend on the order of every allocation. Replicas
stop at different checkpoints, so importing each one's checkpoint and replaying the rest gives the same bookings but different
bytes. Digests and deltas need equal bytes.

## Options

| Option | Outcome |
|---|---|
| Require a checkpoint at the end of the log | Rejected: a crashed cluster could not upgrade, and no operator can check five logs. |
| Keep the old engine for the replay | Rejected: several thousand lines that run once. |
| Store the import as a checkpoint marked with its old version, replay in the real engine, rebuild at the first new entry | The first plan. The store, the digests, the transfer and the serving rule would each have to know the mark, and every detail would be written twice. Not built. |
| Replay in a private engine, and store one canonical checkpoint | Chosen. An old state never reaches the store or the engine, so nothing can serve it, compare it or use it as a base. |

The boundary is the entry before the first with the new format version, which all replicas find in the log. A leader that is
still converting proposes a sweep each second, because an idle cluster would otherwise never append one.

Details are not imported. Their id in the private engine is their address in the old files, and replayed commands run at a
position equal to the next free address, so no table maps ids. The canonical copy goes by signed key and booking part, which is
the order of the old files. Reads bypass the page cache, so they go through 256 KiB blocks. A share reuses the details of a
share with a lower key that lists it back; looking that up in the target needs no map of bookings on the heap.

## Outcomes that depended on the old layout

| Outcome | Treatment |
|---|---|
| `STORAGE_FULL` for 32 MiB of details in a part | It counted live bytes, and the inventory still does. Reproduced. |
| `STORAGE_FULL` and `RESULT_STORE_FULL` for a table of 48 MiB | It counted unreclaimed records. Executing a command that was refused would take seats that a later, acknowledged sale got. `CapacityGuard` bounds each table from above, and stops if the bound reaches the limit. |
| Sweeps | They changed nothing visible. |
| The booking that `BOOKED_SEAT_AFFECTED` names | It was the first in table order. A replayed result would differ from one in a later checkpoint, and so would the digests. These results are dropped. |

A stop is useful only while release 0.1 still opens the directory, so the local log is checked before the identity's version
rises. The next leader has every old entry that can commit, and has passed that check. A replica that fails later, on entries
from a peer, fetches the state instead.

A bound from the commands alone would need no replay, but it must assume the largest result, about 200 bytes for a typical 45.
It is used only for the uncommitted tail.

## Measurements

One replica of 0.1.2 with 2.1 GB of state, 20,000 departures and 5.2 million shares, killed 640,000 commands after its
checkpoint. Every run shared 32 cores with other work, so the times are upper bounds, and only the phases of one run compare.

| Version | Load average | Check of the log | Conversion | Peak resident memory |
|---|---|---|---|---|
| The check's state is discarded, and the conversion repeats it | 75 | 15 s | 42 s | 2.9 GB |
| The conversion continues from the check's state | 180 | 22 s | 32 s | 2.9 GB |
| The same | 82 | 13 s | 28 s | |
| Restoring its backup | about 100 | | 33 s | |

The converted state has 1.4 GB, with one copy of each booking's details. The conversion is one thread. In the canonical copy, a
third of the samples find other shares and a fifth copy details.

## Checks

- 0.1.2 recorded 200 random histories of 2,000 steps, half of each in format version 1. The empty state, each checkpoint and the
  backup gave one digest, and every read and retry gave the recorded bytes. Six shorter ones are a fixture.
- Five replicas of 0.1.2 were killed under load at three different checkpoints. Three started, one of which was killed twice while
  converting. All 1.3 million shares equalled what 0.1.2 reported for a copy. The fourth and an emptied fifth then joined under
  load, and the digests agreed.

## Wrong guesses

- The first histories passed with the records after a table's gap left out: those had all expired by the end. One history now
  takes a checkpoint during a compaction, with long-lived results on both sides.
- The first histories used a service date before their log time. 0.1 sold such trains and 0.2 does not, so reads differed although
  the states were equal.

## Moving the conversion offline

The online conversion put a flag about release 0.1 into the probe and into the rule for skips, and a second state into `StateApplier`. It caused two
deadlocks, and the simulator could not cover it. `cinnabar migrate` now merges a majority's logs with the reader of [salvage](salvage.md), and converts once.

| Option | Outcome |
|---|---|
| Write a backup, and restore it | Rejected as the only way: every application would need a new token. `salvage` does that too. |
| Convert each directory on its own machine | Rejected: the logs end at different indexes, and the bytes depend on the index. |
| Store the checkpoint at an invented entry of a new term | Rejected: a directory that 0.2.0 has converted can start, and elect another leader in that term. |
| Convert before the first entry of a later version, as 0.2.0 did, or else at the end of the most recent log | Chosen. A half-converted cluster gets the bytes of its converted peers, and keeps its later entries. No metadata is written, so a copy or a stale disk stays one. |

Declaring an uncommitted tail committed is safe because a majority can no longer run the old release, and the rest cannot run the new one. If any
given directory is already converted, its checkpoint is copied instead.

A peer that 0.2.0 converted may still have old entries in its log, and an empty replica can pull them. It then asks for a transfer, as after damage.
