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

**Result.** At 200,000 commands/s with 2 GB, one `bench takeover` on 32 cores took 1.29 s and 6.1 processor seconds, against 2.7 s and 22 for a new process
after an outage of 3 s. It voted after 0.14 s. On separate machines two takeovers were complete 1.7 and 1.9 s after the kill. The training took 11 s and 40 processor seconds.

The targets are 1 and 1.5 s. Of the 1.29 s, 0.73 load the checkpoint and fetch the 337 MB that have changed since. Images in shared memory would remove the load, and were not built.
The training sends no HTTP request, so that path is still cold after a takeover.
