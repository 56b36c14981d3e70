# The baseline

The baseline is the first complete version that verifies and meets the floor: survivors keep 80% of the load in every
second, and a replica serves within 30 s. It is commit `ed7b324`.

All runs are on an otherwise idle virtual machine: 32 AMD EPYC cores, 125 GB, and one disk that writes 1.9 GB/s and reads
3.4 GB/s. Each is a single run of `bin/cinnabar bench` with seed 1 and the standard workload, and each verified.

## The first attempt missed the floor

Commit `aa5ce25`:

| Scenario | Rejoin s | Serving s | Worst second | Timeline, ms |
|---|---|---|---|---|
| `rejoin --route replay --disk intact` | 32.7 | 32.7 | 0.966 | started 1,117; heads loaded 4,149; log pulled 31,188; executed 32,155 |
| `rejoin --route transfer --disk empty` | 6.95 | 6.76 | 0.940 | started 650; first byte 923; 2.5 GB received 5,668; committed 5,808; executed 6,577 |

`throughput` found 193,540 commands/s. Its search started during the first checkpoint after the preload, where p99 was
313 ms, and so never tried more than 200,000/s.

Replay was bound by execution, at about 1.1 million commands/s. That run was also the first on a new machine, whose
memory the host had yet to map.

## The baseline

`ed7b324` differs on this path by a larger `malloc` step (`journal/recovery.md`).

| Scenario | Rejoin s | Serving s | Worst second | Timeline, ms |
|---|---|---|---|---|
| `rejoin --route replay --disk intact` | 23.6 | 23.6 | 0.895 | started 647; heads loaded 1,581; log pulled 22,534; executed 23,334 |
| `rejoin --route transfer --disk empty --backlog 1M` | 6.80 | 6.63 | 0.955 | started 914; first byte 1,267; 2.4 GB received 5,471; committed 5,651; executed 6,337 |

The second row has a short backlog, which changes little for an empty disk, and its host withheld about a quarter of the
CPU time that the run asked for. `throughput` was not repeated on this commit.

## Against 0.1.2

The baseline and `c0b8cb5` alternated on one machine, each with its own benchmark code, for seeds 71 to 73.

| | Baseline | 0.1.2 |
|---|---|---|
| `rejoin`, s | 6.13, 5.35, 6.64 | 2.85, 2.67, 2.65 |
| Survivors' worst second | 0.834, 0.755, 0.942 | 0.974, 0.981, 0.983 |
| Their p99 from the kill to the end, ms | 160, 192, 39 | 10.8, 10.6, 9.7 |
| p99 at 400,000/s, ms | 16, 72, 34 | 23, 19, 13 |

The rejoin is 2.3 times as fast. No gain in `throughput` is shown: I gave the baseline only 200,000 and 400,000/s, expecting it to fail the
second, and it passed twice. Its 193,540/s above came mostly from the search.
