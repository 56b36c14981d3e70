package io.cinnabar.recovery.delta;

import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;

/**
 * Encodes one head against the signature of a {@link BaseHead}. The delta is a sequence of steps, each: the number of
 * literal bytes, those bytes, the number of the base's pieces to skip, and the number to copy. Numbers are varints.
 *
 * <p>A table keeps its records in order of insertion, so one pass over both sides finds the surviving ones.
 */
public final class DeltaEncoder {
    /** The longest run of removed records after which matching resumes. */
    private static final int MAX_SKIPPED_PIECES = 24;

    private final byte[] head;
    private final ByteWriter target;

    // The step being collected: literal bytes up to copyOffset, then the base's pieces from firstPiece to endPiece.
    private int literalOffset;
    private int copyOffset;
    private int copyEnd;
    private int firstPiece;
    private int endPiece;
    private int previousEndPiece;

    private DeltaEncoder(byte[] head, ByteWriter target) {
        this.head = head;
        this.target = target;
    }

    /**
     * Appends the delta of the first {@code headLength} bytes of {@code head}.
     *
     * @throws MalformedMessageException if the signature is truncated
     */
    public static void encode(byte[] head, int headLength, byte[] signature, ByteWriter target) {
        DeltaEncoder encoder = new DeltaEncoder(head, target);
        Pieces pieces = new Pieces(head, SegmentHead.parsePartOffsets(head, 0, headLength));
        long partMask = SegmentHead.getPartMask(head, 0);
        ByteReader reader = new ByteReader(signature);
        int firstPiece = 0;
        for (long baseMask = reader.readLong(); baseMask != 0; baseMask &= baseMask - 1) {
            long partBit = Long.lowestOneBit(baseMask);
            int pieceCount = reader.readCount(Pieces.HASH_BYTES);
            int hashesOffset = reader.skip(pieceCount * Pieces.HASH_BYTES);
            if ((partMask & partBit) != 0) {
                int index = Long.bitCount(partMask & (partBit - 1));
                encoder.matchPart(pieces, index, signature, hashesOffset, firstPiece, pieceCount);
            }
            firstPiece += pieceCount;
        }
        encoder.startStep(headLength, encoder.endPiece);
        encoder.writeStep();
    }

    private void matchPart(
            Pieces pieces, int partIndex, byte[] signature, int hashesOffset, int firstBasePiece, int baseCount) {
        byte[] hashes = pieces.hashes;
        int nextIndex = 0;
        for (int piece = pieces.firstPieces[partIndex]; piece < pieces.firstPieces[partIndex + 1]; piece++) {
            int offset = piece * Pieces.HASH_BYTES;
            int endIndex = Math.min(baseCount, nextIndex + 1 + MAX_SKIPPED_PIECES);
            for (int index = nextIndex; index < endIndex; index++) {
                int baseOffset = hashesOffset + index * Pieces.HASH_BYTES;
                if (signature[baseOffset] == hashes[offset]
                        && signature[baseOffset + 1] == hashes[offset + 1]
                        && signature[baseOffset + 2] == hashes[offset + 2]) {
                    addMatch(pieces.offsets[piece], pieces.offsets[piece + 1], firstBasePiece + index);
                    nextIndex = index + 1;
                    break;
                }
            }
        }
    }

    private void addMatch(int offset, int end, int piece) {
        if (offset != copyEnd || piece != endPiece) {
            startStep(offset, piece);
        }
        copyEnd = end;
        endPiece++;
    }

    private void startStep(int offset, int piece) {
        if (endPiece > firstPiece) {
            writeStep();
        }
        literalOffset = copyEnd;
        copyOffset = offset;
        firstPiece = piece;
        endPiece = piece;
    }

    private void writeStep() {
        Varints.write(target, copyOffset - literalOffset);
        target.writeBytes(head, literalOffset, copyOffset - literalOffset);
        Varints.write(target, firstPiece - previousEndPiece);
        Varints.write(target, endPiece - firstPiece);
        previousEndPiece = endPiece;
    }
}
