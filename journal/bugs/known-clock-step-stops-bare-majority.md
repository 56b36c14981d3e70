# One clock step during a restart stopped a bare majority

- **Found by** a model-run test.
- **Symptom.** Two of three replicas ran. The leader's wall clock stepped an hour ahead while its follower restarted, and requests were refused for the whole 40 s.
- **Cause.** The leader took the step for a possible suspension and dropped its bound, and the restarted follower had none.
- **Fix.** The leader keeps its monotonic time if a majority with it has wall clocks that showed log time before the jump, and still do. Agreement after the jump alone was rejected: a clock that is 45 s slow would hide a suspension of 45 s. `CLOCK_BOOTTIME` was not tried, since it also stops while a hypervisor pauses a machine. If the restarted replica leads, it [hands over](core-unsynchronized-leader-keeps-leadership.md).
- **Test.** `ClockStepTests.stepOfOneClockOfABareMajorityWhileTheOtherReplicaRestartsStopsNothing`, and `clockThatWasSlowBeforeDoesNotRefuteASuspensionOfThatLength`.
- **Cost.** A suspension goes unnoticed if it stops the wall clocks of all the leader's running peers, as it already did for a peer that kept running.
