package io.cinnabar.recovery.delta;

import io.cinnabar.engine.table.TableLayout;
import io.cinnabar.protocol.Bytes;

/**
 * Cuts consecutive parts of a head into the chunks that a delta copies or replaces: the records of a table, and fixed
 * blocks of anything else. A cut in the wrong position only makes the delta longer. Not thread-safe.
 */
final class HeadChunks {
    static final int HASH_BYTES = 3;

    private static final int BLOCK_BYTES = 96;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** The start of each chunk, and then the end of the last. */
    final int[] offsets;

    /** {@link #HASH_BYTES} for each chunk. */
    final byte[] hashes;

    /** The first chunk of each part, and then the number of chunks. */
    final int[] firstChunks;

    /** @param partOffsets the start of each part in {@code head}, and then the end of the last */
    HeadChunks(byte[] head, int[] partOffsets) {
        int partCount = partOffsets.length - 1;
        int maxCount = partOffsets[partCount] / TableLayout.MIN_RECORD_BYTES + partCount;
        offsets = new int[maxCount + 1];
        hashes = new byte[maxCount * HASH_BYTES];
        firstChunks = new int[partCount + 1];
        for (int index = 0; index < partCount; index++) {
            firstChunks[index + 1] = cutPart(head, partOffsets[index], partOffsets[index + 1], firstChunks[index]);
        }
        offsets[getCount()] = partOffsets[partCount];
    }

    int getCount() {
        return firstChunks[firstChunks.length - 1];
    }

    /** Returns the chunk after the part's last. */
    private int cutPart(byte[] head, int partOffset, int partEnd, int firstChunk) {
        int chunk = firstChunk;
        for (int offset = partOffset; offset < partEnd; chunk++) {
            int end = TableLayout.findRecordEnd(head, partOffset, partEnd, offset);
            if (end == TableLayout.NOT_A_RECORD) {
                end = Math.min(partEnd, offset + BLOCK_BYTES);
            }
            long hash = computeHash(head, offset, end);
            offsets[chunk] = offset;
            hashes[chunk * HASH_BYTES] = (byte) (hash >>> 56);
            hashes[chunk * HASH_BYTES + 1] = (byte) (hash >>> 48);
            hashes[chunk * HASH_BYTES + 2] = (byte) (hash >>> 40);
            offset = end;
        }
        return chunk;
    }

    /** A collision costs only a second request, so this is weaker and much shorter than the hash of a head. */
    private static long computeHash(byte[] head, int offset, int end) {
        long hash = (long) end - offset;
        int position = offset;
        for (; position + Long.BYTES < end; position += Long.BYTES) {
            hash = Long.rotateLeft((hash ^ Bytes.getLong(head, position)) * HASH_MULTIPLIER, Integer.SIZE);
        }
        // The last word may begin before the chunk. The header of the head keeps it inside the array.
        long lastBytes = Bytes.getLong(head, end - Long.BYTES) >>> (Byte.SIZE * (position + Long.BYTES - end));
        return Long.rotateLeft((hash ^ lastBytes) * HASH_MULTIPLIER, Integer.SIZE) * HASH_MULTIPLIER;
    }
}
