# A full output pipe can block the JVM itself

- **Found by** a model-run review of the project's own records.
- **Symptom.** If standard output is a full pipe, a warning of the JVM at its start blocks until the pipe is read. So does the message of a heap that is exhausted before the replica's own
  writer has been blocked for a second.
- **Cause.** The JVM writes both synchronously to descriptor 1; see [blocked output](../blocked-output.md).
- **Open.** No fix was tried. Silencing the JVM would hide these messages also when output works. Keeping them needs a relay process between the JVM and the pipe, which changes
  how the launcher passes on signals and the exit status.
- **Test.** `BlockedOutputTests.warningOfTheJvmDoesNotBlockTheStart` and `heapThatIsExhaustedBeforeAnyOutputEndsTheProcess`, expected to fail.
