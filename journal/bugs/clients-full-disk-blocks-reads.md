# With full disks, a client's reads waited behind its commands

**Found by:** a model-run test of the clients.

**How it showed:** While all replicas refused commands with `DISK_FULL`, the reads of a client that also sent holds took 5 to
10 s or timed out.

**Cause:** The refusal suspended the replica for every request, and only the oldest waiting batch was sent. So each pong
admitted one more refused command.

**Fix:** `DISK_FULL` now starts a backoff for commands only, and during it reads pass the waiting commands. `OVERLOADED`
still holds back both kinds, since the client cannot tell it from a replica that lags.

**Test:** `FullDiskTests`.

**Cost:** While a disk is full, the client scans its waiting batches after each event. Not measured.
