package io.cinnabar.engine;

import io.cinnabar.protocol.ByteWriter;

/**
 * One segment, restricted to the parts that a request declared; any other access throws {@link IllegalStateException}.
 *
 * <p>A part is a resizable range of mutable bytes. It may also have details: append-only records that a snapshot shares
 * instead of copying, and that commands need not have in memory. A segment with only empty parts does not exist.
 */
public interface SegmentAccess {
    /** The parts that may have an index: 1 to 8, and 41 to 48. */
    long INDEXED_PART_MASK = 0xFFL << 1 | 0xFFL << 41;

    long getKey();

    /** Returns the {@link FormatVersion} that the request's entry writes. */
    int getFormatVersion();

    int getPartLength(int part);

    /** Points {@code view} at the part, until it is resized. The caller must not write through it. */
    void wrapForRead(int part, PartBuffer view);

    /** Points {@code view} at the part, until it is resized. */
    void wrapForWrite(int part, PartBuffer view);

    /** Sets the part's length in amortized constant time per byte, zeroes added bytes, and wraps it for writing. */
    void resizePart(int part, int length, PartBuffer view);

    /**
     * Points {@code view} at the part's index: bytes that the state machine derives from the part, and that reads may
     * write too. They are not state, so an installed part has none, and no reply or stored byte may depend on them.
     */
    void wrapIndex(int part, PartBuffer view);

    /** Sets the length of a non-empty part's index, zeroes added bytes, and wraps it. A length of 0 frees it. */
    void resizeIndex(int part, int length, PartBuffer view);

    /** Returns the bytes in the part's details, including records that the state machine no longer refers to. */
    int getDetailsLength(int part);

    /** Appends a record to the part's details and returns its offset. It occupies {@code length + 4} bytes. */
    int appendDetails(int part, byte[] source, int sourceOffset, int length);

    /**
     * Is {@link #appendDetails} for a record of {@code length} bytes in the same part of {@code source}, another segment
     * of this request. The record need not have arrived.
     */
    int copyDetails(int part, SegmentAccess source, int sourceDetailsOffset, int length);

    /**
     * Appends the record at {@code detailsOffset}, as a 32-bit length and its bytes, to {@code target}. During a
     * heads-first transfer the record may not have arrived. A read is then repeated, but a command fails.
     */
    void readDetails(int part, int detailsOffset, ByteWriter target);

    /**
     * Replaces the part's details by the records at the first {@code count} of {@code detailsOffsets}, in that order,
     * and overwrites each offset with the new one. A count of zero frees the details.
     *
     * @param lengths the length that each record was appended with; the records need not have arrived
     */
    void compactDetails(int part, int[] detailsOffsets, int[] lengths, int count);
}
