# A cut thread dump made the next log event unparsable

- **Found by** a model-run test of the [non-blocking standard output](blocked-output-before-start.md), which introduced it.
- **Symptom.** With both streams on one slowly read pipe, a dump ended inside a line, and the next event, seconds later, continued that line.
- **Cause.** The JVM writes a dump in fragments, and drops those that do not fit, including the last line break.
- **Fix.** If both streams are one pipe, `StandardErrorStream` writes a line break before the first event after a dump. It detects dumps by `syscw` in `/proc/self/task/TID/io` of the
  JVM's signal thread, which writes the heap summary that ends each dump. The kernel counts failed writes too.
- **Rejected.** A relay through a private pipe would lose the JVM's last message at a fatal error. A larger pipe only moves the threshold.
- **Test.** `BlockedOutputTests.eventAfterACutThreadDumpStartsALine`. On a real replica, with 12 of 20 dumps cut, 4 of 4 events shared a line before the fix, and 0 of 4 in each of two runs after it.
- **Cost.** With one pipe, the log's thread reads a file in `/proc` for each event; not measured. A whole dump is followed by one more empty line.
- **Limits.** An event that is written during a dump can share a line with it, since the two writers share no lock. Dumps are not detected on a kernel without
  `CONFIG_TASK_IO_ACCOUNTING`, or with `-XX:-PrintHeapAtSIGBREAK`.
