# Lists at one log position

A list of over 4,096 departures joined reads from several positions, and so could show a state that never existed.

| Option | Verdict |
|---|---|
| Raise the limit of the reread | Any limit leaves longer lists, and a departure that is loaded during the search is missing. |
| One operation for each partition, run by the workers in log order | Not built. It copies nothing, but sales wait behind it, and the whole result must fit in the heap. An export of bookings could not use it. |
| Scan a snapshot, and keep all rows for 30 s | The rows of a large timetable, or of an export, do not fit in the heap. |
| **Scan a snapshot, up to 8 MiB ahead of the readers** | Chosen. A short list releases its snapshot at once, and a long one follows its reader. |

A read never waits for its page, but gets `PENDING`. Waiting would hold up the other reads of its frame, and the client would take
the replica for stalled. The client chooses the scan's id, so the engine needs no randomness, and timeouts are in log time.

Only one replica has the snapshot. The Java client pins that replica, and starts again on another. Over HTTP a load balancer chooses,
so `limit=all` streams one response, and `cursor` keeps its stateless pages. The body is one JSON object instead of JSON lines: nginx
uses HTTP/1.0 by default, where only the syntax shows a truncation.

Three replicas on 8 shared cores, with 288,000 departures in 721 MB, while a client changed delays in a known order:

| List | Three runs, in seconds |
|---|---|
| `limit=all` | 1.38, 1.22, 1.08 |
| `cinnabar departures --json`, without an AOT cache | 4.63, 4.67, 5.94 |
| The same with `--train` | 1.73, 1.60, 1.62 |

Every whole list matched one position, as did one during which the leader was killed.

**Cost:** A scan copies and hashes every image, so its time grows with the state and not with the list. The former lister was not timed.

**For an export:** a read for which `isSnapshotScan` holds, `SnapshotCursor` and `StreamedList` are all that it needs, except that a scan
cannot read details yet, and that one segment's result is never split between pages.
