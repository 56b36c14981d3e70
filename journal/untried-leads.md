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

## Tried on b7106cc5

A model-run test tried these on real processes.

### Reproduced

Each showed in at least two runs, and not in its control.

| Trigger | Result | Control |
|---|---|---|
| After the upgrade, a key of 0.1 is reused through another stale reference of its booking, and refused | The result that [fences that refusal](bugs/refused-retry-stays-unknown.md) gives the first request's retry 422 instead of its receipt. Nothing applies twice. | Without the reuse or the upgrade, it gets the receipt. |
| Exchanges of 0.1 are retried after a change of definition | 7 of 223 get 404 or `version-mismatch` instead of 422. All seven omit fields, use a stale reference, and were followed by another exchange. None applies twice. | With unchanged definitions, 122 of 122 get their receipts. |
| An erased replica is killed in its first start, as soon as `identity` exists | The next start reports missing log files and counts a repair. It recovers. | Killed once it is ready, it counts none. |
| `backup` meets damaged details | It fails, and again 20 s later, while the replica reports a complete copy. After a read of that booking, the replica repairs itself and the backup succeeds. | Another replica's backup succeeds. |
| On 0023fba7, two of five disks are lost. The other logs have 80, 80 and 100 sales, and are damaged at sales 31, 51 and 71. | [Discarding the highest index first](bugs/discard-gap-order-loses-sales.md) keeps 80 of 100 sales. | Discarding on the second keeps all: its prefix covers the first log's damage, and that log covers the third's. |

### Other results

One run each, unless stated.

| Subject | Tried | Result |
|---|---|---|
| Results | 9 million in one partition: a transfer to an erased replica, then a backup and `restore` | The replicas are ready within 10 s each time, with equal digests. |
| Combined faults | 12 rounds under load on five replicas: two are cut off, all are killed and lose unsynced file writes, two others are damaged or erased, and the fifth is cut off for 10 s | No sale without the fifth. 1,719 of 1,719 sales remain, each on its own seat. Directory changes were not rolled back. |
| Bulk connections | Four replicas restart while the former leader's syncs hang. Its bulk connections are blocked, with or without two lagging replicas; or all are, with none lagging. | Sales resume within 7 s, and 420 of 420 remain. |
| | The same with all blocked and two lagging | No sale for 70 s, since those two cannot catch up. Once the faults end, 420 of 420 remain. |
| Idle log | A follower with 72,000 departures misses 247,000 entries, about six hours of clocks that run 60 times as fast | It transfers, and is ready after 3.5 s. A shorter run with `--route replay` transferred too. The peers had restarted a day later, so their purge may have dropped the log. |
| `SpaceReclaimer` | 720 MB of sales during a slow transfer | A source holds 65 unlinked files of under 2 MiB each, and none 10 s after the transfer. |
| Retries over HTTP | Eight requests, after 1.1 million holds on their departure | All get their first result. After 32 days only a released hold and its release run again, which is the documented limit; after 1.0 million holds, none does. |
| Imports | A first sale on a namesake during its replacement, in three editions | Exit code 3. The booking is unchanged, and its seat does not sell again. |
| The disk with the most data | Disks with 60 and 100 sales, in two runs | The sizes of their logs are equal. Without `metadata`, `status` shows position 0 for both. If the longer log is damaged, `backup --stored` prints an earlier time for it. The `lastIndex` that a start logs ranked them correctly. The manual names no measure. |
| `--discard-gap` of 0023fba7 | Two damaged forced logs, in four runs, two with further damage; three logs of equal length | 100 of 100 sales remain. |
| | A gap and a damaged forced log, in eight runs | 723 to 732 of 732 remain; six runs lost some. In the five that checked, these were exactly the last sales that the replica with the gap had not logged, which is the known issue. |
| | Without `--accept-data-loss`, on those directories and on 20 copied, damaged or erased ones | No log, checkpoint or metadata changes. It creates `lock`, and deletes `checkpoint.verify` after verifying the checkpoint. A running replica's directory is refused. |

A model-run test of the operator's tools also tried these on b7106cc5, once each, and found nothing: an upgrade, backup and restore of 2.3 GB; a stored backup of a deposed leader;
`enable-tls` and `replace` with a client file of one address; the count of repairs after a truncated log.

## Not tried

The journal shows no run of these.

- Limits of a cgroup, since the test machine delegates none.
- A follower's replay of days of an idle cluster's log.
- The count of repairs after a rollback; `SpaceReclaimer` during a lease on a nearly full disk.

## Seen by later checks, and not pursued

- Two random sequences of editions with manual stops stayed refused after their printed rows.
- With 400 different damaged records on each of two sources, a rejoin of 7 MB took 78 s. `FetchScheduler` does not remember which source refused a fetch.
- `transfer-leader` timed out in two of eight attempts beside stalled syncs.
- After a failed transfer, the log can say `rejoined: route=transfer` while the replica is still behind.
- From the code: `backup --stored` of data of 0.1 may fail at a damaged log entry; a withdrawn departure keeps its retire time when `--retire-after` is raised;
  `checkpoint.verify` stays after a repair; a new leader's step beside an implausible clock has no second round of confirmation.
