# The archiver left a gap although a running replica had the log

**Found by.** A model-run test.

**Symptom.** After a pause of 35 s, in which two of three replicas had rejoined by transfer, it declared a gap without asking the third.

**Cause.** The timeout for a replica that may be restarting counted from the last progress, so the pause had used it up.

**Fix.** `GapTimer` counts only while replicas answer that they lack the entries, and at most 2 s for each answer.

**Other options.** Starting the timeout at the first such answer fails in the same way if the pause follows that answer.

**Test.** `GapTimerTests`.

**Cost.** Beside a hung replica, a real gap is declared later than after 30 s.
