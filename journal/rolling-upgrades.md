# Rolling upgrades

Every format change needed all replicas stopped: hellos demanded an equal version, entries were stamped with the binary's version, and a start
raised the directory's.

## Where the cluster version lives

| Option | Problem |
|---|---|
| A `CLUSTER_VERSION` entry; the leader refuses old stamps after it | The leader must know the version at the end of its log, although it may have skipped the entry and have no state. So skip points, `metadata`, transfers and truncation must all carry it. A replica that goes back after reporting support needs a further rule, and so does a concurrent change of membership. |
| That entry, and execution by the state's version instead of the stamp | Nothing is sent twice, but an entry no longer names its rules, and every reader of a log or archive needs the state's version. |
| The leader rewrites old stamps | Followers already hold shared payloads by origin and sequence, so their bytes would differ. |
| **A durable minimum on each replica, which spreads with hellos** | Chosen. One synced write on a network thread, once for each upgrade. |

The version is that of the `identity` file. A hello has it and the release's last version, and is repeated ahead of the next message when it
rises. The receiver stores a higher version before it handles that message, or closes the connection if its release lacks it.

So a replica's version is at least that of anything it holds. A leader appends only entries of its own version, so versions never fall along a
log. An old release can neither open a raised directory nor hear from a raised peer, so it acknowledges no new entry. `finalize` raises any one
replica, and needs no log entry, no leader and no recovery after a crash. Its check that all replicas run the new release protects only availability: a race with a
downgrade is a partition until that replica is upgraded again.

Consensus is unchanged, and there is no `ClusterState`: a membership must be tied to an index, and this version need not be. `LogHistory` may go on
assuming that a `MEMBERSHIP` entry begins a term.

## Limits

- Reads follow a replica's version, which rises some milliseconds before the first command of that version commits.
- A replica whose disk has no space for the `identity` file refuses raised peers until it has.
- A directory whose `identity` was lost or restored in place starts too low, and rises with its checkpoint, its entries or its first peer. Until then it can
  pass a new entry to an old release, which stops instead of executing it.

## Tests, and what they found

`RollingUpgradeIT` compiles a second release from four source files. It takes 65 to 100 s on 8 busy cores. It found that the connection refused
the version as an invalid replica id; the simulator calls the replica directly and could not.

`verify simulate --upgrade` mixes versions 6 and 7, finalizes without any check, and goes back afterwards. 1,500 seeds pass. The first long run filled
the heap, because two simulated replicas answered each other's refused hellos without end. Seed 2744 restored an old `identity` in place beside a new log, and
showed that the version was then stored on the core thread. Of 100 seeds, 2 fail if the leader keeps old stamps, and 74 if a hello does not raise the version.

## The real 0.2.0

Release 0.2.0 (bd396e42) ran three replicas with TLS, an import, 78 keyed HTTP requests and two from its command line, half of them after its backup. After the documented steps,
60 reads and every retry had the fields of their first answers, and its holds could be purchased. So did a restart with one erased disk, a restore of the backup, and an upgrade after
`kill -9` with one replica behind. Its `booking.sh`, `BookingFlow` and 23 subcommands work against 0.3.0.

After all voters were replaced, its client still sold, but `status` reported stopped sales: it takes a replica's id from its position in the list of members. A list with an entry for each removed id
would serve only that client, so upgrading the command line is a step before the first change.

## Fixtures of format 7

One replica stores no change of membership and no readers, so `StoredClusterTests` records a whole cluster, with the command line's answers. The first version passed with the clock 2,500 days ahead and failed with it 400 days behind:
the voters keep the reader's registration with the later start time, and so its recorded port. The test now asks the reader directly.
