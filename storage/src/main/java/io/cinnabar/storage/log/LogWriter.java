package io.cinnabar.storage.log;

import static io.cinnabar.storage.file.FileSystem.BLOCK_BYTES;
import static io.cinnabar.storage.file.FileSystem.SECTOR_BYTES;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.log.WriteQueue.AppendEntry;
import io.cinnabar.storage.log.WriteQueue.Barrier;
import io.cinnabar.storage.log.WriteQueue.BeginFile;
import io.cinnabar.storage.log.WriteQueue.CloseGap;
import java.util.ArrayList;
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

    private final byte[] nextPartialBlock = new byte[BLOCK_BYTES];
    private final List<BatchLocation> locations = new ArrayList<>();
    private LongConsumer onSynced = _ -> {};
    private boolean isRepaired;

    /** The end of a write that found no space and is not erased yet, or 0. */
    private int refusedEndSector;

    private volatile boolean isOutOfSpace;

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

    /** See {@link Log#isOutOfSpace}. */
    boolean isOutOfSpace() {
        return isOutOfSpace;
    }

    private boolean runStep() {
        boolean wasGrowthSuspended = spareFileProvider.isGrowthSuspended();
        try {
            if (tryCompleteOperations()) {
                isOutOfSpace = false;
                return queue.peek() != null;
            }
            isOutOfSpace = queue.peek() != null
                    && (wasGrowthSuspended
                            || spareFileProvider.isGrowthSuspended()
                            || spareFileProvider.isOutOfSpace());
        } catch (DiskFullException e) {
            spareFileProvider.suspendGrowth(e);
            if (!wasGrowthSuspended) {
                return true;
            }
            // A copy-on-write file system needs space even to overwrite.
            isOutOfSpace = true;
        }
        LogFile lastFile = files.getLastUsedFile();
        return isOutOfSpace && lastFile != null && queue.prepareWait(lastFile.getLastIndex());
    }

    private boolean tryCompleteOperations() {
        if (refusedEndSector > 0) {
            eraseRefusedWrite();
        }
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
                if (tryBeginFile(begin, /* mayUseReserve= */ true)) {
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
        return true;
    }

    private void repairLastFile() {
        LogFile file = files.getLastUsedFile();
        if (file != null && !file.isDamaged()) {
            file.eraseTornWrite(tornEndSector);
            int endSector = file.getEndSector();
            copyPartialBlock(file.read(endSector, endSector), endSector, partialBlock);
        }
    }

    private boolean tryBeginFile(BeginFile begin, boolean mayUseReserve) {
        LogFile file = files.getNextSpareFile(mayUseReserve);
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

    /** Returns the number of entries written, or 0 if they have to wait for a spare file or for space. */
    private int appendEntries(AppendEntry first) {
        LogFile file = getLastFile();
        int requiredSectors = countSectors(first.entry().getEncodedLength());
        int freeSectors = file.getSectorCount() - file.getEndSector();
        boolean isReplacementDue = file.isSuspect() || files.isExpired(file);
        if (file.getEndSector() == LogFile.FIRST_DATA_SECTOR) {
            // A file takes one entry of any size.
            freeSectors = spareFileProvider.isGrowthSuspended() ? freeSectors : Math.max(freeSectors, requiredSectors);
        } else if (isReplacementDue || requiredSectors > freeSectors) {
            // Extending the file is slower than overwriting a spare, but faster than waiting for one.
            freeSectors += countExtensionSectors(file);
            boolean needsReserve = requiredSectors > freeSectors;
            if (tryBeginFile(BeginFile.continueAt(first.entry().index()), needsReserve)) {
                return appendEntries(first);
            }
            if (needsReserve || isReplacementDue) {
                spareFileProvider.scheduleUnpaced();
            }
        }
        return requiredSectors > freeSectors
                ? 0
                : writeBatches(file, Math.max(Math.min(freeSectors, Sectors.MAX_PER_WRITE), requiredSectors));
    }

    private int countExtensionSectors(LogFile file) {
        long allowedBytes = spareFileProvider.isGrowthSuspended() ? 0 : files.getAllowedGrowthBytes();
        long remainingBytes = settings.getMaxExtendedFileBytes() - Sectors.toBytes(file.getSectorCount());
        return Sectors.alignDown((int) (Math.clamp(remainingBytes, 0, allowedBytes) / SECTOR_BYTES));
    }

    /** A refused write may be partly applied, and its sectors could be taken for part of a later write. */
    private void eraseRefusedWrite() {
        LogFile file = getLastFile();
        int toSector = Math.min(refusedEndSector, file.getSectorCount());
        if (toSector > file.getEndSector()) {
            Sectors sectors = acquireSectors(file.getEndSector(), toSector);
            sectors.putEmpty(file.getEndSector(), toSector);
            file.write(sectors, toSector);
        }
        file.truncateExtension();
        refusedEndSector = 0;
    }

    /** Returns a window that begins with the synced sectors of the block of {@code writeStart}. */
    private Sectors acquireSectors(int writeStart, int limitSector) {
        Sectors sectors = Sectors.acquire(writeStart, limitSector);
        sectors.getBytes(writeStart).put(partialBlock, 0, (writeStart - sectors.getFirstSector()) * SECTOR_BYTES);
        return sectors;
    }

    private int writeBatches(LogFile file, int maxSectors) {
        List<AppendEntry> entries = queue.peekEntries((long) maxSectors * Sectors.PAYLOAD_BYTES);
        int writeStart = file.getEndSector();
        int limitSector = writeStart + maxSectors;
        Sectors sectors = acquireSectors(writeStart, limitSector);
        locations.clear();

        int endSector = writeStart;
        int writtenCount = 0;
        while (writtenCount < entries.size()) {
            int entryCount = encodeBatch(entries.subList(writtenCount, entries.size()), limitSector - endSector);
            if (entryCount == 0) {
                break;
            }
            long firstIndex = entries.get(writtenCount).entry().index();
            int entryOffset = Math.toIntExact(firstIndex - file.getFirstIndex());
            locations.add(new BatchLocation(endSector, firstIndex));
            endSector = sectors.putBatch(
                    endSector, batch.getArray(), batch.getLength(), file.getNumber(), writeStart, entryOffset);
            writtenCount += entryCount;
        }
        sectors.putEmpty(endSector, Sectors.alignUp(endSector));
        // Writing the header reuses the window.
        copyPartialBlock(sectors, endSector, nextPartialBlock);
        refusedEndSector = Sectors.alignUp(endSector);
        file.write(sectors, refusedEndSector);
        refusedEndSector = 0;
        System.arraycopy(nextPartialBlock, 0, partialBlock, 0, BLOCK_BYTES);
        locations.forEach(file::recordLocation);
        publishPayloadLocations(file, entries.subList(0, writtenCount));
        file.setEnd(endSector, entries.get(writtenCount - 1).entry().index());
        spareFileProvider.onSectorsWritten(endSector - writeStart);
        return writtenCount;
    }

    private void publishPayloadLocations(LogFile file, List<AppendEntry> entries) {
        int batchIndex = 0;
        int offset = 0;
        for (AppendEntry append : entries) {
            if (batchIndex < locations.size()
                    && locations.get(batchIndex).firstIndex() == append.entry().index()) {
                offset = locations.get(batchIndex++).sector() * Sectors.PAYLOAD_BYTES + BatchReader.HEADER_BYTES;
            }
            append.location().markSynced(file, offset + LogEntry.HEADER_BYTES);
            offset += append.entry().getEncodedLength();
        }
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

    private static void copyPartialBlock(Sectors sectors, int endSector, byte[] target) {
        int byteCount = (endSector - Sectors.alignDown(endSector)) * SECTOR_BYTES;
        int endOffset = (endSector - sectors.getFirstSector()) * SECTOR_BYTES;
        sectors.getBytes(endSector).get(endOffset - byteCount, target, 0, byteCount);
    }

    private LogFile getLastFile() {
        return Objects.requireNonNull(files.getLastUsedFile(), "a log without files begins with a reset");
    }

    private static int countSectors(int entryBytes) {
        return Sectors.countForPayload(BatchReader.HEADER_BYTES + entryBytes);
    }
}
