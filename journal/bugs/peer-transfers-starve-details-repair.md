# Transfers to peers postponed the repair of damaged details without limit

- **Finder:** the simulator, seed 150094461 (`PROGRESS`).
- **Symptom:** replica 7 kept a damaged file of details for 60 s beside intact peers.
- **Cause:** every snapshot lease reset the timeout of `ReadFailureMonitor`, 12 s for that replica, and slow peers kept
  starting transfers.
- **Fix:** a lease pauses the timeout instead. [A later fix](stalled-transfer-blocks-repair.md) covers leases without any interval
  between them.
- **Test:** the seed is in `regression-seeds.txt`.
