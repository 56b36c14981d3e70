# A full output pipe can block the JVM itself

- **Found by** a model-run review of the project's own records.
- **Symptom.** If standard output is a full pipe, a warning of the JVM at its start blocks until the pipe is read. So did the message of a heap that was exhausted before the replica's own
  writer had been blocked for a second. With standard error in a file that writer never blocks, and a thread dump stopped the replica for good: it neither sold nor ended on SIGTERM.
- **Cause.** The JVM writes these synchronously to descriptor 1; see [blocked output](../blocked-output.md).
- **Fix.** If descriptor 1 is a pipe, `ProcessOutput` opens it again through `/proc` with `O_NONBLOCK`. That flag is then the process's own, and the JVM drops what does not fit.
  A socket or another user's pipe cannot be opened again, and keeps only the delayed redirection to `/dev/null`.
- **Still open:** the warning at the start, which precedes all Java code.
  - Tried: the same reopening in the shell before the JVM starts, with `dd oflag=nonblock`. The JVM then reports the failed write on descriptor 2, and blocks there.
  - Tried: both descriptors. The JVM starts. But the replica's own log then needs a blocking descriptor back, or it loses events and cuts lines whenever its reader lags, and the shell's
    `open` itself blocks on a named pipe without a reader. Not adopted: that risks every start, for one that only waits until its output is read.
  - Tried: a private pipe for descriptor 1, which `cat` forwards. The JVM starts. But as process 1 of a namespace, as in a container, its exit kills `cat`, and the message of an exhausted
    heap was lost in 1 of 20 runs on a busy core (0 of 40 on an otherwise unloaded one). Not adopted: every replica would risk its last message. A file for that output needs a writable path, and hides it from the operator's log.
  - Silencing the JVM would hide its warnings also when output works.
- **Tests.** `BlockedOutputTests.heapThatIsExhaustedBeforeAnyOutputEndsTheProcess`. `warningOfTheJvmDoesNotBlockTheStart` is expected to fail. A real replica with a full pipe
  sells after SIGQUIT, and ends on SIGTERM.
- **Cost.** With a pipe, the start links three C functions first: the client port opened after 0.73 to 0.93 s instead of 0.61 to 0.79 s, in seven starts each on a busy machine.
  A thread dump is cut if its reader falls a whole pipe behind; one of 52 kB arrived whole.
