# With the JVM's log on, a thread dump stopped a replica whose output pipe was full

- **Found by** a model-run test of the [non-blocking standard output](blocked-output-before-start.md).
- **Symptom.** With `-Xlog:safepoint,gc*` and both streams on one full pipe, a replica neither sold after SIGQUIT nor ended on SIGTERM, until the pipe was read.
- **Cause.** The JVM's log thread reported its failed write on descriptor 2, and blocked there. Presumably it holds the C library's lock of standard output, which the dump needs.
- **Fix.** If both streams are pipes, the replica's writer opens a blocking descriptor of its own for standard error, and descriptor 2 becomes non-blocking like descriptor 1.
- **Test.** `BlockedOutputTests.logOfTheJvmDoesNotBlockAThreadDump`. In two runs a real replica sold after SIGQUIT, and ended on SIGTERM.
- **Cost.** One more descriptor, and three more C calls at the start; not measured. What the JVM itself writes to a full standard error is dropped.
