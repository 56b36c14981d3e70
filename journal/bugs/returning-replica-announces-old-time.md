# A returning replica still announced an old log time

**Found by:** a model-run check of the fixes to retries, on real processes.

**How it showed:** A Java client of commit 8a3e90a connected to a current follower as its pause or partition of 7 s ended. A
repeat after 5.6 s of a retention of 10 s was applied again. After 12 s, the first call failed with `DEADLINE_EXCEEDED`.

**Cause:** [The first fix](retry-returning-replica-log-time.md) only made the new client tolerate an old time in `WELCOME` and
`PONG`.

**Fix:** `LogTimeMonitor` compares log time with the monotonic clock, on the thread that answers. While log time is over 1 s
behind its best lead, both frames say "not serving", so the client pings and waits. Log time can omit part of an outage, and
then never regains that lead, so a dispatched read index resets it. A read index for every handshake was rejected, because it
would add a quorum round to every connection. A replica can still pause between the check and its reply, which only the
current client tolerates.

**Test:** `LogTimeMonitorTests` and `ClientOverTcpTests.sendsNoCommandUntilAReplicaHasACurrentLogTime`.

**Cost:** After a second without commits, a client that connects or pings waits until the replica has caught up. Not measured.
