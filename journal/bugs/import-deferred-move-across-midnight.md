# --skip-conflicts left two departures of a train that moved across midnight

**Found by** a model-run test of imports. A skipped conflict deferred the replacement of train 100 at 22:00, but its
successor 102, at 02:00 on the next date, was created. Both sold one seat.

**Cause.** In `PlanExecutor.deferDependentLoads`, a deferred departure blocked only the trains within three hours of it.

**Fix.** It also blocks each gain on its adjacent dates that shares a section with it, unless that train's own departure has
those calls and is closer in time. Matching by `trip_id` or number was rejected: it misses a train that changes both, and
defers a moved daily train on every date in turn.

**Test.** `LoadOrderTests.defersATrainThatMayBeADeferredDepartureMovedFarAcrossMidnight`.

**Cost.** `--skip-conflicts` defers more new trains on the sections of a deferred departure.
