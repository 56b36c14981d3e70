# Without birth times, a replica had to own its directory

**Found by** a model-run test on ext4 with 128-byte inodes, with a directory that only the replica's group could write.

**Cause.** The probe for birth times set the directory's modification time, which only its owner may.

**Fix.** `BirthTimes` reads the mask of `statx`. Probing with a new file was rejected, since it fails on a full or read-only disk.

**Test.** `BirthTimesTests`. **Cost.** None.
