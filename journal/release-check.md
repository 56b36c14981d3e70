# The independent check of release 0.3.0

The product's own checks share its authors' assumptions. This one was written by a model that wrote none of the product, from the requirements and the
manual. It runs unchanged replicas as separate processes, and uses only the Java client, HTTP and the command line. Its harness is not in this repository.

## What is checked, and how

| Promise | Check |
|---|---|
| One order, fresh reads, expiry, honest failures | Rounds of concurrent commands and reads on three small departures must have a linearization in a model of the manual, with exact replies. Reads prefer a rejoining replica, and include readers. A command that was "not applied" is left out of the search. |
| Durability; old, empty and damaged disks | Buyers own their bookings, with details of up to 128 KiB, so each reply has one right value. At the end every replica's manifests must equal their ledger. |
| No seat sold twice | A table of owners from the receipts, and a second one from the feed. |
| Equal state | Every digest that any replica reports, by index. No repair without injected damage, and one leader for each term. |
| Retries | Concurrent, late and altered repeats, under request ids and under opaque and timed HTTP keys. |
| No majority, no sale | No sale is acknowledged without a running majority, and one is within 10 s of a healthy majority. |
| Rejoin | Every member is complete within 30 s. At peak, timed rejoins must leave 80% of the rate, on average. |
| Change feed | Each page comes from another replica, over either interface. Each event's `lines_before` must equal the fold, a current page must include every earlier receipt, and the fold must equal each export. Every voter must return the same events again. |
| Archive | The archiver is killed at random. Restores to the end and to two random times must equal the fold at the index that they print, with the receipts' details, and without those erased later. |
| Membership | All of the above while 3 to 7 voters are added, replaced and removed. Changes are cancelled, `member` is killed, some removed voters are dead, and some start again. Faults aim at the joint phase. |
| Full disks | Each replica has 700 MiB, and another program takes the rest of one disk or of all. No replica may exit. |
| Quotas, disruptions, search | The fold exceeds no quota. Concurrent moves and swaps keep each booking's tickets and details, and move none twice. A search lists exactly the acknowledged trains. |

Up to three faults overlap: SIGKILL, SIGTERM, SIGSTOP, cut and slow links in either direction, erased disks, old copies, damaged files, and takeovers by a standby.
A power loss shuts an ext4 file system down without its journal, which drops unsynced writes, and clears the runtime directory.
The number of bookings rises and falls, so that sweeps have pools to compact; no counter shows that they did.

The checker reported each of seven planted errors: a stale read, a repeated command, a false "not applied", a wrong seat, a lost event, a wrong
index of a restore, and a rollback of the only disk.

## Results

A second model, which wrote neither the product nor the harness, ran it on the release candidate 4a55b7503. It repeated some phases on f3c2f5c5d, after the last fixes of
storage and transport. The 32-core machine also ran other work, at load averages of 50 to 150, so the times are upper bounds.
**No run lost an acknowledged command or gave a wrong answer.** Three runs [exceeded a limit on time or rate](#limits-that-were-exceeded).

| Phase | Faults on 4a55b7503 | Faults on f3c2f5c5d | Of note |
|---|---|---|---|
| Five replicas, mixed faults | 56 | Not run | 9 takeovers by a standby |
| Three voters and three readers | 78 | Not run | |
| Damaged files | 35 | Not run | 13 files overwritten, truncated or deleted |
| Membership | 50 | 71 | 16 changes |
| Membership with TLS | 36 | 20 | 10 changes |
| Full disks | 38 | 38 | Up to 414 MB of state |
| Power loss | 52 | 46 | 17 of all five replicas |
| Rolling restarts | 6 restarts | 12 restarts | No failed request of a default client |
| 200,000 commands/s with TLS | 21 | 18 | Up to 1.9 GB of state; 115 million commands, each also found in the feed |

Without the last phase, these runs linearized 456,439 commands and 331,518 reads, matched 659,330 receipts with events, and compared 295 exports and 15 restores.

On f3c2f5c5d, at 200,000 commands/s and up to 1.56 GB of state:

| Timed rejoin | Complete after | Rate meanwhile |
|---|---|---|
| A follower, down for 20 s | 11.3 s | 99% |
| The leader, down for 1 s | 8.9 s | 101% |
| The next leader, down for 1 s | 12.8 s | 93% |

### Limits that were exceeded

| Run | Result | Cause |
|---|---|---|
| Membership with TLS, 4a55b7503 | No sale for 10.9 s after six voters and learners and a reader were killed together; the limit is 10 s | Probably the load average of 148: the starts took 4 s, the first quorum 3.5 s more, and the election three terms. The repeat's longest stall was 5.8 s. |
| 200,000 commands/s, 4a55b7503 | Timed rejoins left 74% and 78%, and one was complete only after 46.7 s | The tester's own stress of process starts. The rate halved when that began, before any fault, and returned when it ended. |
| 200,000 commands/s, f3c2f5c5d | A replica was complete 34 s after its start; the limit is 30 s | Two disks of five were erased at 1.8 GB of state, and a third replica was killed during their rejoin, at a load average of 130. It served and voted after 25 s, and then lacked only events. The promise excludes further faults. |

### Other checks

All ran on 4a55b7503.

| Check | Result |
|---|---|
| Upgrade from a real 0.2.0, and its clients | 62 of 62 checks pass. |
| Moves and swaps under sales with quotas | No violation in 24 faults, 5,578 moves and 8,547 bookings. |
| Retailers, over HTTPS | No violation in 34 crashes, pauses and erasures. All 3,120 requests for another's booking were refused, 1,753 holds were rejected exactly at the limit, and 1,245 late retries got their first replies, under keys that three retailers shared. A planted `sell` token was reported. |
| Feed cursors after `force-vote` and after `salvage` | All 624 reads from undone cursors got `cursor-of-other-history`, also after new sales had reused their indexes, and after a restart. Surviving cursors continued exactly after a forced vote, and had expired after the restore. Without the loss, every cursor continued. |
| `verify faults --sites --readers 2 --tls` | Passes. `--sites` excludes `--membership`. |
| `verify faults --readers 2 --membership` | Failed through [a bug in that command](bugs/fault-run-keeps-removed-addresses.md). With the fix it passes, also after all formatted voters have left. |
| `verify simulate --upgrade --seed 900001` | No violation in 1,500 seeds. With 200 it exited with 1, because an event that occurs 19 times in 1,500 seeds was absent. That check now starts at 1,000 seeds. |
| The 124 scripts of reported bugs | None showed its bug. 119 passed at once, and the five below on a second run. |

| Script | First run | Cause |
|---|---|---|
| `retry-example-random-booking-id` | Crashed | It reads `docs/client.md`, which that installation lacked. |
| `client-http-header-heap` | Opened 6,959 of 9,000 connections in 55 s | The overloaded machine. |
| `durability-retirement-restarts-transfer` | A sale failed after about 40 s | Probably the same: its departure retires after 40 s. |
| `storage-unreadable-log-sector-crash-loop` | Its single probe of `/readyz` failed | Probably the same. The replica's sync record shows a current log, and another cluster stalled in those seconds. |
| `api-definition-changed-leaks` | A new cluster was not ready in 40 s | **Unexplained**; see below. |

## Observations

- **One start never finished.** The script deleted its logs. The sync records show that two replicas ran, and that the third opened its storage and stopped before it started its log.
  That was one of about 2,500 data directories. A port in use left another record in 34 of 34 trials. It did not recur in 2,640 further starts. Unproved candidates are a deadlock between
  `Transport.preload` and the main thread, which initialize Netty's classes together, and a signal to a reused process id. A thread dump would decide; see [the later attempts](bugs/start-never-listened.md).
- **A slow stretch after a change of leader.** At 200,000 commands/s, with a new leader and two or three replicas rejoining, the rate stayed near 160,000 for 6 to 12 s, in three cases.
  That fits the 82% of `CatchUpThrottle`, since a new leader has not measured the normal rate, but the cause was not isolated.
- Runs on earlier commits found two faults, both since fixed. `token revoke` wrongly blamed `cluster.properties` during a change of membership, and a reader ignored `--peer-proxy`, which it now refuses.

## Wrong alarms

| Alarm | Cause |
|---|---|
| An export lacked bookings that the fold had | Their departure's retire time had passed, and its events followed. The manual now says so. |
| A restore had a later version than the fold | It applies later erasures, as commands. |
| A seat was sold twice among `BOOKING_RESEATED` events | A swap is atomic, so one booking can take a seat that a later event of that command frees. |
| A planted rollback lost nothing | The sync record exposed it. The plant now also clears the runtime directory. |
| The same double sale again, in three swaps | A swap interleaves `BOOKING_REMAPPED`, which the checker took for the end of the command. It now checks the seats after the swap's last event, and another model reviewed that. In 1,373 directed swaps the old rule raised 20 alarms; no manifest had a seat twice, and each equalled the fold. |
| Every reader exited at its start | The harness still passed `--peer-proxy`. |

## Not checked

By this harness: imports, sites, slow paths, mixed releases, wrong clocks, and cut links between readers. A rejoin on an idle machine is timed by
[the benchmarks](../docs/benchmarks.md).
