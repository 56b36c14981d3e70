/**
 * An HTTP/1.1 server for JSON endpoints: connections, limits, routing, access control and problem details.
 *
 * <p>Reads of departures and bookings have their own threads, and those whose last response exceeded 64 KiB have yet
 * others. So a burst of large reads delays neither small reads nor commands, except for the first read of each
 * resource. Probes, metrics, {@code /v1/status} and {@code /v1/cluster} are rendered on another thread, and concurrent
 * requests share one rendering, which starts after they have arrived. Equal concurrent admin actions are started once.
 *
 * <h2>Budgets</h2>
 *
 * <ul>
 *   <li>All bodies over 4 KiB: Limit: 32 MiB, or a sixteenth of the maximum heap if that is less. Beyond it: 503.
 *   <li>All unsent responses over 4 KiB: Limit: As much again; twice that for those of commands. Beyond it: 503; for a
 *       command, {@code outcome-unknown}.
 *   <li>Parsed bodies, searches, pages and receipts of requests in progress, if over 4 KiB: Limit: A sixteenth of the
 *       maximum heap; an eighth for commands. Beyond it: 503.
 *   <li>Cached definitions; those that requests in progress use: Limit: A sixteenth of the maximum heap each, for
 *       reads and again for commands. Beyond it: Evicted; 503.
 *   <li>Reads of uncached definitions: Limit: 32 at a time on each thread, and 16,384 waiting. Beyond it: Requests
 *       that need the fewest start first; 503 if the queue is full, or after 5 s.
 *   <li>Started reads: Limit: 256 on each of 2 to 9 threads, and one more for each operation that has none. Beyond it:
 *       They wait, and the operation with the fewest started reads is next; 503 if their turn comes after 10 s.
 * </ul>
 */
package io.cinnabar.api.http;
