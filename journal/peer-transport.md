# Connections between replicas

## Problem

A restarted replica must reach its peers at once, a state transfer must move over 2 GB/s into one replica, and neither
may delay commits.

## Who dials

| Option | Drawback |
|---|---|
| The lower id dials | A restarted replica waits for its peers' backoff, or needs an extra connection to prompt them. |
| One connection for each direction | Twice the sockets, and "connected" depends on two of them. |
| Both dial, and a tie-break closes one | The winner may be a dial that is stuck, and closing the loser looks like a lost leader. |
| **Both dial, and both connections stay** | Sometimes a spare socket. |

Only the last was built. An accepted connection moves to its lane's thread after the hello, so control and bulk traffic
share a port but no thread. Lanes connect moments apart, so a message for a lane that is not up yet waits while another
lane is; otherwise the first request of a recovery could be dropped and cost a timeout.

## Measured

Five transports in one JVM; loopback; a 32-core VM with other jobs running (load average 12 to 18). Consecutive samples
of one run each.

| | Plain | TLS (BoringSSL) |
|---|---|---|
| Four peers into one, 1 MiB messages, GB/s | 7.6, 12.0, 10.7 | 3.8, 5.6, 7.1 |
| Control round trip between application threads, p50 / p99, µs, idle | 274 / 1,149 | 422 / 1,810 |
| The same, with bulk traffic running for some or all of it | 511 / 14,089 | 46 / 1,974 |
| From the start of `close()` to the peer's notification, ms | 24, 6, 46 | 17, 7, 8 |
| Restart to four connected peers, warm JVM, ms | 13, 12, 12 | 34, 26, 25 |
| The same in a new JVM with no AOT cache, class loading logged, ms | 669, 679, 749 | 1,276 to 1,433 |

The one 46 µs median suggests that waking idle threads, not the code, makes up most of the idle round trip. Spinning
would avoid that, but an idle replica must use under 5% of a core.

A cold start loads about 2,200 classes, or 3,400 with TLS, with no single large step, so it is work for the AOT cache.
Without TLS no class of `io.netty.handler.ssl` loads, and with it none of Bouncy Castle.

## What failed

`-Dio.netty.jfr.enabled=false` was expected to shorten the start. It did not: 679 ms against 669 and 749.
