/**
 * Makes a retried command take effect once, for any state machine.
 *
 * <ul>
 *   <li>Layout: In the shared segment, 36 bytes plus the result, in records of up to 32 KB. Results with a similar
 *       lifetime form a queue of 1 KiB chunks.
 *   <li>Expiry: Any command on the partition frees up to 8 expired chunks, and a sweep frees all. A chunk waits for
 *       those before it, for at most an eighth of its lifetime and two seconds.
 *   <li>Index: Keyed with random bits of each process, so a client cannot choose colliding ids. An expired entry
 *       counts as empty. It grows a few buckets at a time.
 *   <li>Limit: 480 MiB per partition, and 32 MiB more for commands that need the admin role.
 * </ul>
 */
package io.cinnabar.engine.deduplication;
