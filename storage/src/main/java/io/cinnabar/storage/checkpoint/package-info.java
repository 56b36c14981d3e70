/**
 * The stored checkpoint: immutable data files and one manifest.
 *
 * <p>A data file is only appended to, and is closed at 64 MiB. A commit syncs the data files, writes and syncs
 * {@code checkpoint.index.tmp}, syncs the directory, renames, and syncs the directory again. Only then are
 * unreferenced files deleted. A start deletes the data files that no manifest lists.
 *
 * <h2>Format</h2>
 *
 * <p>Everything is little-endian. A replica refuses to start on a later version, and changes nothing. A manifest has
 * version 4 if a run points into a log file, and otherwise 3. Version 2 differs from 3 only in its number. Version 1
 * has other file names, and is converted by {@code cinnabar migrate}.
 *
 * <p>A data file is a sequence of extents, each a chunk or a run, padded with zeros to a multiple of 4,096 bytes.
 *
 * <ul>
 *   <li>Manifest: {@code "CNNBMNFT"}, i32 version, i32 its complement; i64 index, term, log time, position; i32 state
 *       format version; i64 digest; i64 the id up to which the details are complete; 256 images; i32 count and the
 *       runs, by id; zeros up to the last 4 bytes of a block; CRC-32C of all preceding bytes
 *   <li>Image in a manifest: i64 log index, i32 length, i64 hash, i32 chunk count, and for each chunk its i64 log
 *       index and an extent reference
 *   <li>Run in a manifest: An extent reference; i64 first id, last id; i32 bytes of records, record count, estimated
 *       garbage bytes. Version 4 adds i32 bytes of located details, or 0, and i32 their end in the log file.
 *   <li>Extent reference: i64 file id, i32 offset, length, CRC-32C
 *   <li>Chunk: Repeated: varint count of lines to skip, varint count of lines, their bytes
 *   <li>Run: Records by ascending id; an index with the i64 id and i32 offset of a record in about every 8 KiB; the
 *       index's CRC-32C
 *   <li>Record: i64 id, i32 length, i32 CRC-32C of the details XOR a hash of the id, the details
 *   <li>Locator, in place of a record's details: i32 offset among the payload bytes of the log file's sectors, i32
 *       length, i32 CRC-32C. After the offset -1, the details follow.
 * </ul>
 *
 * <h2>Terms and markers</h2>
 *
 * <p>An image is stored as a chain: the whole image, then the lines that changed before each later checkpoint. A chunk
 * is up to 1 MiB of either. Details are stored in runs of about 4 MiB that are sorted by id.
 *
 * <ul>
 *   <li>{@code checkpoint.verify}: Empty. Details were not found, the directory is a copy, or a vote was forced, so the
 *       next start verifies every byte and drops {@code checkpoint.partial}.
 *   <li>{@code checkpoint-ID.details.damaged}: Empty. A read found damage, so the next start verifies that file.
 * </ul>
 */
package io.cinnabar.storage.checkpoint;
