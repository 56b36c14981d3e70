/**
 * Writes snapshots to the checkpoint store, loads images from it on demand, and verifies it in the background.
 *
 * <h2>Writing</h2>
 *
 * <p>A checkpoint writes the changed lines of most images. It writes the images with the oldest chains whole, as many
 * bytes of them as of changed lines, and checks these against their hashes. Files therefore become unused in the order
 * in which they were written. Details go to their files whenever 16 MiB have accumulated, and at each checkpoint.
 * Those that are certain to be garbage by then are never written.
 *
 * <p>A sync of the log waits behind the bulk writes in flight. So images, new details and garbage collection each have
 * at most one direct write of 256 KiB in flight, and images are limited to 128 MiB/s. Replica N starts a checkpoint (N
 * - 1) x 300 ms late.
 *
 * <ul>
 *   <li>A write is slower than that rate: The checkpoint pauses for eight times the excess, so a saturated disk gets
 *       fewer checkpoints.
 *   <li>Over 250,000 commands/s have arrived since the stored checkpoint: The rate falls with their square, to 32
 *       MiB/s, so fewer checkpoints are written.
 *   <li>The next checkpoint is due before one has ended: The replica leaves the next one out.
 *   <li>A checkpoint is on course to take over 30 s, or up to 60 s at such a lower rate: It ignores the rate, the delay and the pauses.
 *   <li>A rejoin waits for the checkpoint: It is not paced, writes only changed lines, and leaves the garbage to the
 *       next one.
 *   <li>A peer recovers: The leader starts no checkpoint, unless a minute or half the log retention has passed since
 *       the last.
 *   <li>The replica serves a transfer: A checkpoint pauses during its first 15 s, or until another is requested.
 *   <li>Undo logs take half of their room, which is what the state leaves of {@code state-memory-bytes}, but at least
 *       a quarter of the state: The replica skips digests until the checkpoint ends. Above that room, the checkpoint
 *       is not paced.
 *   <li>Undo logs exceed their room by the size of the images: The running digests are abandoned, and then the
 *       checkpoint if that does not suffice.
 *   <li>Garbage has taken headroom: Checkpoints scan on three threads, and neither pause nor wait for a recovering peer, and a collection that is
 *       behind runs two steps at once. On a short disk it runs three, and is not paced.
 * </ul>
 *
 * <p>A process has at most three large writes in flight. While 4 GiB are free, the space of old files is freed at
 * about 200 MB/s for each file that waits, and not while a peer recovers, because freeing it at once stalls a disk that discards blocks.
 *
 * <h2>Details in log files</h2>
 *
 * <p>The log has every new detail already, and many are garbage within seconds. So a replica adopts the log file: it
 * adds a hard link, and writes a run of locators instead of the details. It finds them by comparing bytes with the
 * entry, and copies any that it does not find.
 *
 * <ul>
 *   <li>When: Commands average 200 bytes or more, a buffer has 1 MiB of their details, the disk allows the full log
 *       retention or a transfer keeps all log anyway, and the cluster is at version 7.
 *   <li>Until when: Once a quarter of the log's retention is newer, a collection copies the live details, and the log
 *       later recycles the file. A file that is over two thirds live stays, as an ordinary file of details.
 *   <li>What protects it: The log never overwrites a file that has another name, or that a backup has open.
 *   <li>Erased details: A purge expires both names, and no expired file is adopted.
 * </ul>
 *
 * <h2>Garbage collection</h2>
 *
 * <p>Garbage is the stored details that the state no longer refers to. Commands report what they release, which gives
 * each run an estimate of its garbage. A checkpoint recounts it from the images after a start or a transfer, and
 * whenever twice the state has been stored since.
 *
 * <p>At peak, garbage may grow to the size of the state, since the sparser a file is, the less must be copied to free
 * it. At a lower load the limit is the details of about the last seven minutes, and at least an eighth of the state.
 * Above the limit:
 *
 * <ol>
 *   <li>The next checkpoint lists the ids that its images refer to in the sparsest files, preferring old ones, whose
 *       details die more slowly. On a small disk it also makes space for the details of two more intervals.
 *   <li>Once it is stored, and no older snapshot or read is open, those details are copied to new files. The next
 *       collection may be planned meanwhile. The copying frees 1.5 bytes for each byte of new details, so it keeps up
 *       at any load.
 *   <li>As soon as a file is empty, the manifest is stored again without it.
 * </ol>
 *
 * <p>The daily purge marks all files as expired. Each checkpoint then rewrites an eighth of the images, and starts a
 * collection of an eighth of the state, until no expired file remains. The files are marked only once they have every
 * entry up to the purge's log time. A replica that receives older entries, as on a new disk, counts its interval from
 * the oldest.
 *
 * <h2>Loading</h2>
 *
 * <p>Opening reads only the manifest. Eight tasks then load one image each at a time and verify its hash: first those
 * that a read waits for, then those that a command waits for, then the rest. No details are loaded. The first read
 * from a run loads its index, and each read takes 8 KiB from the page cache, on a background thread.
 *
 * <h2>Full disks and failures</h2>
 *
 * <p>A replica measures its free space four times a second, and counts a free inode as 32 MiB. When a checkpoint or a
 * start does not fit, it first compacts the stored checkpoint. When a transfer does not fit, a replica with a gap gives
 * up its old checkpoint. Saved progress, and a checkpoint that is still being loaded, keep their files.
 *
 * <ul>
 *   <li>A write or sync of a data file fails, or would leave the log under 128 MiB of free space: The checkpoint is
 *       abandoned and its lines are deleted. The previous one remains, and new details stay in memory.
 *   <li>The rename or a directory sync fails: The process stops. Either checkpoint is complete at the next start.
 *   <li>A data file exists but cannot be opened: The process stops. This is not damage.
 *   <li>No run covers an id that an image refers to: The replica is stale, as with damaged lines. Its files and log
 *       stay until it has fetched a state.
 *   <li>A file of details is damaged: Its intact records are copied, and the others are fetched by id.
 * </ul>
 *
 * <p>A read is repeated at once. A second failure marks the file until a later read of the same bytes succeeds.
 *
 * <p>Requests for unreadable details fail, and clients turn to another replica; after 10 s the file is repaired like a
 * damaged one. Lines or log that a start needs are transferred, or read again after 1.5 s if no peer supplies them. A
 * checkpoint replaces those that a scrub cannot read.
 */
package io.cinnabar.engine.checkpoint;
