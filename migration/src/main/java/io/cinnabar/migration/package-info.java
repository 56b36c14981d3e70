/**
 * Converts the checkpoints, logs and backups of releases 0.1.0 to 0.1.2. No other package knows their formats.
 *
 * <h2>Formats</h2>
 *
 * <p>Everything is little-endian. {@code a:b} is a 64-bit word with {@code a} in its high half. Hashes are komihash
 * 5.0.
 *
 * <ul>
 *   <li>{@code checkpoint.manifest}: Words: {@code "CNNBMNFT"}; {@code ~1:1}; index, term, log time, position, digest;
 *       the row counts of files, segments, details and extents; the five tables below; zeros up to a multiple of 4,096
 *       bytes, whose last word is a CRC-32C
 *   <li>Files: id; length; live bytes
 *   <li>Segments, by signed key: key; head hash; mask of the parts with details; first details row
 *   <li>Heads, by segment: An extent: {@code file id << 30 | offset}; {@code length:CRC-32C}
 *   <li>Details, by segment and part: generation; hash; {@code length:first extent row}
 *   <li>Extents, by details and offset: As for heads
 *   <li>{@code checkpoint-ID.data}: A 16-byte header, then extents without framing
 *   <li>Backup, versions 1 and 2: Today's header without flags, then for each segment {@code i64 key, i32 length}, its
 *       head and its details
 *   <li>Head: {@code u8} format version; {@code i64} masks of the parts and of those with details; for each details
 *       {@code i64 generation, i32 length, i64 hash}; for each part an {@code i32} length; the parts
 *   <li>Parts: 0: the departure's header and definition. 1-4: tables of results. 5-8: tables of bookings. From 9: the
 *       seats of each coach.
 *   <li>Table, version 1: {@code i32} slot count, 24 bytes of counters, {@code i32} slots, records
 *   <li>Table, version 2: A negative {@code i32}, 24 bytes of counters, {@code i32} start and end of a gap or zeros,
 *       records around the gap
 *   <li>Record: {@code u16} length with bit 15 for removed, a 128-bit id, a payload that {@code SegmentImporter}
 *       describes
 *   <li>Details: Records of an {@code i32} length and bytes. Each departure of a booking had a copy.
 * </ul>
 */
package io.cinnabar.migration;
