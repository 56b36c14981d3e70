# A leader that received no large packets kept leading

**Found by** a model-run test with a wrong MTU toward the leader. All 24 large purchases on the followers timed out, while small ones succeeded.

**Cause.** Large proposals and their resends used only the payload connections, whose silence deposes nobody.

**Fix.** The [direct resend](core-site-gateway-drops-commands.md) uses the control connection. That then stalls too, and another replica is elected. All 381 large purchases from 15 to 45 s after the fault succeed.

**Test.** `ProposalRouterTests.overduePayloadGoesToTheLeaderOnTheControlConnection`. The simulated network has no packet sizes.

**Cost.** An overdue payload delays the control messages behind it.
