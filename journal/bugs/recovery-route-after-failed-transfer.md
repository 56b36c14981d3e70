# A replay was reported as a transfer

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A rejoin whose transfer failed, and which then replayed the log, had `route=transfer` in its log line and its status.
- **Cause.** The report kept `transfer` once it was chosen, so that the replay that finishes every transfer would not replace it.
- **Fix.** It keeps `transfer` only once the transferred checkpoint is stored.
- **Test.** `RecoveryTests.failedTransfersDoNotAffectTheNextRejoin`.
- **Cost.** None.
