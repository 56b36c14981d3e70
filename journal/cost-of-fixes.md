# Earlier measurements of what the fixes cost

[Performance](../docs/performance.md) has the current one.

Alternated runs on one machine. In the third runs of `46ad1e50`, marked \*, the host withheld 15% of the processors' time. That replica was a
member with a lag under 60 ms, but its probes' p99 stayed above twice the normal, and the run was stopped after 390 s without a report.

| | Commit `8a3e90a` | Commit `46ad1e50` |
|---|---|---|
| `rejoin`: voting, s | 0.78, 0.68, 0.65 | 1.02, 0.91, \* |
| Serving, s | 2.4, 2.2, 2.0 | 2.6, 2.6, \* |
| Rejoin, which includes a normal p99, s | 2.8, 2.8, 2.7 | 12.9, 3.2, \* |
| Survivors' worst second, % | 98, 98, 96 | 91, 98, \* |
| Received, GB | 0.95, 0.95, 0.95 | 1.01, 1.01, \* |
| Largest resident memory, GB | 3.3, 3.4, 3.4 | 3.4, 3.5, \* |
| `latency --duration 20s`: p99, ms | 5.9, 62, 7.4 | 60, 34, 97\* |

## Later measurements

| | Commit `8a3e90a` | Commit `666e3b82` |
|---|---|---|
| `rejoin`: voting, s | 0.62, 0.68, 0.72 | 0.98, 0.86, 0.72 |
| Serving, s | 2.1, 2.2, 2.2 | 2.5, 2.2, 2.3 |
| Rejoin, which includes a normal p99, s | 5.7, 2.8, 2.7 | 3.0, 2.7, 2.9 |
| Survivors' worst second, % | 95, 98, 98 | 98, 98, 96 |
| Received, GB | 0.95, 1.01, 0.95 | 1.01, 1.01, 1.09 |
| Largest resident memory, GB | 3.4, 3.4, 3.4 | 3.5, 3.5, 3.4 |
| `latency --duration 20s`: p99, ms | 6.7, 49, 20 | 51, 38, 10 |
| Its median, ms | 2.3, 2.8, 2.5 | 10.0, 3.4, 2.8 |

With `--details 500 --rate 100k`, the shared disk is the limit: the worst second is as low without a rejoin. The first two rows were
alternated, and so were the last two, on another such machine.

| Commit and scenario | Worst second, % | Serving, s |
|---|---|---|
| `9ffb560c`, `latency --duration 130s` | 85, 75, 70 | |
| `9ffb560c`, `rejoin --backlog 12M` | 84, 87, 92 | 2.1, 2.1, 2.0 |
| `cf70a468`, the same | 52, 74, 82 | 7.5, 2.3, 2.2 |
| `8a3e90a`, the same | 70, 84, 78 | 1.9, 2.1, 2.7 |

With the standard workload at `9ffb560c`, one `rejoin --replicas 7` kept 97% and served after 3.6 s. One `rejoin --pair --disk empty` kept 94% and served after 7.4 s.
