/**
 * Admits, batches and answers commands and reads.
 *
 * <p>Each stage sends at once when it has nothing outstanding. Otherwise it collects requests for a quarter of the
 * commit latency, 2 ms at most, so batches grow with the load.
 *
 * <p>A replica holds at most 3 MiB of unanswered commands, or up to 12 MiB if they carry large details, and as much of
 * reads. It refuses a connection that already holds as much as is free, which gives greedy clients equal shares and
 * leaves room for the others. For a connection that holds nothing, the limit grows with the time since its first
 * refusal, by half after 5 s. The HTTP requests of one network thread count as one connection. While the replica's
 * execution is more than 500 ms behind the log, it refuses all new requests and clients use another replica.
 */
package io.cinnabar.replica.request;
