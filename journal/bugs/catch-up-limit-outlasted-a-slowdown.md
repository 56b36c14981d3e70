# The limit for a rejoining peer outlasted the slowdown that had set it

**Found by** reading `CatchUpThrottle`, and shown by `CatchUpThrottleTests.slowdownDuringARejoinDoesNotOutlastItsCause`. One attempt with
real processes, which stopped the leader for 97% of 4.5 s, did not show it.

**Cause.** A leader that was slow for 3 s during a rejoin took that rate for its saturated one. The limit then caused refusals itself, so
it stayed for up to a minute, far below a load that the leader could carry.

**Fix.** The limit is at least 82% of the rate before the refusals began. A limit from a lower rate is lifted after 3 s and measured again.
