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

One 32-core machine, shared with other work at load averages of 40 to 140, so the times are upper bounds. No phase had a violation.

| Phase | Commit | Faults | Of note |
|---|---|---|---|
| Five replicas, mixed faults | 8d0dfb5a3 | 58 | 6 takeovers by a standby |
| Three voters and three readers | 8d0dfb5a3 | 80 | 8,390 linearized reads from readers |
| Membership, with and without TLS | 8d0dfb5a3 | 69 | 11 changes; 8 faults in the joint phase |
| Full disks | 8d0dfb5a3 | 34 | 340 MB of state |
| Power loss | 8d0dfb5a3 | 48 | 10 of all five replicas |
| Rolling restarts | 8d0dfb5a3 | | 9 restarts, and no failed request of a default client |
| Damaged files | 0231bc196 | 30 | 10 files overwritten, truncated or deleted |
| 200,000 commands/s with TLS | 0231bc196 | 27 | 37 million commands, each also found in the feed |

The phases of 8d0dfb5a3, with one at 120,000 commands/s, linearized 230,966 commands and 168,339 reads, matched 218,042 receipts with events, and compared 166 exports and 9 restores.
At 200,000 commands/s and 264 MB of state, a follower that had been down for 20 s served after 5.5 s and was complete after 10.7 s, while the cluster delivered 99%.

## Observations

- **A slow stretch after a change of leader.** Twice at 200,000 commands/s, with a new leader and two or three replicas rejoining, the rate stayed near 157,000 for 6 and 12 s.
  That fits the 82% of `CatchUpThrottle`, since a new leader has not measured the normal rate, but the cause was not isolated. Four further crashes of the leader alone, each for a second,
  left 88%, 102%, 101% and 84% during rejoins of 11.4, 4.9, 3.2 and 12.9 s. The worst second had 55%.
- `token revoke` fails while a change has learners that are down, as it should, but then wrongly blames `cluster.properties` for each old voter.
- A reader ignores `--peer-proxy`. The check cuts its links to voters through `--replicas` instead.

## Wrong alarms

| Alarm | Cause |
|---|---|
| An export lacked bookings that the fold had | Their departure's retire time had passed, and its events followed. The manual now says so. |
| A restore had a later version than the fold | It applies later erasures, as commands. |
| A seat was sold twice among `BOOKING_RESEATED` events | A swap is atomic, so one booking can take a seat that a later event of that command frees. |
| A planted rollback lost nothing | The sync record exposed it. The plant now also clears the runtime directory. |

## Not checked

Imports, sites, slow paths, upgrades, retailers, wrong clocks, `force-vote`, cut links between readers, and a rejoin with 2 GB of state, which
[the benchmarks](../docs/benchmarks.md) time.
