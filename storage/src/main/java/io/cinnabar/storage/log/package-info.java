/**
 * The durable, checksummed log of a replica. {@link io.cinnabar.storage.log.Log} is the entry point.
 *
 * <h2>Format</h2>
 *
 * <p>Integers are little-endian. A log file consists of 512-byte sectors:
 *
 * <ul>
 *   <li>0: 496 bytes of payload
 *   <li>496: {@code i32} file number; 0 in an empty sector, and an older number in the unused part of a recycled file
 *   <li>500: {@code u16} sectors since the start of the batch
 *   <li>502: {@code u16} sectors since the start of the write
 *   <li>504: {@code i32} first index of the batch, minus that of the file
 *   <li>508: {@code i32} CRC32C of bytes 0-507, xor the sector number
 * </ul>
 *
 * <p>Sectors 0-7 each hold the header; a spare file has none:
 *
 * <ul>
 *   <li>{@code i32} version: 2 with a gap marker, otherwise 1.
 *   <li>{@code i64} first index: Entries of older files from this index on are removed. A truncation therefore begins
 *       a new file.
 *   <li>{@code i64} commit index: Known when the file was begun.
 *   <li>{@code i64} reset term: The term of the entry before the first index, if this file replaces all older files;
 *       otherwise -1.
 *   <li>{@code i32} previous end: The sector at which the preceding file's data ends.
 *   <li>{@code i32} sector count: The synced size of this file.
 *   <li>{@code i64} index, term and log time: Version 2 only: the gap marker, which names the last skipped entry. Each
 *       new file inherits it, and it is erased from the last file when the gap closes.
 * </ul>
 *
 * <p>Batches follow, each from a sector boundary: {@code i32 length, i32 entry count, i64 commit index}, then the
 * entries. An entry is {@code i64 index, i64 term, i64 log time, u8 type, i32 length, payload}. One write holds at
 * most 4 MiB of batches and is followed by one sync.
 *
 * <p>The payload of an entry of commands is a {@code CommandBatch}, whose envelopes' headers are packed if that makes
 * it shorter. {@code PayloadCodec} describes the packed form, which release 0.1 did not write.
 *
 * <h2>File sizes</h2>
 *
 * <ul>
 *   <li>One log file: As large as the whole log, between 4 MiB and 1/64 of the retention (at most 64 MiB). While no
 *       spare is ready, the last file grows up to four times that limit.
 *   <li>Spare files: Three, in addition to the retention: the next, a reserve for a full disk, and one whose space a
 *       vote can take. A new one is filled 1.25 times as fast as the log grows, or at full speed when the log waits
 *       for it. Writes above 48 KiB advance it at a quarter of that, since extending the last file costs them less
 *       than writing everything twice.
 * </ul>
 */
package io.cinnabar.storage.log;
