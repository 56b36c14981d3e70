# A standby process

**Problem.** A rejoin in a new JVM took 31 processor seconds, and the same one in a compiled JVM 8. JDK 25 caches no compiled code.

**Decision.** A second process runs the AOT cache's training in its own JVM, and blocks on the data directory's `flock`. It then starts
the ordinary `Server`, with a new incarnation. No protocol knows of it, so the simulator's crash with an immediate restart is a takeover.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Which process is the standby | Both have the flag, and the lock decides | Two roles: after a takeover the supervisor would restart the wrong one. |
| Waiting | A blocking `flock`, released again before the start | Handing the lock to the storage: a second way to open a directory. Of two standbys, the loser waits again. |
| A takeover during the training | Starts at once; the training ends at its next step | Waiting for the training's cluster to close. |
| The training's log | Dropped by an inherited thread-local | A log level, which would also silence the replica that has taken over. |
| The training's priority | Normal | `nice`: shared threads that it happens to create would keep it. |
| A hung process | The standby waits | Killing it: only a supervisor can know that this is wanted. |
