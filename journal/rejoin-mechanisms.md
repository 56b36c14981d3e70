# What each mechanism of a rejoin gains

Each mechanism was switched off alone, in the restarting replica, by a temporary change. The load is the standard one.

## One machine, empty disk

32 cores, five replicas, 200,000 commands missed, two clusters with five or six rejoins each. Figures are the seconds
until the first answer. Three early cycles are left out (5.5 s with everything on, 8.2 s without demands, 7.9 s with one
source): the cluster's p99 was already 30 to 60 ms before the kill, instead of 5. So was it before the cycle marked *.

| Variant | Serving, s | From `heads_loaded` to `execution_done`, ms | Survivors' p99 in the recovery, ms |
|---|---|---|---|
| Everything on | 2.50, 2.95 | 208, 283 | 24, 28 |
| One source | 3.79 | 232 | 13 |
| No new commands until all heads have arrived | 2.62, 3.48* | 576, 629 | 30, 27 |
| No fetching on demand | 2.64 | 240 | 32 |
| No AOT cache | 3.39, 3.67 | 299, 345 | 28, 40 |

- **Several sources** gain about 1 s. One source alone disturbs the cluster half as much.
- **The AOT cache** gains about 0.8 s, of which 0.3 s is before the first byte.
- **New commands alongside the backlog** shorten the end by 0.35 s, but the transfer is faster without them, so the total
  is within the spread. On 8 cores with one C2 thread they shortened the end by 3 to 5 s, probably because they get the execution path compiled.
- **Fetching on demand** gains nothing measurable in a transfer of 2 s.

## Separate machines

An outage of 3 s with `--route replay`, and 5.0 to 5.6 million commands since the checkpoint:

| Scheduler | Rejoin, s |
|---|---|
| `chain`, 8 workers | 9.9, 9.3 |
| `sequential` | 52.6, 45.5 |

**Parallel replay** gains a factor of 5, more than its speedup, because one thread is barely faster than the load.

## Pacing

Pacing was not switched off again; `rejoin-transfer.md` has its cost. In the 2 GB rejoins on separate machines whose sources
were examined, no request waited for it, and the survivors' p99 stayed within 2.5 times the normal, since the link limits
the sources first.
