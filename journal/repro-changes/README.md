# Changes to the scripts that reproduce bugs

Each bug of commit 8a3e90a was reported with a script on real processes, which is not in this repository. Fixes changed a step of
nine scripts, and two more passed without reaching their trigger. Apply `NAME.diff` with `patch -p1` in the directory that contains `NAME/`.

Each changed script exits with 1 on 8a3e90a, with 0 on 18c5dd31, and with 0 on both under `--control`. A model that wrote none of the fixes made and ran the changes.

| Script | Why the original no longer applies | Why the copy is as strict |
|---|---|---|
| [durability-read-outage-erases-log](durability-read-outage-erases-log.diff) | A read error is no longer damage, so it logs another message and leaves no `checkpoint.verify`. | It accepts either message, and creates that file, so the start still verifies the checkpoint during the errors. |
| [engine-full-partition-overflows](engine-full-partition-overflows.diff) | Its results are [kept for 130 s](../bugs/retry-repeat-delayed-past-retention.md) instead of 60 s, and it waited 120 s. | It waits 70 s longer. The load and the verdict are unchanged. |
| [engine-retirement-raises-memory](engine-retirement-raises-memory.diff) | It passed vacuously: [free blocks](../bugs/engine-free-blocks-exceed-memory-limit.md) ended its sales at a utilization of 0.70, where the bug's growth would refuse nothing. | It sells slowly until all departures refuse, and requires a utilization above 0.95 that falls with the retirement. It falls from 0.98 to 0.64, and rose to 1.13. The control takes 17 minutes, so the timeout of its client is longer. |
| [environment-cloned-replica-votes-twice](environment-cloned-replica-votes-twice.diff) | It passed vacuously: it ended before the partition, because the clone [is refused](../bugs/duplicate-stops-cluster.md) while the original is connected. | It requires a running clone, partitions the cluster anyway, and waits 40 s for a second majority. Replica 3 then admits the clone, but sells nothing. |
| [import-frequency-ambiguity](import-frequency-ambiguity.diff) | The fix is the column `start_time`, as the report proposed, which its rows lack. | It also tries such a row. The booking must then be at the new time, with its seat still taken. |
| [import-known-k1-k3](import-known-k1-k3.diff) | Its cases shared a cluster, so one case's `--feed-name` [counted as omitted](../bugs/clients2-omitted-feed-name.md) in the next. | Each case has its own cluster and unchanged inputs. One is exempt; see below. |
| [import-sale-during-import](import-sale-during-import.diff) | It sold when an unrelated retimed train had changed. Those now load last, so the sale came too late. | The unrelated trains are shortened instead, and load first. The sale must still fall between the comparison and its train's replacement. |
| [import-skip-conflicts-takeover](import-skip-conflicts-takeover.diff) | It counted any sale on train 200. In `retimed`, that train is held back and stays on sale at its former time, 6.5 hours after the booked one. | Only a sale at exactly that time is exempt. |
| [retry-known-k8-short-retention](retry-known-k8-short-retention.diff) | Its filler names of 1,000 characters [get 400](../bugs/client-stop-name-hang.md), which stores nothing. | Four times as many names of 250 characters store more bytes. A retry after seven hours is sold, so they do shorten the retention. |
| [retry-memory-limit-rejection](retry-memory-limit-rejection.diff) | It required 409 first. The answer is now 503 `memory-full`, which the report allowed. | A 409 must still repeat. After a 503, the retry must succeed, and a further retry must return that result. |
| [retry-used-id-overwritten](retry-used-id-overwritten.diff) | A result is kept for 150 s instead of 10 s, so its repeat after 11 s got the first receipt, which it took for a second purchase. | It repeats after 155 s, and accepts only `BOOKING_ENDED`. |

## What still shows

- `import-known-k1-k3` reaches all 13 cases. All show on 8a3e90a, and on 18c5dd31 the import refuses 12. `k3_listed_with_two_numbers` still sells twice. The script prints
  that but exits with 0, because its feed [equals that of two coupled trains](../bugs/import-known-k1-k3.md#what-remains).
- `retry-known-k8-short-retention` fails on 18c5dd31 with 24,000 fillers instead of 14,400: the rejected sale is sold after 11 minutes. That is
  [the open part](../bugs/retry-known-k8-short-retention.md) of its bug.

## Since `metadata` became `metadata-N`

The author of that change also wrote these. Another model checked the first and the last.

| Diff | Why the copy is as strict |
|---|---|
| [restore-rollback](restore-rollback.diff) | The two `restore-*` scripts copy while the last generation has or lacks its seal, and still require a sale before the next generation. The first version knew only `metadata-N`, and so showed nothing on 0.2.0. This one also reads `metadata`: both scripts lose a sale and sell its seat again on bd396e42, and pass on cc3bbda4. |
| [operator-repair-rolls-back-log](operator-repair-rolls-back-log.diff), [durability-startup-damage-not-counted](durability-startup-damage-not-counted.diff) | They damage the same bytes, in every generation. |
| [durability-retirement-restarts-transfer](durability-retirement-restarts-transfer.diff) | A transfer now omits retired details and ends early. The copy requires it to be running at the retirement, and still allows no failure. It reaches its trigger on cc3bbda4, whose sources have 0 bytes of details left, against 72 MB on bd396e42, which had fixed the bug by pinning them. |

## Since a full disk accepts some commands

The author of that change also wrote these.

| Diff | Why the copy is as strict |
|---|---|
| [retry-known-k7-full-disk](retry-known-k7-full-disk.diff) | It waited until opening the sales was refused, which cannot add to the state and is now accepted. It asks `/readyz/sales` instead, and repeats the same sales. |
| [storage-unreadable-log-sector-crash-loop](storage-unreadable-log-sector-crash-loop.diff) | Log files are larger and there is one more spare, so it writes four times the log, and requires the same distance from the end. |
| [recovery-crash-loop-blocks-repair](recovery-crash-loop-blocks-repair.diff) | Its details now stay in an adopted log file, so it flips the same bit there. |
| [storage-purge-deadlocks-small-disk](storage-purge-deadlocks-small-disk.diff) | A short disk now stores a checkpoint at once, so it was no longer full when the purge was due. The copy pauses the replica from the filling until then, and also requires the purge to end. It shows the bug on 0.1, with the same free space, and passes on 0.2.0. Another model than that author wrote it. |

## Since large details stay in the log's files

Another model than its author read this diff.

| Diff | Why the copy is as strict |
|---|---|
| [durability-scrubber-pass-never-ends](durability-scrubber-pass-never-ends.diff) | The file that it chose at the start was collected before the damage. The copy flips a bit in the only copy of an old, live booking, at the same time and under the same load. It also rejects a report before the next pass. The damage was reported after 627 s. It was not run on 8a3e90a. |

## Since fingerprints have 64 bits, and a start can wait as a standby

A model that wrote neither change made and ran these.

| Diff | Why the copy is as strict |
|---|---|
| [client-forged-keyed-result](client-forged-keyed-result.diff) | `forBooking` takes a booking id and a fingerprint with an extension, so the client forges both halves. The admin gets 422. A rejection that is stored under that fingerprint does answer the admin, with 409, so the fingerprint matches and the role check causes the 422. |
| [environment-lock-file-deleted](environment-lock-file-deleted.diff) | Its second start had `/dev/null` as its input. `--exit-with-parent` now watches the input before the lock is taken, as a standby needs, so that process exited with 0 before it tried the lock. The copy keeps the input open. It damages the log on 23706a1, and all ten starts are refused on bd396e42 and now. |

## Since format 8

The authors of the fixes wrote these, and another model read each diff.

| Diff | Why the copy is as strict |
|---|---|
| [api-erasure-expired-forward](api-erasure-expired-forward.diff), [clients-erasure-by-event-reference](clients-erasure-by-event-reference.diff), [retry-optional-version](retry-optional-version.diff), [retry-example-random-booking-id](retry-example-random-booking-id.diff) | They step the clock by weeks or years, which is now withheld. One added line confirms it. |
| [topology-diverged-reader-serves-after-restart](topology-diverged-reader-serves-after-restart.diff) | Its divergence came from a fork, which is now refused. The copy inverts a bit of the reader's memory, and also requires an answer. |
| [topology-status-crashes-with-reader](topology-status-crashes-with-reader.diff) | Restarted voters now report a digest, so the copy also stops them all. |
| [leads-semicolon-drops-wheelchair-space](leads-semicolon-drops-wheelchair-space.diff) | An invalid file exits with 1, not 2. The copy also requires the line and the field in the message. |
| [operator-archive-full-disk-never-expires](operator-archive-full-disk-never-expires.diff), [operator2-archiver-trusts-failed-sync](operator2-archiver-trusts-failed-sync.diff) | The archiver now retries instead of exiting, so the copies wait for its warning. |
| [operator2-interrupted-restore-keeps-erased-details](operator2-interrupted-restore-keeps-erased-details.diff) | The scratch file has no name now, so the copy finds it among the open files. |

[operator2-replicas-purge-together](operator2-replicas-purge-together.diff) is **weaker**: it compares the second purges. The original still shows the first ones running together.
