package io.cinnabar.engine.image;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;
import org.agrona.BufferUtil;

/**
 * A chunk is some lines of one image, as checkpoints store them and transfers send them. It is a sequence of runs, each
 * a varint count of the lines skipped since the previous run or since line 0, a varint count of lines, and their bytes.
 */
public final class LineChunks {
    /** The most bytes before the lines of a run. */
    static final int MAX_RUN_HEADER_BYTES = 8;

    /** Receives adjacent lines, whose bytes start at {@code offset} in the chunk's array. */
    @FunctionalInterface
    interface RunConsumer {
        void accept(int firstLine, int lineCount, int offset);
    }

    private LineChunks() {}

    /**
     * Returns what the chunk's lines add to the hash of their image.
     *
     * @throws DamagedStateException if the chunk is malformed
     */
    public static long hashLines(byte[] array, int offset, int byteCount) {
        long[] hash = {0};
        forEachRun(array, offset, byteCount, Image.MAX_LENGTH / Image.LINE_BYTES, (firstLine, lineCount, runOffset) -> {
            long position = BufferUtil.ARRAY_BASE_OFFSET + runOffset;
            for (int line = firstLine; line < firstLine + lineCount; line++, position += Image.LINE_BYTES) {
                hash[0] += LineHash.hashLine(line, array, position);
            }
        });
        return hash[0];
    }

    /** Appends a run's header and room for its lines, and returns the offset of that room. */
    static int reserveRun(ByteWriter target, int skippedLineCount, int lineCount) {
        Varints.write(target, skippedLineCount);
        Varints.write(target, lineCount);
        return target.reserve(lineCount * Image.LINE_BYTES);
    }

    static void forEachRun(byte[] array, int offset, int byteCount, int imageLineCount, RunConsumer consumer) {
        ByteReader reader = new ByteReader(array, offset, byteCount);
        try {
            for (int line = 0; reader.getRemaining() > 0; ) {
                line += Varints.readInRange(reader, "skippedLineCount", 0, imageLineCount - line);
                int lineCount = Varints.readInRange(reader, "lineCount", 1, imageLineCount - line);
                consumer.accept(line, lineCount, reader.skip(lineCount * Image.LINE_BYTES));
                line += lineCount;
            }
        } catch (MalformedMessageException e) {
            throw new DamagedStateException("a chunk of lines is malformed: " + e.getMessage());
        }
    }
}
