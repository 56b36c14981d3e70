# `--discard-gap` erased a forced log that continued a checkpoint of 0.1

**Found by** a model-run test of the operator's tools, which lost a majority of the disks at the upgrade from 0.1. Of 370 sales before the damage in the forced log, 290 remained.
An undamaged forced log was erased too.

**Cause.** `ReplicaStorage.discardGap` saw only checkpoints of the current format, so the discarded start of the log looked like damage.

**Fix.** It takes the checkpoint and its damage from the same functions as a start. `UpgradeTests.discardGapKeepsAForcedLogThatContinuesAnOldCheckpoint` fails without that. It costs nothing.

[A later fix](forced-damage-during-upgrade.md) lets a peer's state cover a forced replica's damage during that upgrade.
