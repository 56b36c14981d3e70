# Damage that a start found raised no alert

**Found by** a model-run test of durability.

**Symptom.** After a flipped bit in `checkpoint.index` or `metadata`, the replica replaced its state, and `cinnabar_repairs_total` stayed 0.

**Cause.** Only repairs that began in a running process were counted.

**Fix.** The counter starts at 1 if the start found damage. `CinnabarStateRepaired` also fires for a counter that is positive
in a process's first hour, which `increase()` misses.

**Test.** `RepairScenarioTests.damageThatAStartFindsIsCounted`.

**Cost.** None.
