package io.cinnabar.recovery.delta;

import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;

/**
 * Encodes one head against the signature of a {@link BaseHead}. The delta is a sequence of steps, each: the number of
 * literal bytes, those bytes, the number of the base's chunks to skip, and the number to copy. Numbers are varints.
 *
 * <p>A table keeps its records in order of insertion, so one pass over both sides finds the surviving ones.
 */
public final class DeltaEncoder {
    /** The longest run of removed records after which matching resumes. */
    private static final int MAX_SKIPPED_PIECES = 24;

    private final byte[] head;
    private final ByteWriter target;

    // The step being collected: literal bytes up to copyOffset, then the base's chunks from firstChunk to endChunk.
    private int literalOffset;
    private int copyOffset;
    private int copyEnd;
    private int firstChunk;
    private int endChunk;
    private int previousEndChunk;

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
        HeadChunks chunks = new HeadChunks(head, SegmentHead.parsePartOffsets(head, 0, headLength));
        long partMask = SegmentHead.getPartMask(head, 0);
        ByteReader reader = new ByteReader(signature);
        int firstChunk = 0;
        for (long baseMask = reader.readLong(); baseMask != 0; baseMask &= baseMask - 1) {
            long partBit = Long.lowestOneBit(baseMask);
            int chunkCount = reader.readCount(HeadChunks.HASH_BYTES);
            int hashesOffset = reader.skip(chunkCount * HeadChunks.HASH_BYTES);
            if ((partMask & partBit) != 0) {
                int index = Long.bitCount(partMask & (partBit - 1));
                encoder.matchPart(chunks, index, signature, hashesOffset, firstChunk, chunkCount);
            }
            firstChunk += chunkCount;
        }
        encoder.startStep(headLength, encoder.endChunk);
        encoder.writeStep();
    }

    private void matchPart(
            HeadChunks chunks, int partIndex, byte[] signature, int hashesOffset, int firstBaseChunk, int baseCount) {
        byte[] hashes = chunks.hashes;
        int nextIndex = 0;
        for (int chunk = chunks.firstChunks[partIndex]; chunk < chunks.firstChunks[partIndex + 1]; chunk++) {
            int offset = chunk * HeadChunks.HASH_BYTES;
            int endIndex = Math.min(baseCount, nextIndex + 1 + MAX_SKIPPED_PIECES);
            for (int index = nextIndex; index < endIndex; index++) {
                int baseOffset = hashesOffset + index * HeadChunks.HASH_BYTES;
                if (signature[baseOffset] == hashes[offset]
                        && signature[baseOffset + 1] == hashes[offset + 1]
                        && signature[baseOffset + 2] == hashes[offset + 2]) {
                    addMatch(chunks.offsets[chunk], chunks.offsets[chunk + 1], firstBaseChunk + index);
                    nextIndex = index + 1;
                    break;
                }
            }
        }
    }

    private void addMatch(int offset, int end, int chunk) {
        if (offset != copyEnd || chunk != endChunk) {
            startStep(offset, chunk);
        }
        copyEnd = end;
        endChunk++;
    }

    private void startStep(int offset, int chunk) {
        if (endChunk > firstChunk) {
            writeStep();
        }
        literalOffset = copyEnd;
        copyOffset = offset;
        firstChunk = chunk;
        endChunk = chunk;
    }

    private void writeStep() {
        Varints.write(target, copyOffset - literalOffset);
        target.writeBytes(head, literalOffset, copyOffset - literalOffset);
        Varints.write(target, firstChunk - previousEndChunk);
        Varints.write(target, endChunk - firstChunk);
        previousEndChunk = endChunk;
    }
}
