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
 * its {@link Pieces}.
 */
public final class BaseHead {
    private final byte[] head;
    private final byte[] signature;
    private final int pieceCount;

    /** The start of each piece, and then the end of the last. */
    private final int[] pieceOffsets;

    /** Takes ownership of {@code head}, which must be well-formed. */
    public BaseHead(byte[] head) {
        this.head = head;
        Pieces pieces = new Pieces(head, SegmentHead.parsePartOffsets(head, 0, head.length));
        int[] firstPieces = pieces.firstPieces;
        pieceCount = pieces.getCount();
        pieceOffsets = Arrays.copyOf(pieces.offsets, pieceCount + 1);
        ByteWriter writer =
                new ByteWriter(Long.BYTES + Integer.BYTES * (firstPieces.length - 1) + Pieces.HASH_BYTES * pieceCount);
        writer.writeLong(SegmentHead.getPartMask(head, 0));
        for (int index = 0; index + 1 < firstPieces.length; index++) {
            int count = firstPieces[index + 1] - firstPieces[index];
            writer.writeInt(count)
                    .writeBytes(pieces.hashes, firstPieces[index] * Pieces.HASH_BYTES, count * Pieces.HASH_BYTES);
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
     * Appends the head that all of {@code delta} describes. Piece hashes collide about once in a million changed pieces,
     * so the caller must compare the result's hash.
     *
     * @throws MalformedMessageException if the delta refers to pieces that do not exist
     */
    public void applyDelta(ByteReader delta, ByteWriter target) {
        int piece = 0;
        while (delta.getRemaining() > 0) {
            int literalBytes = Varints.readInRange(delta, "literalBytes", 0, delta.getRemaining());
            target.writeBytes(delta.getArray(), delta.skip(literalBytes), literalBytes);
            piece += Varints.readInRange(delta, "skipCount", 0, pieceCount - piece);
            int offset = pieceOffsets[piece];
            piece += Varints.readInRange(delta, "copyCount", 0, pieceCount - piece);
            target.writeBytes(head, offset, pieceOffsets[piece] - offset);
        }
    }
}
