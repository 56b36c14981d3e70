# Decisions that shape every module

These were made before any measurement, from [the research](research.md).

## The segment is a departure, and its parts are the unit of conflict

One segment per coach would let two commands on one train overlap, but it makes about 600,000 segments of 3 KB, and two
commands on different coaches could not see that they use the same booking id. So the departure is the unit of
checkpoint, digest and transfer, and it has up to 64 parts that a key declares with a bit mask. Bookings are spread over
four parts by the hash of their id, which makes an id unique within a departure without a lock on the whole of it. The
cost: two commands on different coaches still conflict when they share a booking part or a result part, which happens
with probability 7/16.

A request for an absent departure creates a segment that holds only its stored result, and sweeps remove it. The
alternative, a fixed set of fallback segments, would make every command declare one more key.

## Raft never reads the disk

In textbook Raft the leader reads old entries and sends snapshots, which puts a rejoin's whole cost on the replica that
can least afford it. Here Raft holds only an in-memory tail. A follower behind that tail pulls committed entries or a
snapshot from all its peers, and hands them to Raft. That removes InstallSnapshot and asynchronous reads from the
consensus core, and catching up needs neither a leader nor a new commit.

A separate subscription to the live log was considered and left out. Entries must reach the scheduler in log order to
know their conflicts, so buffering live entries during a replay would start none of them earlier.

## One payload is one log entry

The replica that receives requests merges them into a payload, and the leader appends that array as it is. The leader
does no work per command, and the receiving replica recognises its own entries and keeps results only for those.

## Heap arrays for messages, native memory for state

Immutable `byte[]` payloads cost a copy at each socket and some young collections, but need no reference counts across
Raft, the log writer, the workers and the simulator. State is off-heap so that the collector never sees it.

## Executors instead of threads

Every component takes executors, a file system and ticks. The simulator supplies single-threaded, seeded versions and so
runs the whole production replica, not a model of it.
