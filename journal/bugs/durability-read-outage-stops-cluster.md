# A second of read errors stopped the cluster for good

**Found by** a model-run test of durability, which made reads of the details files fail on all replicas, as on shared storage.

**Symptom.** One read of a booking, which the client retried on each replica, made all five stale. Only `force-vote` resumed sales.

**Cause.** A read that failed twice in a row counted as damage. That is recorded durably, and only a transfer under a leader ends it.

**Fix.** Such a read throws `UnreadableFileException`, which never makes a replica stale, since its log and its votes are intact.

- A read of details fails alone. `ReadFailureMonitor` repeats it with backoff, and a success clears the file's mark.
- Details that stay unreadable, and a failed read of images or of the log during a replay, start a rejoin that keeps the log
  going and transfers only what the marked files hold. If no peer supplies that, the replica reads its own files again.

A timeout after which the error counts as damage was rejected: a longer outage would stop the cluster in the same way.

**Tests.** `ReadErrorScenarioTests`. The simulator's new `READ_OUTAGE` fails reads on at least a majority, and a replica that becomes stale for a read error is a violation.

**Cost.** A booking on a bad sector is unreadable on that replica for at least 10 s before the repair begins. Clients read it from another.
