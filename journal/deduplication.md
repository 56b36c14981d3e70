# Storing results for retries

## Problem

Each result is kept until its deadline. One segment may get 250,000 commands a second with 10 s deadlines, mixed with
10-minute deadlines from HTTP, while most segments hold a handful of results. All of it is part of the state that a
rejoin moves.

## Options

These were compared on paper; only the last was built.

| Option | Assessment |
|---|---|
| A ring in order of arrival | One 10-minute result pins everything behind it. |
| A table per deadline class | A retry may come with another deadline, so a lookup probes all of them. |
| Fixed-size slots reused in place | One cache miss, but results range from 2 bytes to over 1 KB and need an overflow area. |
| A 4-byte index over an append-only area, rebuilt when the index is 80% full | Chosen. A new request touches the header, one index line and the tail. Bookings use the same `RecordTable`. |

A record is 28 bytes plus its result, which averages 6. The full 128-bit id is kept: a 64-bit hash would collide about
once in some years on a hot segment. A rebuild is linear in its part, so on a very hot segment it is a pause; the
remedy, if it shows in latency, is an incremental rebuild. It did show; see [tables.md](tables.md).

## Details that matter

- **A retry extends the stored deadline.** Attempt 1 has deadline 10, and attempt 2 has deadline 20 and is recognised. A
  second copy of attempt 2 may reach the log at 15, and would run again if the result had been dropped at 10.
- **A sweep rebuilds at the mean deadline, not the earliest.** With the earliest, a trickle of 10 s results would make
  every sweep rewrite a large table of 10-minute ones. A full table tries at most once a second.
- **Refusals are not stored.** A second copy of a command refused as too far ahead, reused or full could still execute,
  so the sender may report "not applied" only if the log has a single copy.

## Results in images

With one image per partition, the tables were replaced. Their garbage was only reclaimed by insertions and a bounded
sweep, so 4 million expired results held their memory for 18 minutes. These options were compared on paper.

| Option | Assessment |
|---|---|
| Chunks grouped by the second of expiry | Slow traffic leaves a partial chunk for each second, and coarser groups keep memory long after it expired. |
| Queues of chunks by lifetime, eight for each doubling | Chosen. One partial chunk per queue, and a client with a constant timeout has its chunks freed in order. |
| A retry with a later deadline appends a copy | Retries could grow a full store without bound. Instead the record is changed in place, and moves when its chunk is freed. |
| Index entries with a short tag | Growing would read every record. With 32 bits of the hash, it moves sequentially, a few buckets per insertion. |
