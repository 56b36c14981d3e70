# Leads that the fixes had not tried

The 104 reports on commit 8a3e90a named further places where each mistake might occur, and came with a list of unconfirmed leads. A model compared
these with the fixes and tests that [`bugs/`](bugs) describes, and tried the following on real processes of 18c5dd31.

## Reproduced

Each showed in two of two runs, and not in its control.

| Lead of | Result on 18c5dd31 |
|---|---|
| [import-repeated-station](bugs/import-repeated-station.md) | A `PUT` that adds or removes an earlier call at a booked station shortens the booking, and its seat sells twice. |
| [api-exchange-line-order](bugs/api-exchange-line-order.md) | A key that is reused with another order of `line_numbers` gets the first receipt instead of 422. |
| [api-erasure-expired-forward](bugs/api-erasure-expired-forward.md) | After six years, the retry of a hold gets `booking-ended`, although its booking is purchased on another departure. |
| [retry-memory-limit-rejection](bugs/retry-memory-limit-rejection.md) | A key that got a permanent rejection at the memory limit stays free, so another request under it is executed. |

## Not reproduced

One run each.

| Subject | Tried | Result |
|---|---|---|
| Files | A start with a damaged `checkpoint.index`, or without a file of lines or details, which is then put back | A single replica needs `force-vote`, and keeps 170 of 170 sales. |
| | Log, lines and details files replaced by a rename while the replica runs | 170 of 170 sales survive a kill. |
| | No free inode on all three replicas | All exit with an error, also at a restart. Once inodes are free, they start and have every sale. |
| Backup | Online, of a copied directory, and of a former `data/` after `--data-directory` | Refused. |
| | Beside a replica whose syncs hang | It takes 4 s, and has 40 of 40 sales. |
| Holds of 0.1 | Repeated after `restore` and expiry, and after the departure is retired and loaded again | `booking-ended` |
| Imports | A seat is blocked during the import | Exit code 3, and the other train does not sell it. |
| | The first of two calls is removed; `--keep-manual` with an outdated retire time | Exit code 3, and the booking is unchanged. |
| | The feed gains `parent_station`; a code loses its leading zero | The booking follows. |
| Requests | Precedence of an exchange's rejections; a malformed `--request-id`; `null` or empty fields; a timestamp as a search's date | As documented. |
| | The command line with a reference from 1,030 exchanges earlier | It reads and cancels the booking. |
| | Reads by the first reference during 600 replacements that reorder coaches | 612 of 612 are right, and a cancellation frees the seats. The steps were not counted. |
| TLS | `token rotate` with a client file that lists one address | Every replica accepts the new token. |
| | 12,800 handshakes in 30 s | 66 of 66 sales succeed. |
| Size | 200,000 departures on one replica, restarted five days later | It sells after 7 s. |

## Not tried

The journal shows no run of these.

- Limits of a cgroup; backups above 1.8 GB; a transfer or `restore` with 8.4 million results in one partition.
- Blocked bulk connections beside a hung peer. Cut links and lost unsynced writes together with disk damage run only in the simulator.
- A follower's replay of days of an idle cluster's log.
- A stored backup of a leader that is cut off; `enable-tls` and `replace` with an incomplete client file.
- The count of repairs after a damaged log tail or a rollback; the files that `SpaceReclaimer` keeps during a lease.
- A retry over HTTP after a million holds; a sale on a replaced namesake during an import.

## Seen by later checks, and not pursued

- An erased replica that was killed during its first start reported missing log files, and counted a repair.
- `backup` fails on damaged details, but does not tell the replica.
- About 2% of retried exchanges of 0.1 got 404 or `version-mismatch` after a change of definition, instead of 422.
- The result that fences a refused retry may refuse another request's retry under that key.
- Two random sequences of editions with manual stops stayed refused after their printed rows.
- The manual gives no way to measure which disk has the most data before a forced vote.
