# An earlier measurement of what the fixes cost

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
