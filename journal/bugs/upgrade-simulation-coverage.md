# `verify simulate --upgrade` failed although every seed passed

With 200 or more seeds, the command requires each counter to be positive. An upgrade has neither readers nor changes of membership, but the command's own
list of exceptions named only the readers' counters, so it exited with 1.

A counter now names the `Feature` that it needs, and one method decides both whether a seed has the feature and whether a run must count it. `CountersTests` covers both kinds of run.
