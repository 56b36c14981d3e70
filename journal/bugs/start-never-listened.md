# A start opened its storage and never listened (open)

**Found by.** A model-run [check of a release](../release-check.md), once in about 5,000 starts on an overloaded machine. Its log was not kept.

**Suspicion.** `Transport.preload` and `TlsContexts.preload` initialize classes beside the main thread. That deadlocks if two threads enter a cycle of initializers at different classes.

| Attempt, without the AOT cache | Result |
|---|---|
| An agent delayed 12% of the initializers of Netty and the logging libraries by up to 150 ms | 75 of 75 starts listened, 50 of them with TLS |
| An agent marked the start and end of 1,002 initializers of a start with TLS, and `-Xlog:class+init` showed each recursive request | No cycle in Netty or in this project. Two in the JDK, each entered by one thread: `SunEntries` with `NativePRNG`, and JFR's `JVM` with `Options` |
| In the same trace, initializers that initialize their own subtype | `ValueLayout`, `MemorySessionImpl` and Netty's `ResourceLeakDetectorFactory`. The first two are initialized before the storage opens, and the third one's subtype is private |

The trace omits the JDK's classes that were loaded before the agent. It gives no support to the suspicion, so the threads were left as they are, since ordering them would delay every start.
No watchdog was added: a start may rightly wait without limit, for disk space or a slow disk.

The other candidate, a signal of another script to a reused process id, cannot be tested afterwards. If it recurs, take a thread dump with `kill -QUIT`.
