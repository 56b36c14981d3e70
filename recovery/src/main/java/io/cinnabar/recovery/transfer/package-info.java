/**
 * Replaces the state by a snapshot that the peers hold.
 *
 * <p>The sources keep collecting garbage. For an id that it has dropped, a source answers "released by index N". The
 * replica omits such details, and a read that needed them runs again at N. It also omits those that its own execution
 * releases, once they outweigh the images. After an omission, the transfer stores the replica's own state at N or
 * later, having checked that it refers to no omitted id.
 *
 * <p>Progress is saved every 2 s, with the details sold since the snapshot. The next transfer starts from it if a
 * source has executed the same term that far: after a forced vote, the same ids can name other details. A source
 * checks each request for details likewise.
 *
 * <h2>Steps</h2>
 *
 * <ol>
 *   <li>The replica proposes a {@code SNAPSHOT} entry. Every peer holds its images at that index under a lease, and
 *       reports the length and hash of each image. If no entry commits within 1.5 s, one peer alone holds its current
 *       state: of those that are ahead, the one with the fewest failed requests, and then the most advanced.
 *   <li>The replica starts an engine at that index. A new command runs as soon as its own partitions are there.
 *   <li>For each partition, it loads the image of its own checkpoint, fetches the lines that changed since, and
 *       verifies the hash. Partitions that requests wait for come first. Without a usable checkpoint, every line counts
 *       as changed. An image whose chain is over twice its length is stored whole.
 *   <li>Once all images have the hashes that most peers report, the replica serves. One peer's report suffices only if
 *       no second arrives. If the reports are tied, the replica replays.
 *   <li>The leases end. The images name the details that are still in use, and the replica fetches those that it lacks
 *       by id, from any peer. What one peer cannot read is requested from the others. A read that needs one sooner has
 *       it fetched at once. It holds up only the reads of its own frame, or over HTTP the reads of details that arrived
 *       together with it. Beyond 16 MiB of such reads, further ones queue.
 *   <li>The received lines and details were written beside the old checkpoint as they arrived. One rename now makes
 *       them part of it, and the replica is complete.
 * </ol>
 */
package io.cinnabar.recovery.transfer;
