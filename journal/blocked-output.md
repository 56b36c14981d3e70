# Blocked log output

## Problem

Logback wrote to standard error on the calling thread. With that pipe full, the core thread stopped at its next event,
at the latest at a checkpoint. The handler of fatal errors logged first, so it could not end the process either.

## Options

| Option | Verdict |
|---|---|
| Logback's `AsyncAppender` with `neverBlock` | Bounded in events, not bytes; counts no drops; misses uncaught exceptions and libraries that print. |
| `O_NONBLOCK` on the descriptors | The flag is shared with the parent's shell or supervisor, and partial writes cut lines. |
| `-XX:-DisplayVMOutput` for the JVM's messages | Hides the reason for an exhausted heap also when output works. |
| Replace `System.err` by a byte-bounded queue and one writer thread | Chosen. |

## What the queue did not cover

Each was reproduced with standard output and standard error on one full pipe.

| Writer | Symptom | Fix |
|---|---|---|
| The JVM's log (`-Xlog`) | With safepoint logging, the replica never opened its port. | `-Xlog:async` |
| The same, at exit | With the asynchronous log blocked, SIGTERM did not end the process in 40 s. | `_exit` if our queue does not drain in 500 ms |
| `ExitOnOutOfMemoryError` | It prints before it exits, so the process stayed. | Descriptor 1 points at `/dev/null` while our writer is blocked |
| The same or a thread dump, before our writer blocks or on a pipe of its own | The process stayed, or stopped serving. | Descriptor 1 is a non-blocking descriptor of the same pipe |

[What remains](bugs/blocked-output-before-start.md) is the JVM's initialization, and an output that cannot be opened again.

## Other blocking calls on the core thread

Host names are resolved on threads of their own. The simulator now fails a run in which a core task accesses the disk
(`NO_IO_ON_CORE`). It found none, and it catches a planted `exists` call. It cannot see a lock that another thread holds
during I/O; the checkpoint store and its writer were read for that, and hold none that the core thread takes.
