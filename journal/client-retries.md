# Client batching and retries

## Problem

The load generator needs 3 million commands a second from a few threads, a failover may leave a gap of 200 ms, and every
failure must say truthfully whether the command may have been applied.

## Decisions

- **The frame is the unit of retry.** Callers encode into a shared buffer under a lock; the I/O thread takes whatever has
  accumulated (later paced by a timer: see `request-path.md`). Timers, attempts and history are per frame, and a client has one timer.
- **No cap on frames in flight to force larger batches.** Considered, not built: group commit releases responses in
  bursts, so the free slots would go to the next few single commands and the rest would wait a whole round trip.
- **"Unknown" is a counter.** A send adds one and a definite refusal subtracts one. A flag would stay set when a
  timed-out attempt is later refused.
- **Backoff belongs to the replica, not to the request.** One rule covers every refusal and silence, and needs no queue
  of delayed requests.
- **The ping is a long poll.** 2,000 clients polling every 20 ms would send 100,000 pings a second to a replica that is
  busy recovering. The listener instead holds the pong and checks its own state every 2 ms.
- **One invalid request refuses its frame by index, and the client resends the rest.** Submitting the rest on the server
  would save a round trip on a rare path, but a frame would have two responses.

## Measured

One JVM with five listeners whose handler echoes at once; 100-byte commands; loopback; a 32-core VM with other jobs
running (load average 12 to 18). Three consecutive half-second samples, so these show the order of magnitude only.

| Setup | Million commands/s | Per frame |
|---|---|---|
| 1 client, 1 submitting thread | 2.9, 3.4, 4.4 | 656 to 811 |
| 4 clients | 12.1, 14.3, 13.0 | 283 to 544 |
| 4 clients, TLS | 10.8, 9.1, 13.3 | 564 to 755 |
| 4 clients, one command per frame | 2.1, 2.4, 2.0 | 1 |
| 1,900 clients on 4 threads, 9,500 TLS connections, one request in flight each | 0.09, 0.08, 0.08 | 1 |

In the last row every command costs a write and a read on each side, and a client thread manages about 20,000 a second.
A profile showed no Java method above 4% of the Java samples. At that rate 200,000 commands a second over 10,000
connections needs about ten client threads; that was not run.

## What failed

- A client without TLS only timed out against a TLS port, because TLS closes without a word. The listener now looks at
  the first byte and answers in plain text.
- The randomized router test checks that all four outcomes occur. It passed once and then failed: "timed out and not
  applied" was very rare, and the backoff jitter was unseeded. The router now takes its random source, and a quarter of
  the runs only refuse.
