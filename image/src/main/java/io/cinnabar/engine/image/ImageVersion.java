package io.cinnabar.engine.image;

import io.cinnabar.protocol.ByteWriter;
import java.util.Objects;

/** An image as it was at one log index. Thread-safe. While it is open, the image saves each line that it overwrites. */
public final class ImageVersion implements AutoCloseable {
    /** In place of a base index: selects every line. */
    public static final long NO_BASE = -1;

    /** In place of a line number: no lines follow. */
    public static final int END = -1;

    public static final int MIN_CHUNK_BYTES = LineChunks.MAX_RUN_HEADER_BYTES + Image.LINE_BYTES;

    public static final int MAX_RANGE_LINES = ImageMemory.MAX_SCANNED_LINES;

    private static final int LOCAL_CHUNK_BYTES = 256 << 10;

    private final ImageMemory memory;
    private final UndoLog undoLog;
    private final long index;
    private final int length;
    private long hash;

    /** Publishes {@link #hash}. */
    private volatile boolean isHashed;

    ImageVersion(ImageMemory memory, UndoLog undoLog, long index, int length) {
        this.memory = memory;
        this.undoLog = undoLog;
        this.index = index;
        this.length = length;
    }

    public long getIndex() {
        return index;
    }

    public int getLength() {
        return length;
    }

    /**
     * Returns the hash that the writes have maintained. The first call reads the lines that changed since the previous
     * version, which takes about a millisecond at peak.
     *
     * @throws VersionClosedException if the image was closed before that
     */
    public long getHash() {
        if (!isHashed) {
            memory.finishCapture();
            if (!isHashed) {
                throw new VersionClosedException(index);
            }
        }
        return hash;
    }

    /**
     * Appends a {@link LineChunks chunk} of at most {@code maxBytes}, possibly empty, with the next lines from
     * {@code fromLine} on that changed after {@code baseIndex}. It may have some unchanged lines too. Returns the line
     * at which to continue, or {@link #END}.
     *
     * <p>All chunks, applied to the image at {@code baseIndex} extended by zeros, give this version.
     *
     * @throws VersionClosedException if this version or its image is closed
     */
    public int copyLines(long baseIndex, int fromLine, int maxBytes, ByteWriter target) {
        if (baseIndex < NO_BASE || baseIndex > index || fromLine < 0 || maxBytes < MIN_CHUNK_BYTES) {
            throw new IllegalArgumentException("baseIndex=%d, fromLine=%d or maxBytes=%d is invalid at index=%d"
                    .formatted(baseIndex, fromLine, maxBytes, index));
        }
        return memory.copyLines(this, baseIndex, fromLine, length / Image.LINE_BYTES, maxBytes, target);
    }

    /** Is {@link #copyLines} for all of a range of at most {@link #MAX_RANGE_LINES}, in one chunk. */
    public void copyRange(long baseIndex, int fromLine, int lineCount, ByteWriter target) {
        if (baseIndex < NO_BASE || baseIndex > index || lineCount > MAX_RANGE_LINES) {
            throw new IllegalArgumentException(
                    "baseIndex=%d or lineCount=%d is invalid at index=%d".formatted(baseIndex, lineCount, index));
        }
        Objects.checkFromIndexSize(fromLine, lineCount, length / Image.LINE_BYTES);
        memory.copyLines(this, baseIndex, fromLine, fromLine + lineCount, lineCount * MIN_CHUNK_BYTES, target);
    }

    /** Returns the hash of the bytes in memory, which differs from {@link #getHash} if they are damaged. */
    public long computeHash() {
        ByteWriter chunk = new ByteWriter();
        long computedHash = 0;
        for (int line = 0; line != END; chunk.truncate(0)) {
            line = copyLines(NO_BASE, line, LOCAL_CHUNK_BYTES, chunk);
            computedHash += LineChunks.hashLines(chunk.getArray(), 0, chunk.getLength());
        }
        return computedHash;
    }

    /** Applies all lines to {@code target}, whose load has begun with this version's length. */
    public void copyTo(Image target) {
        ByteWriter chunk = new ByteWriter();
        for (int line = 0; line != END; chunk.truncate(0)) {
            line = copyLines(NO_BASE, line, LOCAL_CHUNK_BYTES, chunk);
            target.loadLines(index, chunk.getArray(), 0, chunk.getLength());
        }
    }

    @Override
    public void close() {
        memory.closeVersion(undoLog);
    }

    void setHash(long newHash) {
        hash = newHash;
        isHashed = true;
    }

    UndoLog getUndoLog() {
        return undoLog;
    }
}
