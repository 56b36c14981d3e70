package io.cinnabar.engine.image;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Hashes;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The lines of an image through time: their present bytes, their hash, when they changed, and the undo logs from which
 * earlier versions are read.
 *
 * <p>A reader copies lines while the owner may be writing them, and then replaces those that the undo logs have. So a
 * write takes no lock. The monitor only keeps memory from being moved or freed, and the logs from changing.
 */
final class ImageMemory {
    private static final AtomicLong INSTANCE_COUNT = new AtomicLong();
    private static final int PREFAULT_BYTES = 256 << 10;
    private static final int MIN_SAMPLED_LINES = 1024;

    /** Bounds the time for which a reader holds the monitor when few lines have changed. */
    static final int MAX_SCANNED_LINES = 1 << 17;

    private final long heapKey = Hashes.mixBits(INSTANCE_COUNT.incrementAndGet());
    private final GrowingBlock block = new GrowingBlock();
    private final LineStamps stamps = new LineStamps(heapKey);

    private final AtomicLong undoBytes = new AtomicLong();

    /** From the oldest open version on. */
    private final ArrayDeque<UndoLog> undoLogs = new ArrayDeque<>(2);

    /** The last of the logs, or null if no version is open. */
    private volatile @Nullable UndoLog activeLog;

    private int length;
    private long lastCaptureIndex;

    /** The hash at the last capture, once that is computed. Guarded by the monitor. */
    private long capturedHash;

    /** What the dirty lines contribute to the hash at the last capture. Confined to the owner. */
    private long overwrittenHash;

    /** The last version and the lines that were dirty at its capture, until they are hashed. Guarded by the monitor. */
    private @Nullable PendingCapture pendingCapture;

    private record PendingCapture(ImageVersion version, long[] dirtyBits) {}

    long getAddress() {
        return block.getAddress();
    }

    long getDirtyBitsAddress() {
        return stamps.getDirtyBitsAddress();
    }

    long getAllocatedBytes() {
        return length + stamps.getByteCount();
    }

    long getUndoBytes() {
        return undoBytes.get();
    }

    void extend(int newLength) {
        if (newLength > block.getCapacity() || newLength / Image.LINE_BYTES > stamps.getLineCapacity()) {
            grow(newLength);
        }
        if (newLength > length) {
            UnsafeApi.setMemory(block.getAddress() + length, newLength - length, (byte) 0);
        }
        length = newLength;
    }

    /** Precedes the first write to a line after a capture. */
    void prepareFirstWrite(int line) {
        overwrittenHash += hashLine(line);
        UndoLog log = activeLog;
        if (log != null) {
            log.append(line, getLineAddress(line));
        }
    }

    /** Reads no line, so that the owner is delayed only by microseconds. {@link #finishCapture} does the rest. */
    synchronized ImageVersion capture(long index) {
        finishCapture();
        capturedHash -= overwrittenHash;
        overwrittenHash = 0;
        lastCaptureIndex = index;
        trim();
        UndoLog log = new UndoLog(heapKey, undoBytes);
        undoLogs.addLast(log);
        activeLog = log;
        ImageVersion version = new ImageVersion(this, log, index, length);
        pendingCapture = new PendingCapture(version, stamps.takeDirtyBits(length / Image.LINE_BYTES));
        return version;
    }

    /** Stamps and hashes the lines that were dirty at the last capture, unless that is done. Thread-safe. */
    synchronized void finishCapture() {
        PendingCapture capture = pendingCapture;
        if (capture == null) {
            return;
        }
        pendingCapture = null;
        int[] lines = listSetBits(capture.dirtyBits);
        long[] hashes = new long[lines.length];
        for (int rank = 0; rank < lines.length; rank++) {
            hashes[rank] = hashLine(lines[rank]);
            stamps.setStamp(lines[rank], lastCaptureIndex);
        }
        VarHandle.loadLoadFence();
        capture.version.getUndoLog().forEachLine(0, Integer.MAX_VALUE, (line, address) -> {
            int rank = Arrays.binarySearch(lines, line);
            if (rank >= 0) {
                hashes[rank] = LineHash.hashLine(line, null, address);
            }
        });
        for (long hash : hashes) {
            capturedHash += hash;
        }
        capture.version.setHash(capturedHash);
    }

    /** Is called by the owner, which alone knows that nothing is being appended to the last log. */
    synchronized void trim() {
        freeUnneededLogs(0);
    }

    synchronized void closeVersion(UndoLog log) {
        finishCapture(log);
        log.isVersionOpen = false;
        freeUnneededLogs(1);
        if (!undoLogs.isEmpty() && !undoLogs.getFirst().isVersionOpen) {
            activeLog = null;
        }
    }

    /** See {@link ImageVersion#copyLines}. */
    synchronized int copyLines(
            ImageVersion version, long baseIndex, int fromLine, int endLine, int maxBytes, ByteWriter target) {
        if (!version.getUndoLog().isVersionOpen) {
            throw new VersionClosedException(version.getIndex());
        }
        finishCapture(version.getUndoLog());
        long indexCount = baseIndex == ImageVersion.NO_BASE ? Long.MAX_VALUE : lastCaptureIndex - baseIndex;
        int scanEnd = Math.min(endLine, fromLine + MAX_SCANNED_LINES);
        int maxTargetLength = target.getLength() + maxBytes;
        CopiedRuns runs = new CopiedRuns();
        int line = fromLine;
        while (line < scanEnd) {
            int roomLines = (maxTargetLength - target.getLength() - LineChunks.MAX_RUN_HEADER_BYTES) / Image.LINE_BYTES;
            if (roomLines <= 0) {
                break;
            }
            while (line < scanEnd && !stamps.isStampedAfter(line, baseIndex, indexCount)) {
                line++;
            }
            int firstLine = line;
            int maxEnd = Math.min(scanEnd, firstLine + roomLines);
            while (line < maxEnd && stamps.isStampedAfter(line, baseIndex, indexCount)) {
                line++;
            }
            if (line > firstLine) {
                runs.add(
                        firstLine,
                        line,
                        LineChunks.reserveRun(target, firstLine - runs.getEndLine(), line - firstLine));
            }
        }
        byte[] array = target.getArray();
        runs.copyFrom(block.getAddress(), array);
        VarHandle.loadLoadFence();
        for (UndoLog log : undoLogs.reversed()) {
            log.forEachLine(fromLine, line, (savedLine, address) -> runs.replaceLine(savedLine, address, array));
            if (log == version.getUndoLog()) {
                break;
            }
        }
        return line >= endLine ? ImageVersion.END : line;
    }

    /** Is an estimate from evenly spaced lines, unless the image is small. */
    synchronized int countChangedLines(long baseIndex) {
        finishCapture();
        int lineCount = Math.min(length / Image.LINE_BYTES, stamps.getLineCapacity());
        int stride = lineCount / MIN_SAMPLED_LINES | 1;
        int count = 0;
        for (int line = 0; line < lineCount; line += stride) {
            count += stamps.isStampedAfter(line, baseIndex, lastCaptureIndex - baseIndex) || stamps.isDirty(line)
                    ? stride
                    : 0;
        }
        return count;
    }

    void loadLines(long index, byte[] array, int offset, int byteCount) {
        LineChunks.forEachRun(
                array, offset, byteCount, length / Image.LINE_BYTES, (firstLine, lineCount, runOffset) -> {
                    UnsafeApi.copyMemory(
                            array,
                            BufferUtil.ARRAY_BASE_OFFSET + runOffset,
                            null,
                            getLineAddress(firstLine),
                            (long) lineCount * Image.LINE_BYTES);
                    for (int line = firstLine; line < firstLine + lineCount; line++) {
                        stamps.setStamp(line, index);
                    }
                });
    }

    synchronized long endLoad(long index) {
        long hash = 0;
        for (int line = 0; line < length / Image.LINE_BYTES; line++) {
            hash += hashLine(line);
        }
        capturedHash = hash;
        overwrittenHash = 0;
        lastCaptureIndex = index;
        return hash;
    }

    synchronized void prefault() {
        int currentLength = length;
        block.touchPages(currentLength, currentLength + PREFAULT_BYTES);
        block.prepareMove(currentLength);
    }

    /** Empties the image and closes its versions, but keeps its block. */
    synchronized void clear() {
        undoLogs.forEach(log -> log.isVersionOpen = false);
        activeLog = null;
        trim();
        stamps.free();
        length = 0;
        capturedHash = 0;
        overwrittenHash = 0;
        pendingCapture = null;
    }

    synchronized void close() {
        clear();
        block.free();
    }

    private synchronized void grow(int newLength) {
        if (newLength > block.getCapacity()) {
            block.grow(length, newLength);
        }
        if (newLength / Image.LINE_BYTES > stamps.getLineCapacity()) {
            stamps.grow(newLength / Image.LINE_BYTES);
        }
    }

    /** Leaves the capture of a later version to that version's readers. */
    private void finishCapture(UndoLog log) {
        if (pendingCapture != null && pendingCapture.version.getUndoLog() == log) {
            finishCapture();
        }
    }

    private static int[] listSetBits(long[] words) {
        int count = 0;
        for (long word : words) {
            count += Long.bitCount(word);
        }
        int[] indexes = new int[count];
        for (int wordIndex = 0, rank = 0; wordIndex < words.length; wordIndex++) {
            for (long bits = words[wordIndex]; bits != 0; bits &= bits - 1) {
                indexes[rank++] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        return indexes;
    }

    private void freeUnneededLogs(int keptCount) {
        while (undoLogs.size() > keptCount && !undoLogs.getFirst().isVersionOpen) {
            undoLogs.removeFirst().free();
        }
    }

    private long hashLine(int line) {
        return LineHash.hashLine(line, null, getLineAddress(line));
    }

    private long getLineAddress(int line) {
        return block.getAddress() + ((long) line << Image.LINE_SHIFT);
    }

    /** The runs of one chunk, and where their lines are in its array. */
    private static final class CopiedRuns {
        private int[] firstLines = new int[16];
        private int[] endLines = new int[firstLines.length];
        private int[] offsets = new int[firstLines.length];
        private int count;

        int getEndLine() {
            return count == 0 ? 0 : endLines[count - 1];
        }

        void add(int firstLine, int endLine, int offset) {
            if (count == firstLines.length) {
                firstLines = Arrays.copyOf(firstLines, 4 * count);
                endLines = Arrays.copyOf(endLines, 4 * count);
                offsets = Arrays.copyOf(offsets, 4 * count);
            }
            firstLines[count] = firstLine;
            endLines[count] = endLine;
            offsets[count++] = offset;
        }

        /** A loop of its own, so that the cache misses of short runs overlap. */
        void copyFrom(long imageAddress, byte[] array) {
            for (int run = 0; run < count; run++) {
                long address = imageAddress + ((long) firstLines[run] << Image.LINE_SHIFT);
                copyOut(address, array, offsets[run], endLines[run] - firstLines[run]);
            }
        }

        void replaceLine(int line, long address, byte[] array) {
            int found = Arrays.binarySearch(firstLines, 0, count, line);
            int run = found >= 0 ? found : -found - 2;
            if (run >= 0 && line < endLines[run]) {
                copyOut(address, array, offsets[run] + (line - firstLines[run]) * Image.LINE_BYTES, 1);
            }
        }

        private static void copyOut(long address, byte[] array, int offset, int lineCount) {
            UnsafeApi.copyMemory(
                    null, address, array, BufferUtil.ARRAY_BASE_OFFSET + offset, (long) lineCount * Image.LINE_BYTES);
        }
    }
}
