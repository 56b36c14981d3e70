# `--discard-gap` erased a forced log that continued a checkpoint of 0.1

**Found by** a model-run test of the operator's tools, which lost a majority of the disks at the upgrade from 0.1. Of 370 sales before the damage in the forced log, 290 remained.
An undamaged forced log was erased too.

**Cause.** `ReplicaStorage.discardGap` saw only checkpoints of the current format, so the discarded start of the log looked like damage.

**Fix.** It takes the checkpoint and its damage from the same functions as a start. `UpgradeTests.discardGapKeepsAForcedLogThatContinuesAnOldCheckpoint` fails without that. It costs nothing.

**Open.** During that upgrade, a peer's state does not cover a forced replica's damage, so `--discard-gap` loses the sales after the damage. The forced replica
does not campaign without a state, its longer log defeats the other candidates, and they send no state before a commit. A fix must let a replica lead during its repair, or send a
state of 0.1. Neither was attempted. `UpgradeTests.forcedLogContinuesTheStateOfAPeerThatIsStillConverting` is expected to fail.
