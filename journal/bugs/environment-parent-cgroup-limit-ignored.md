# A memory limit on a parent control group was ignored

**Symptom.** Under a limit of 4 GiB on the parent, the state could grow to 119 GB.

**Cause.** The JDK reads only `memory.max` of the process's own group.

**Fix.** `ControlGroups` takes the lowest of `memory.max`, `memory.high` and the limit of cgroup v1, over all visible ancestors.

**Test.** `ControlGroupsTests`.
