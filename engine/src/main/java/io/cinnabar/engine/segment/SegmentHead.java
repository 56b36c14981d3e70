package io.cinnabar.engine.segment;

import com.dynatrace.hash4j.hashing.HashStream64;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * The canonical bytes of a non-empty segment, without the content of its details.
 *
 * <pre>
 *  0  u8   the {@link FormatVersion} of the last entry that wrote the segment
 *  1  i64  mask of the non-empty parts
 *  9  i64  mask of the parts with non-empty details
 * 17  for each details, by part: i64 generation, i32 length, i64 hash
 *     for each non-empty part:   i32 length
 *     for each non-empty part:   its bytes
 * </pre>
 */
public final class SegmentHead {
    /** Stands for the hash of an empty segment. No head has it. */
    public static final long ABSENT_HASH = 0;

    /** Replaces no details hash in {@link #computeHash(SegmentState, long[], ByteWriter)}. */
    public static final long[] STORED_DETAILS_HASHES = {};

    static final int PART_MASK_OFFSET = 1;
    static final int DETAILS_MASK_OFFSET = 9;
    static final int DESCRIPTORS_OFFSET = 17;
    static final int DESCRIPTOR_LENGTH_OFFSET = 8;
    static final int DESCRIPTOR_HASH_OFFSET = 12;
    static final int DESCRIPTOR_BYTES = 20;

    /** A busy segment's stored results make its head a hundred megabytes, too much for a buffer of every thread. */
    private static final int HASH_CHUNK_BYTES = 256 << 10;

    private SegmentHead() {}

    /** Returns the segment's hash, which covers its details through their descriptors. */
    public static long computeHash(byte[] array, int offset, int length) {
        return avoidAbsentHash(Hashes.hashBytes(array, offset, length));
    }

    /** Hashes the head of a non-empty state, as if its first descriptors had {@code detailsHashes}. */
    public static long computeHash(SegmentState state, long[] detailsHashes, ByteWriter scratch) {
        int length = state.getHeadLength();
        scratch.truncate(0);
        state.copyHead(0, Math.min(length, HASH_CHUNK_BYTES), scratch);
        for (int index = 0; index < detailsHashes.length; index++) {
            int offset = DESCRIPTORS_OFFSET + index * DESCRIPTOR_BYTES + DESCRIPTOR_HASH_OFFSET;
            Bytes.putLong(scratch.getArray(), offset, detailsHashes[index]);
        }
        if (length <= HASH_CHUNK_BYTES) {
            return computeHash(scratch.getArray(), 0, length);
        }
        HashStream64 stream = Hashes.createStream().putBytes(scratch.getArray(), 0, HASH_CHUNK_BYTES);
        for (int offset = HASH_CHUNK_BYTES; offset < length; offset += scratch.getLength()) {
            scratch.truncate(0);
            state.copyHead(offset, Math.min(length - offset, HASH_CHUNK_BYTES), scratch);
            stream.putBytes(scratch.getArray(), 0, scratch.getLength());
        }
        return avoidAbsentHash(stream.getAsLong());
    }

    /** Returns {@code digest} with one more segment. The order is irrelevant, and the empty state's digest is 0. */
    public static long addToDigest(long digest, long key, long hash) {
        return hash == ABSENT_HASH ? digest : digest + Hashes.hashPair(key, hash);
    }

    /**
     * Returns the descriptors of the non-empty details, by ascending part.
     *
     * @throws DamagedSegmentException if the bytes are not a well-formed head
     */
    public static List<DetailsDescriptor> parseDescriptors(byte[] array, int offset, int length) {
        validate(array, offset, length);
        long detailsMask = Bytes.getLong(array, offset + DETAILS_MASK_OFFSET);
        List<DetailsDescriptor> descriptors = new ArrayList<>(Long.bitCount(detailsMask));
        int position = offset + DESCRIPTORS_OFFSET;
        for (long mask = detailsMask; mask != 0; mask &= mask - 1, position += DESCRIPTOR_BYTES) {
            int detailsLength = Bytes.getInt(array, position + DESCRIPTOR_LENGTH_OFFSET);
            require(detailsLength > 0, "a details length that is not positive", length);
            descriptors.add(new DetailsDescriptor(
                    Long.numberOfTrailingZeros(mask),
                    Bytes.getLong(array, position),
                    detailsLength,
                    Bytes.getLong(array, position + DESCRIPTOR_HASH_OFFSET)));
        }
        return descriptors;
    }

    public static long getPartMask(byte[] array, int offset) {
        return Bytes.getLong(array, offset + PART_MASK_OFFSET);
    }

    /**
     * Returns where each non-empty part starts in {@code array}, and then where the last ends.
     *
     * @throws DamagedSegmentException if the bytes are not a well-formed head
     */
    public static int[] parsePartOffsets(byte[] array, int offset, int length) {
        validate(array, offset, length);
        long partMask = getPartMask(array, offset);
        long detailsMask = Bytes.getLong(array, offset + DETAILS_MASK_OFFSET);
        int[] offsets = new int[Long.bitCount(partMask) + 1];
        offsets[0] = offset + getPartsOffset(partMask, detailsMask);
        int position = offset + getLengthsOffset(detailsMask);
        for (int index = 1; index < offsets.length; index++, position += Integer.BYTES) {
            offsets[index] = offsets[index - 1] + Bytes.getInt(array, position);
        }
        return offsets;
    }

    static long avoidAbsentHash(long hash) {
        return hash == ABSENT_HASH ? 1 : hash;
    }

    static int getLengthsOffset(long detailsMask) {
        return DESCRIPTORS_OFFSET + Long.bitCount(detailsMask) * DESCRIPTOR_BYTES;
    }

    static int getPartsOffset(long partMask, long detailsMask) {
        return getLengthsOffset(detailsMask) + Long.bitCount(partMask) * Integer.BYTES;
    }

    private static void validate(byte[] array, int offset, int length) {
        require(length >= DESCRIPTORS_OFFSET, "a truncated header", length);
        require(
                array[offset] >= FormatVersion.FIRST && array[offset] <= FormatVersion.CURRENT,
                "an unknown format version",
                length);
        long partMask = Bytes.getLong(array, offset + PART_MASK_OFFSET);
        long detailsMask = Bytes.getLong(array, offset + DETAILS_MASK_OFFSET);
        int partsOffset = getPartsOffset(partMask, detailsMask);
        require((partMask | detailsMask) != 0, "neither parts nor details", length);
        require(length >= partsOffset, "a truncated directory", length);
        long expectedLength = partsOffset;
        for (int position = getLengthsOffset(detailsMask); position < partsOffset; position += Integer.BYTES) {
            int partLength = Bytes.getInt(array, offset + position);
            require(partLength > 0, "a part length that is not positive", length);
            expectedLength += partLength;
        }
        require(length == expectedLength, "part lengths that add up to another length", length);
    }

    private static void require(boolean condition, String defect, int length) {
        if (!condition) {
            throw new DamagedSegmentException("head of length=%d has %s".formatted(length, defect));
        }
    }
}
