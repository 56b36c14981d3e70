# An online backup of a selling cluster never ended

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With frequent checkpoints or slow peers, `backup` timed out although every replica was ready and stored many checkpoints.
- **Cause.** [An earlier fix](operator-backup-fails-on-later-checkpoint.md) waited for a majority's digest at the replica's latest checkpoint, which had been replaced by the time that the peers finished it.
- **Fix.** The command pins each new checkpoint, up to eight, and copies the first whose digest a majority reports. Pinning only one at a time was rejected: peers that leave out every other checkpoint could miss it for ever. The first version could not pin a file twice, because a lock belongs to the process; pins now share a handle.
- **Test.** `CheckpointCandidatesTests`. The class is new, so only the script on real processes was seen to fail before.
- **Cost.** While it waits, a backup keeps the files of up to eight checkpoints on the disk.
