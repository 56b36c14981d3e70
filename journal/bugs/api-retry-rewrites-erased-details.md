# A retry wrote erased details to the log again

**Found by:** a model-run test of the HTTP API.

**How it showed:** A sale was retried 26 hours after its erasure. It got its first receipt, but a log file held the details
until the next purge.

**Cause:** A retry was answered by executing its whole command from the log.

**Fix:** A sale, purchase or exchange by names that has details and a caller's id first sends a probe: the same keyed command without
its details, under a marker that never executes it. The probe gets the stored result. If that is gone, it gets and stores the
rejection that the booking's id, version or status causes, so a late retry omits the details too. They are sent only if the
probe finds nothing. A lookup in the local state would save the log entry, but a replica that lags would miss the result, and
the Java client has no state.

**Limit:** `CinnabarClient.submit` sends the command that it is given, so the 25 hours count from its last repeat.

**Test:** `ErasedDetailsRetryTests` fails without the fix.

**Cost:** Each such request takes two round trips through the log instead of one, and a second small entry. Holds, requests without
details or without a key, and `CinnabarClient.submit` are unchanged. Not measured. Earlier replicas refuse the new marker.
