# A late reply set the client's estimate of log time back

**Found by:** a model-run test of the client, with a delaying proxy.

**How it showed:** After one reply that was 4.5 s late, the next result was kept for 5.5 s instead of 10 s, and its repeat
ran again.

**Cause:** `LogClock` took every newer log time for current when it arrived. An idle client also never refreshed its
estimate, although log time may drift by 1%, and a deadline counted from the first attempt, which the caller cannot know.

**Fix:** A result now only confines the estimate to the interval that its round trip allows, and a handshake or pong only
raises it. After two minutes without a sample the client pings first. Deadlines count from the call. Anchoring at the send
time was rejected: it would let a command take effect later than its caller expects, and [the retention no longer depends on
the estimate](retry-repeat-delayed-past-retention.md).

**Test:** `DeadlineTests`.

**Cost:** One more round trip for the first command after two idle minutes. Not measured.
