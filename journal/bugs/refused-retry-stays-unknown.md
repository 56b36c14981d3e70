# A refused retry through a stale reference had an unknown outcome on every repeat

- **Found by** a model-run test of retries across the upgrade, and reproduced on real processes.
- **Symptom.** An erasure that 0.1.2 had accepted through a stale reference was retried after the upgrade. The command line exited with 5 and advised a repeat, which did the
  same. HTTP answered 422 with `UNKNOWN`. With the current reference, the exit code was 4. A late retry that meets its used id took the same path.
- **Cause.** The first attempt gets `STALE_REFERENCE`, which is not stored, so a delayed copy of it could still apply. Every later failure was therefore unknown, also
  `REQUEST_ID_REUSED`, which each repeat gets again.
- **Fix.** After that refusal, `PendingRequest` stores a short-lived result with another fingerprint, which refuses delayed copies, and then reports "not applied". If that
  fails, the outcome stays unknown. Reporting it without that result would be wrong if the booking returned to its former departure before a copy arrived.
- **Test.** `FormerResultTests.aRefusalBehindAStaleReferenceHasAKnownOutcomeAndStopsDelayedCopies` and `KeyScopeTests.aLateErasureFindsItsUsedIdThroughAStaleReference`
  fail without the fix.
- **Cost.** One more log entry for such a refusal. Every request under that key is refused while the result is kept, about 10 minutes over HTTP and 20 on the command line.
