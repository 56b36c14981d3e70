package io.cinnabar.storage.log;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.StorageException;
import java.util.Arrays;

/** Reads ranges of synced entries while files are appended to and recycled. Thread-safe. */
final class LogReader {
    private static final ThreadLocal<ByteWriter> BUFFERS = ThreadLocal.withInitial(ByteWriter::new);

    private final LogFileSet files;
    private long nextScrubIndex;

    /** The last index when the scrub pass began. The log may grow faster than a pass reads it. */
    private long scrubEndIndex;

    /** Scrubs run on every background thread in turn, so with {@link #BUFFERS} each thread would retain megabytes. */
    private final ByteWriter scrubBuffer = new ByteWriter();

    LogReader(LogFileSet files) {
        this.files = files;
    }

    /** See {@link Log#read}. */
    EncodedEntries read(long fromIndex, long toIndex, int maxBytes) {
        RangeRead range =
                new RangeRead(fromIndex, Math.min(toIndex, files.getLastReadableIndex()), maxBytes, BUFFERS.get());
        range.run();
        return new EncodedEntries(
                fromIndex,
                (int) (range.nextIndex - fromIndex),
                Arrays.copyOfRange(range.buffer.getArray(), range.startOffset, range.endOffset));
    }

    synchronized boolean scrub(int maxBytes) {
        if (nextScrubIndex == 0) {
            scrubEndIndex = files.getLastReadableIndex();
        }
        long lastIndex = Math.min(scrubEndIndex, files.getLastReadableIndex());
        long index = Math.max(nextScrubIndex, files.getFirstIndex());
        LogFile file = files.findFile(index);
        if (file != null && file.isSuspect()) {
            index = file.getLastIndex() + 1;
        } else if (file != null) {
            RangeRead range = new RangeRead(index, Math.min(lastIndex, file.getLastIndex()), maxBytes, scrubBuffer);
            range.readFile(file);
            index = range.nextIndex;
        }
        boolean isPassComplete = index > lastIndex;
        nextScrubIndex = isPassComplete ? 0 : index;
        return isPassComplete;
    }

    /** One read. The result is the part of {@code buffer} from {@code startOffset} to {@code endOffset}. */
    private final class RangeRead {
        private final ByteWriter buffer;
        private final long fromIndex;
        private final long toIndex;
        private final int maxBytes;
        private long nextIndex;
        private int startOffset;
        private int endOffset;
        private boolean isFinished;

        RangeRead(long fromIndex, long toIndex, int maxBytes, ByteWriter buffer) {
            this.buffer = buffer;
            this.fromIndex = fromIndex;
            this.toIndex = toIndex;
            this.maxBytes = maxBytes;
            nextIndex = fromIndex;
        }

        void run() {
            try {
                while (nextIndex <= toIndex && !isFinished) {
                    LogFile file = files.findFile(nextIndex);
                    if (file == null) {
                        return;
                    }
                    readFile(file);
                }
            } catch (DamagedFileException e) {
                if (nextIndex == fromIndex) {
                    throw e;
                }
            }
        }

        void readFile(LogFile file) {
            // A reset may have lowered the last readable index. A skip raises it, but first shortens the file.
            long lastIndex = Math.min(Math.min(toIndex, files.getLastReadableIndex()), file.getLastIndex());
            if (lastIndex < nextIndex) {
                isFinished = true;
                return;
            }
            try {
                readBatches(file, lastIndex);
            } catch (StorageException e) {
                // A file is closed before it is recycled, so what was verified is right and a failure is no damage.
                if (!file.isClosed()) {
                    throw e;
                }
                isFinished = true;
            }
        }

        private void readBatches(LogFile file, long lastIndex) {
            BatchLocation start = file.findBatch(nextIndex);
            int budgetSectors = Sectors.countForPayload(maxBytes - (endOffset - startOffset));
            int expectedEndSector =
                    Math.min(file.estimateSector(nextIndex) + budgetSectors, file.estimateSector(lastIndex + 1));
            BatchReader reader =
                    new BatchReader(file, start, expectedEndSector + LogFile.SEARCH_STRIDE / 2, file.getEndSector());
            while (nextIndex <= lastIndex && !isFinished) {
                long batchIndex = reader.getNextIndex();
                buffer.truncate(endOffset);
                if (!reader.readBatch(buffer)) {
                    throw file.reportDamage(reader.getNextSector(), "the batch at index=" + batchIndex + " is missing");
                }
                if (reader.getNextIndex() > nextIndex) {
                    acceptEntries(batchIndex, Math.min(lastIndex, reader.getNextIndex() - 1));
                }
            }
        }

        /** Extends the result over the batch at {@code endOffset}. Only the first batch has entries to skip. */
        private void acceptEntries(long batchIndex, long lastIndex) {
            byte[] array = buffer.getArray();
            for (long index = batchIndex; index < nextIndex; index++) {
                endOffset += BatchReader.getEntryLength(array, endOffset);
                startOffset = endOffset;
            }
            while (nextIndex <= lastIndex && !isFinished) {
                int entryEnd = endOffset + BatchReader.getEntryLength(array, endOffset);
                if (entryEnd - startOffset <= maxBytes || nextIndex == fromIndex) {
                    endOffset = entryEnd;
                    nextIndex++;
                }
                isFinished = entryEnd - startOffset >= maxBytes;
            }
        }
    }
}
