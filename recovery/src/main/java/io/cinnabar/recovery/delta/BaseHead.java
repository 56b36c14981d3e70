package io.cinnabar.recovery.delta;

import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;
import java.util.Arrays;

/**
 * A stored head, to which the output of a {@link DeltaEncoder} applies. Immutable.
 *
 * <p>Its signature is {@code i64 partMask}, and for each of those parts {@code i32 count} and a 24-bit hash of each of
 * its {@link HeadChunks}.
 */
public final class BaseHead {
    private final byte[] head;
    private final byte[] signature;
    private final int chunkCount;

    /** The start of each chunk, and then the end of the last. */
    private final int[] chunkOffsets;

    /** Takes ownership of {@code head}, which must be well-formed. */
    public BaseHead(byte[] head) {
        this.head = head;
        HeadChunks chunks = new HeadChunks(head, SegmentHead.parsePartOffsets(head, 0, head.length));
        int[] firstChunks = chunks.firstChunks;
        chunkCount = chunks.getCount();
        chunkOffsets = Arrays.copyOf(chunks.offsets, chunkCount + 1);
        ByteWriter writer = new ByteWriter(
                Long.BYTES + Integer.BYTES * (firstChunks.length - 1) + HeadChunks.HASH_BYTES * chunkCount);
        writer.writeLong(SegmentHead.getPartMask(head, 0));
        for (int index = 0; index + 1 < firstChunks.length; index++) {
            int count = firstChunks[index + 1] - firstChunks[index];
            writer.writeInt(count)
                    .writeBytes(
                            chunks.hashes, firstChunks[index] * HeadChunks.HASH_BYTES, count * HeadChunks.HASH_BYTES);
        }
        signature = writer.finish();
    }

    /** Returns the head, which must not be modified. */
    public byte[] getBytes() {
        return head;
    }

    /** Returns the signature, which must not be modified. */
    public byte[] getSignature() {
        return signature;
    }

    /**
     * Appends the head that all of {@code delta} describes. Chunk hashes collide about once in a million changed chunks,
     * so the caller must compare the result's hash.
     *
     * @throws MalformedMessageException if the delta refers to chunks that do not exist
     */
    public void applyDelta(ByteReader delta, ByteWriter target) {
        int chunk = 0;
        while (delta.getRemaining() > 0) {
            int literalBytes = Varints.readInRange(delta, "literalBytes", 0, delta.getRemaining());
            target.writeBytes(delta.getArray(), delta.skip(literalBytes), literalBytes);
            chunk += Varints.readInRange(delta, "skipCount", 0, chunkCount - chunk);
            int offset = chunkOffsets[chunk];
            chunk += Varints.readInRange(delta, "copyCount", 0, chunkCount - chunk);
            target.writeBytes(head, offset, chunkOffsets[chunk] - offset);
        }
    }
}
