# The scrubber missed details that changed before they were written

- **Found by** restoring a test of 0.1.2 that was lost when checkpoints were redesigned (model-run).
- **Symptom.** A run with one wrong byte in a record passed every scrub. Only a read of that booking, or a peer's transfer, found the damage, perhaps after the other copies were gone.
  No wrong details were returned, since a read verifies its record.
- **Cause.** The scrubber checked only the checksum of the extent. That is computed at the write, so it is valid for bytes that changed in a buffer, or during a collection's copy.
- **Fix.** It also verifies the checksum of each record, which dates from the command. A failure marks the file and starts a repair from the peers.
- **Test.** `ScrubberTests.wrongDetailsInARunWithAValidChecksumAreReported`.
- **Cost.** A second CRC-32C over the scrubbed details, at 16 MiB/s; not measured.
