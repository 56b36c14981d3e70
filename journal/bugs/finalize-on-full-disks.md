# Finalizing an upgrade on full disks ended the quorum

**Symptom.** With two of three disks filled to the last byte, reads continued until `upgrade finalize`. Then every replica reported
`NO_LEADER` until space was freed. No data was lost.

**Cause.** One replica stored the new version. The others could not rewrite their `identity` files, and so had to refuse its connections.

**Fix.** `finalize` changes nothing while a replica that has yet to store the version reports `DISK_FULL`, which begins 256 MiB before the last byte.
A disk that loses all of that between the check and the write [overwrites a spare file](no-free-inode.md), except on a copy-on-write file system.

**Test.** `ClusterAdministratorTests.upgradeIsNotFinalizedOnAFullDisk`; the symptom was shown on real processes, with two small `tmpfs` mounts.
