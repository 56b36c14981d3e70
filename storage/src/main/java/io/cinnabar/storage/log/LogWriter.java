package io.cinnabar.storage.log;

import static io.cinnabar.storage.file.FileSystem.BLOCK_BYTES;
import static io.cinnabar.storage.file.FileSystem.SECTOR_BYTES;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.log.WriteQueue.AppendEntry;
import io.cinnabar.storage.log.WriteQueue.Barrier;
import io.cinnabar.storage.log.WriteQueue.BeginFile;
import io.cinnabar.storage.log.WriteQueue.CloseGap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/** Drains the {@link WriteQueue} with one write and one sync for each step of a {@link SerialTask}. */
final class LogWriter {
    /** A read decodes whole batches, so a large write consists of several. */
    private static final int TARGET_BATCH_BYTES = 64 * 1024;

    private final LogSettings settings;
    private final LogFileSet files;
    private final WriteQueue queue;
    private final SpareFileProvider spareFileProvider;
    private final int tornEndSector;
    private final SerialTask task = new SerialTask(this::runStep);
    private final ByteWriter batch = new ByteWriter();

    /** The synced sectors of the last block. Rewriting them unchanged is safe, and avoids padding to a whole block. */
    private final byte[] partialBlock = new byte[BLOCK_BYTES];

    private LongConsumer onSynced = _ -> {};
    private boolean isRepaired;

    LogWriter(
            LogSettings settings,
            LogFileSet files,
            WriteQueue queue,
            SpareFileProvider spareFileProvider,
            int tornEndSector) {
        this.settings = settings;
        this.files = files;
        this.queue = queue;
        this.spareFileProvider = spareFileProvider;
        this.tornEndSector = tornEndSector;
    }

    void start(Executor executor, LongConsumer onSynced) {
        this.onSynced = onSynced;
        task.start(executor);
    }

    void schedule() {
        task.schedule();
    }

    private boolean runStep() {
        if (!isRepaired) {
            repairLastFile();
            isRepaired = true;
        }
        int completedCount = switch (queue.peek()) {
            case null -> 0;
            case Barrier _ -> 1;
            case CloseGap _ -> {
                getLastFile().eraseGapMarker();
                yield 1;
            }
            case BeginFile begin -> {
                if (tryBeginFile(begin)) {
                    yield 1;
                }
                spareFileProvider.scheduleForBlockedWriter();
                yield 0;
            }
            case AppendEntry append -> appendEntries(append);
        };
        if (completedCount == 0) {
            return false;
        }
        long sequence = queue.complete(completedCount);
        if (sequence != WriteQueue.NO_SEQUENCE) {
            onSynced.accept(sequence);
        }
        return queue.peek() != null;
    }

    private void repairLastFile() {
        LogFile file = files.getLastUsedFile();
        if (file != null && !file.isDamaged()) {
            file.eraseTornWrite(tornEndSector);
            int endSector = file.getEndSector();
            savePartialBlock(file.read(endSector, endSector), endSector);
        }
    }

    private boolean tryBeginFile(BeginFile begin) {
        LogFile file = files.getNextSpareFile();
        if (file == null) {
            return false;
        }
        LogFile previousFile = files.getLastUsedFile();
        boolean isReset = begin.resetTerm() != LogFileHeader.NO_RESET;
        file.begin(
                begin.firstIndex(),
                isReset ? begin.firstIndex() - 1 : files.getLastReadableIndex(),
                begin.resetTerm(),
                previousFile == null ? 0 : previousFile.getEndSector(),
                isReset ? begin.gapEnd() : getLastFile().getHeader().gapEnd());
        files.addUsedFile(file);
        // While files still grow, the next spare is larger than the file that has to last until it is ready.
        if (Sectors.toBytes(file.getSectorCount()) > files.getNewFileBytes() / 2) {
            spareFileProvider.schedulePaced();
        } else {
            spareFileProvider.scheduleUnpaced();
        }
        return true;
    }

    /** Returns the number of entries written, or 0 if they have to wait for a spare file. */
    private int appendEntries(AppendEntry first) {
        LogFile file = getLastFile();
        int requiredSectors = countSectors(first.entry().getEncodedLength());
        int limitSector = file.getSectorCount();
        boolean hasEntries = file.getEndSector() > LogFile.FIRST_DATA_SECTOR;
        boolean isReplacementDue = file.isSuspect() || files.isExpired(file);
        if (hasEntries && (isReplacementDue || file.getEndSector() + requiredSectors > limitSector)) {
            if (tryBeginFile(BeginFile.continueAt(first.entry().index()))) {
                return appendEntries(first);
            }
            // Extending the file is slower than overwriting a spare, but faster than waiting for one.
            limitSector = Math.max(limitSector, settings.getMaxExtendedFileBytes() / SECTOR_BYTES);
            if (file.getEndSector() + requiredSectors > limitSector) {
                spareFileProvider.scheduleUnpaced();
                return 0;
            }
            if (isReplacementDue) {
                spareFileProvider.scheduleUnpaced();
            }
        }
        int maxSectors = Math.clamp(limitSector - file.getEndSector(), 0, Sectors.MAX_PER_WRITE);
        return writeBatches(file, Math.max(maxSectors, requiredSectors));
    }

    private int writeBatches(LogFile file, int maxSectors) {
        List<AppendEntry> entries = queue.peekEntries((long) maxSectors * Sectors.PAYLOAD_BYTES);
        int writeStart = file.getEndSector();
        int limitSector = writeStart + maxSectors;
        Sectors sectors = Sectors.acquire(writeStart, limitSector);
        int partialBytes = (writeStart - sectors.getFirstSector()) * SECTOR_BYTES;
        sectors.getBytes(writeStart).put(partialBlock, 0, partialBytes);

        int endSector = writeStart;
        int writtenCount = 0;
        while (writtenCount < entries.size()) {
            int entryCount = encodeBatch(entries.subList(writtenCount, entries.size()), limitSector - endSector);
            if (entryCount == 0) {
                break;
            }
            long firstIndex = entries.get(writtenCount).entry().index();
            int entryOffset = Math.toIntExact(firstIndex - file.getFirstIndex());
            file.recordLocation(new BatchLocation(endSector, firstIndex));
            endSector = sectors.putBatch(
                    endSector, batch.getArray(), batch.getLength(), file.getNumber(), writeStart, entryOffset);
            writtenCount += entryCount;
        }
        sectors.putEmpty(endSector, Sectors.alignUp(endSector));
        savePartialBlock(sectors, endSector);
        file.write(sectors, Sectors.alignUp(endSector));
        file.setEnd(endSector, entries.get(writtenCount - 1).entry().index());
        spareFileProvider.onSectorsWritten(endSector - writeStart);
        return writtenCount;
    }

    /** Encodes the leading entries that fit in {@code maxSectors}, in the format of {@link BatchReader}. */
    private int encodeBatch(List<AppendEntry> entries, int maxSectors) {
        batch.truncate(0);
        batch.reserve(BatchReader.HEADER_BYTES);
        int entryCount = 0;
        int length = 0;
        long commitIndex = 0;
        for (AppendEntry append : entries) {
            int newLength = length + append.entry().getEncodedLength();
            if (countSectors(newLength) > maxSectors || (entryCount > 0 && newLength > TARGET_BATCH_BYTES)) {
                break;
            }
            append.entry().encode(batch);
            length = newLength;
            commitIndex = append.commitIndex();
            entryCount++;
        }
        Bytes.putInt(batch.getArray(), 0, length);
        Bytes.putInt(batch.getArray(), BatchReader.ENTRY_COUNT_OFFSET, entryCount);
        Bytes.putLong(batch.getArray(), BatchReader.COMMIT_INDEX_OFFSET, commitIndex);
        return entryCount;
    }

    private void savePartialBlock(Sectors sectors, int endSector) {
        int byteCount = (endSector - Sectors.alignDown(endSector)) * SECTOR_BYTES;
        int endOffset = (endSector - sectors.getFirstSector()) * SECTOR_BYTES;
        sectors.getBytes(endSector).get(endOffset - byteCount, partialBlock, 0, byteCount);
    }

    private LogFile getLastFile() {
        return Objects.requireNonNull(files.getLastUsedFile(), "a log without files begins with a reset");
    }

    private static int countSectors(int entryBytes) {
        return Sectors.countForPayload(BatchReader.HEADER_BYTES + entryBytes);
    }
}
