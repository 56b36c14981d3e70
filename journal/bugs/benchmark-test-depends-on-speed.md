# A benchmark's test depended on the machine's speed

**Symptom.** `LinkBenchmarksIT.aScenarioOverHttpVerifies` failed twice beside other tests. The run verified, but only 87% of its
commands changed state, so it was not `valid` and exited with 1.

**Cause.** The median latency was 2 s, and holds expire after 2 s, so purchases came too late. That was starvation of four cold
JVMs: the same run has a median of 2.4 ms on a quiet machine, and 3.2 s on one core. All five tests of the class had this limit.

**Fix.** `--hold-duration`. The tests use 21 s, which is more than the request timeouts of a hold and its purchase. Every assertion is
unchanged, and a rejection for an expired hold now counts as a violation for ten times as long.

**Not chosen.** Accepting an invalid run would also accept an HTTP codec whose purchases all fail.
