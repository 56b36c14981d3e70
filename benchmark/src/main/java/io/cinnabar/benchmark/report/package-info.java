/**
 * The fields that a benchmark prints, and the merging of results from several machines.
 *
 * <h2>Fields</h2>
 *
 * <ul>
 *   <li>{@code longest_session_gap_ms} is the longest gap that one client saw.
 *   <li>{@code extra_memory_share} is the largest growth of a replica's resident set, over the state's size.
 *   <li>{@code changed_bytes}, the missing bytes, comes from the generator's record and does not depend on the system's
 *       format: 32 bytes for each line and one copy of the details of every live booking that was created or changed
 *       during the outage, a bit for each seat and leg of every departure that changed, and 40 bytes for each result of
 *       its last 10 s.
 *   <li>{@code peak_disk_bytes} and {@code written_bytes_per_command} are those of the largest local replica after the
 *       warm-up. Disks are sampled every 100 ms, and writes are the kernel's count for the processes that were not
 *       restarted.
 *   <li>{@code missed_log_bytes} is the encoded size of the commands of the outage, from a sample of one in 61.
 *   <li>{@code bytes_received} is the replica's own count of what its recovery fetched, and {@code largest_peer_share}
 *       is the part of it that one peer sent.
 * </ul>
 */
package io.cinnabar.benchmark.report;
