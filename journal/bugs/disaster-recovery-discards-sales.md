# Disaster recovery discarded readable sales

**Symptom.** After the loss of a majority of the disks, sales were lost that a remaining disk held: those after damage in a forced log's last writes, and
those in the log that `--discard-gap` dropped. If every replica restarted with damaged details, only a backup helped.

**Cause.** A log has one readable range, and a checkpoint was usable only whole.

**Fix.** [`cinnabar salvage`](../salvage.md). `force-vote`, and the start of a forced disk, refuse a damaged log.

**Tests.** `MergedLogTests`, `SalvageCommandTests`, `RandomSalvageTests`.
