# The archive

A backup loses the sales after it. The archive is the committed log and periodic bases, copied by a separate process.

| Decision | Alternative | Why |
|---|---|---|
| The archiver is a client. | Each replica writes to the archive. | A slow or full archive cannot hold up a replica, and replicas need no mount. The price is a gap if it stops for longer than their log lasts; it then takes a base. |
| The binary protocol. | HTTP. | The client already has failover, and entries need no second encoding. |
| A replica streams a base from a snapshot. | The archiver replays the log. | That would need a replica's memory and cores. |
| A restore learns erasures from the whole archive, and follows each booking to its erasure. | Rewrite the archive at each erasure. | Files stay immutable. But the details remain in them until the retention ends, and a gap after `--until` could hide an erasure, so it is refused. |
| A restore has a new cluster id. | A separate history id. | The id already keeps former replicas and Java clients away. HTTP clients do not check it, hence `--old-disks-erased`. |

Segments have checksums, [a label](bugs/foreign-archive-files.md) and an overlap of one entry, which detects damage, foreign or renamed files and a change
of history, but not tampering. `archive.prom` marks the end of the log, so a restore [requires it](bugs/archive-without-end-marker.md).

`--old-disks-erased` was at first taken on trust, and our own test passed it with all disks intact. The restore now refuses while any
former replica answers or has data in the former directory. It cannot see a disk that is offline.

Each entry has its format version, so a log replays across `upgrade finalize` (`ArchiveUpgradeIT`). The earlier release refuses
such an archive, and its archiver copies the log but takes no further base.

With three replicas at 195,000 commands/s on an overloaded shared machine, the archive was 150 to 213 ms behind in five
samples. `verify faults` runs an archiver throughout, restores from it, and compares the digest with the cluster's.

Two runs of `verify faults --replicas 3 --seconds 180 --rate 1000` passed with the archive and the folding consumer: seed 3601, and
seed 3602 with `--disk-size 1200MB`. The manual's procedures ran on three replicas with TLS and the VIA Rail timetable. A day's rows summed to
the manifests' 13 sold seats. The undoing of a `retire` ended at the manifest, so the reload and the resale were added and run.

## Verification

The restorable time first came from memory, and [stayed current](bugs/operator-archive-reports-unrestorable-time.md) after files were lost.

| Option | Result |
|---|---|
| Reread everything before each report | A pass over a large base would stop the reported time, and fire the alert. |
| Compare modification times | `touch` and a copy change them, and silent damage does not. |
| Read back appends, compare sizes before each report, and reread on another thread | Chosen. A missing file shows at the next report, and a flipped bit at the next pass. The pause is 50 times a pass. |

A base is reread through the page cache, and segments with direct I/O. Older files are not reread, since nothing could repair them; only a
base that is about to become the oldest is, before its predecessor is deleted.

## Left out

| Not built | Why |
|---|---|
| Tombstones in place of `--old-disks-erased` | A disk that is out of reach can take none. They [exist beside it](bugs/returning-cluster-sells-again.md). |
| A lease on the replicas' log | It needs a bound in bytes, or a stopped archiver would fill their disks, and `log-retention-bytes` is that bound already. |
| A base at the finalization of an upgrade | It would let a release drop old rules, but they are kept for old data directories anyway. |
