# `salvage` gave bookings the details of other passengers

**Found by** a model-run test on real processes. Given a disk with one damaged block of details, and a copy from before a forced vote, `salvage` wrote a backup in which 17 bookings had other details.

**Cause.** It took a record from any checkpoint that had its position, and compared histories only by indexes and terms.

**Fix.** `salvage` compares the lineages in all metadata files, the checkpoints' points, and the committed entries at both ends of each term and log file. It refuses a fork, and
names a directory of each side. Directories of version 7 have no ids, and are compared by log times.

**Tests.** `ForkScenarioTests.salvageRefusesBothSidesOfAFork`.

**Cost.** `salvage` reads up to 2 MiB more of each log file.
