package io.cinnabar.storage.checkpoint;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.StorageException;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One extent with {@link DetailsRecords} by ascending id, and then their sparse index. It has every details between its
 * first and last id that the state may refer to, and the runs of a checkpoint do not overlap. Thread-safe. Reads block,
 * need the file to be retained, and throw {@link DamagedFileException}.
 *
 * <p>The index has an {@code i64 id, i32 offset} for the first record of each block, and then its CRC-32C.
 *
 * <p>The records of a run that {@link #isInLogFile} are {@link DetailsLocators}, which its reads resolve.
 */
public final class DetailsRun {
    static final int ENCODED_BYTES = Extent.ENCODED_BYTES + 2 * Long.BYTES + 3 * Integer.BYTES;

    /** A point read copies this much from the page cache, and a loaded index takes 0.15% of the run's size. */
    private static final int BLOCK_BYTES = 8 << 10;

    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    /** A bulk read passes over this many unneeded blocks rather than start another read. */
    private static final int MAX_GAP_BLOCKS = 16;

    /** Bounds the scratch space of a bulk read. */
    private static final int MAX_READ_BYTES = 1 << 20;

    private static final ThreadLocal<ByteWriter> LOCATOR_SCRATCH = ThreadLocal.withInitial(ByteWriter::new);

    private final Extent extent;
    private final long firstId;
    private final long lastId;
    private final int recordBytes;
    private final int recordCount;
    private final @Nullable Located located;
    private final AtomicInteger garbageBytes;
    private volatile byte @Nullable [] loadedIndex;

    /** The size of the details that locators refer to, and their end in the log file. */
    private record Located(int detailsBytes, int endPosition) {}

    private DetailsRun(
            Extent extent,
            long firstId,
            long lastId,
            int recordBytes,
            int recordCount,
            int garbageBytes,
            @Nullable Located located) {
        this.located = located;
        this.extent = extent;
        this.firstId = firstId;
        this.lastId = lastId;
        this.recordBytes = recordBytes;
        this.recordCount = recordCount;
        this.garbageBytes = new AtomicInteger(garbageBytes);
    }

    /**
     * Writes at least one record as a run, without syncing, and leaves other bytes in {@code records}. The caller
     * receives a reference to the run's file.
     */
    public static DetailsRun write(FileAppender appender, ByteWriter records) {
        return writeRecords(appender, records, null);
    }

    private static DetailsRun writeRecords(FileAppender appender, ByteWriter records, @Nullable Located located) {
        int recordBytes = records.getLength();
        int recordCount = 0;
        long id = 0;
        for (int offset = 0, blockEnd = 0; offset < recordBytes; recordCount++) {
            id = DetailsRecords.getId(records.getArray(), offset);
            if (offset >= blockEnd) {
                records.writeLong(id).writeInt(offset);
                blockEnd = offset + BLOCK_BYTES;
            }
            offset += DetailsRecords.getRecordBytes(records.getArray(), offset);
        }
        records.writeInt(Extent.computeChecksum(records.getArray(), recordBytes, records.getLength() - recordBytes));
        byte[] array = records.getArray();
        Extent extent = appender.append(array, 0, records.getLength());
        DetailsRun run =
                new DetailsRun(extent, DetailsRecords.getId(array, 0), id, recordBytes, recordCount, 0, located);
        run.loadedIndex = Arrays.copyOfRange(array, recordBytes, records.getLength());
        return run;
    }

    /** Is {@link #write}, and syncs the run. */
    public static DetailsRun writeSynced(FileAppender appender, ByteWriter records) {
        DetailsRun run = write(appender, records);
        try {
            run.extent.sync();
        } catch (StorageException e) {
            run.getFile().release();
            throw e;
        }
        return run;
    }

    /**
     * Is {@link #writeSynced} for {@link DetailsLocators} that point into synced bytes of the log file {@code logName}, as all earlier
     * runs of {@code appender} must. Returns null if the run's file no longer leads to that log file.
     */
    public static @Nullable DetailsRun tryWriteLocators(FileAppender appender, ByteWriter locators, String logName) {
        byte[] array = locators.getArray();
        int detailsBytes = 0;
        long endPosition = 0;
        for (int offset = 0; offset < locators.getLength(); offset += DetailsRecords.getRecordBytes(array, offset)) {
            detailsBytes += DetailsLocators.getDetailsLength(array, offset);
            endPosition = Math.max(endPosition, DetailsLocators.getEndPosition(array, offset));
        }
        DetailsRun run = writeRecords(appender, locators, new Located(detailsBytes, Math.toIntExact(endPosition)));
        boolean isLinked = false;
        try {
            run.extent.sync();
            isLinked = run.getFile().tryLinkLogFile(logName);
            run.getLogFile().includeStoredBytes(endPosition);
        } finally {
            if (!isLinked) {
                run.getFile().release();
            }
        }
        return isLinked ? run : null;
    }

    /** Returns whether the details stay in the {@link DataFile#getLogFile} of the run's file. */
    public boolean isInLogFile() {
        return located != null;
    }

    /** Returns about the size that the run has with its details in it. */
    public int getContentBytes() {
        return located == null ? extent.length() : located.detailsBytes + recordCount * DetailsRecords.HEADER_BYTES;
    }

    public Extent getExtent() {
        return extent;
    }

    public DataFile getFile() {
        return extent.file();
    }

    public long getFirstId() {
        return firstId;
    }

    public long getLastId() {
        return lastId;
    }

    public int getRecordCount() {
        return recordCount;
    }

    /** Returns the bytes of the details, without their headers. */
    public int getDetailsBytes() {
        return located == null ? recordBytes - recordCount * DetailsRecords.HEADER_BYTES : located.detailsBytes;
    }

    /** Returns an estimate of the part of {@link #getDetailsBytes} that no segment refers to. */
    public int getGarbageBytes() {
        return garbageBytes.get();
    }

    /** Changes the estimate by {@code byteCount}, which may be negative, within the size of the details. */
    public void addGarbage(long byteCount) {
        garbageBytes.set(Math.clamp(getGarbageBytes() + byteCount, 0, getDetailsBytes()));
    }

    /** Returns this run without the ids above {@code position}, which is at least its first. */
    public DetailsRun truncate(long position) {
        return position >= lastId
                ? this
                : new DetailsRun(extent, firstId, position, recordBytes, recordCount, getGarbageBytes(), located);
    }

    /**
     * Reads the extent into {@code scratch}, and verifies each record too: its checksum dates from its command, whereas
     * that of the extent also covers bytes that changed in memory before they were written.
     */
    public void verify(ByteWriter scratch) {
        verify(scratch, _ -> {});
    }

    /** Is {@link #verify(ByteWriter)}, and passes the id of each record to {@code idConsumer}. */
    public void verify(ByteWriter scratch, LongConsumer idConsumer) {
        if (isInLogFile()) {
            readNeededRecords(scratch, id -> {
                idConsumer.accept(id);
                return true;
            });
            return;
        }
        extent.read(scratch);
        byte[] array = scratch.getArray();
        for (int offset = 0; offset < recordBytes; offset += DetailsRecords.getRecordBytes(array, offset)) {
            requireIntact(array, requireComplete(array, offset, recordBytes));
            idConsumer.accept(DetailsRecords.getId(array, offset));
        }
    }

    /** Replaces the content of {@code target} by the records up to the last id. It may omit those that are not needed. */
    public void readNeededRecords(ByteWriter target, LongPredicate isNeeded) {
        DetailsLocators locators = createLocators(/* isBulkRead= */ true);
        if (locators == null) {
            readOwnRecords(target);
            return;
        }
        ByteWriter scratch = LOCATOR_SCRATCH.get();
        readOwnRecords(scratch);
        target.truncate(0);
        byte[] array = scratch.getArray();
        for (int offset = 0; offset < scratch.getLength(); offset += DetailsRecords.getRecordBytes(array, offset)) {
            if (isNeeded.test(DetailsRecords.getId(array, offset))) {
                requireIntact(array, offset);
                locators.appendDetailsRecord(array, offset, target);
            }
        }
    }

    private void readOwnRecords(ByteWriter target) {
        extent.read(target);
        byte[] array = target.getArray();
        int end = 0;
        while (end < recordBytes && DetailsRecords.getId(array, requireComplete(array, end, recordBytes)) <= lastId) {
            end += DetailsRecords.getRecordBytes(array, end);
        }
        target.truncate(end);
    }

    /** Copies details that the state refers to, so their absence is damage. Reads through the page cache. */
    public void readDetails(long id, byte[] target, int targetOffset, int length, ByteWriter scratch) {
        byte[] index = getIndex();
        int block = findBlock(index, id);
        readBlocks(index, block, block, scratch, /* isCached= */ true);
        int offset = findRecord(scratch.getArray(), 0, scratch.getLength(), id);
        ByteWriter source = scratch;
        DetailsLocators locators = createLocators(/* isBulkRead= */ false);
        if (offset >= 0 && locators != null) {
            source = LOCATOR_SCRATCH.get();
            source.truncate(0);
            locators.appendDetailsRecord(scratch.getArray(), offset, source);
            offset = 0;
        }
        if (offset < 0 || DetailsRecords.getLength(source.getArray(), offset) != length) {
            throw reportAbsence(id);
        }
        System.arraycopy(source.getArray(), offset + DetailsRecords.HEADER_BYTES, target, targetOffset, length);
    }

    /**
     * Appends the records of the ascending ids from {@code ids[fromIndex]} on that one read of the file covers, until
     * {@code target} has {@code minLength} bytes. Returns the index of the first id that it neither appended nor skipped.
     */
    public int readRecords(
            long[] ids,
            int fromIndex,
            int toIndex,
            int minLength,
            ByteWriter target,
            ByteWriter scratch,
            MissingRecordHandler handler) {
        int found = Arrays.binarySearch(ids, fromIndex, toIndex, lastId);
        int endIndex = found >= 0 ? found + 1 : -found - 1;
        if (endIndex == fromIndex || target.getLength() >= minLength) {
            return fromIndex;
        }
        byte[] index;
        int block;
        try {
            index = getIndex();
            block = findBlock(index, ids[fromIndex]);
            int maxBlock = block + Math.min(minLength - target.getLength(), MAX_READ_BYTES) / BLOCK_BYTES;
            endIndex = findReadEnd(index, ids, fromIndex, endIndex, block, maxBlock);
            readBlocks(index, block, findBlock(index, ids[endIndex - 1]), scratch, /* isCached= */ false);
        } catch (DamagedFileException e) {
            Arrays.stream(ids, fromIndex, endIndex).forEach(id -> handler.skipDamaged(id, e));
            return endIndex;
        }
        byte[] array = scratch.getArray();
        int readOffset = getBlockOffset(index, block);
        DetailsLocators locators = createLocators(/* isBulkRead= */ endIndex - fromIndex > 1);
        int next = fromIndex;
        for (int offset = 0; next < endIndex && target.getLength() < minLength; next++) {
            // Each search stays within one block, so that a damaged length hides only the rest of that.
            block = advanceBlock(index, block, ids[next]);
            offset = Math.max(offset, getBlockOffset(index, block) - readOffset);
            try {
                int recordOffset = findRecord(array, offset, getBlockOffset(index, block + 1) - readOffset, ids[next]);
                if (recordOffset >= 0) {
                    offset = recordOffset + DetailsRecords.getRecordBytes(array, recordOffset);
                    if (locators == null) {
                        target.writeBytes(array, recordOffset, offset - recordOffset);
                    } else {
                        locators.appendDetailsRecord(array, recordOffset, target);
                    }
                } else if (!handler.skipAbsent(ids[next])) {
                    break;
                }
            } catch (DamagedFileException e) {
                handler.skipDamaged(ids[next], e);
            }
        }
        return next;
    }

    /** Marks the file as damaged, because it lacks details that the state refers to. */
    public DamagedFileException reportAbsence(long id) {
        return getFile().reportDamage(extent.offset(), "the run lacks the details with id=%d".formatted(id));
    }

    void encode(ByteWriter writer, boolean hasLogFiles) {
        extent.encode(writer);
        writer.writeLong(firstId).writeLong(lastId).writeInt(recordBytes).writeInt(recordCount);
        writer.writeInt(getGarbageBytes());
        if (hasLogFiles) {
            writer.writeInt(located == null ? 0 : located.detailsBytes)
                    .writeInt(located == null ? 0 : located.endPosition);
        }
    }

    static DetailsRun decode(ByteReader reader, Manifest.FileResolver files, boolean hasLogFiles) {
        DetailsRun run = new DetailsRun(
                Extent.decode(reader, id -> files.resolveFile(DataFile.Kind.DETAILS, id)),
                reader.readLong(),
                reader.readLong(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                hasLogFiles ? decodeLocated(reader) : null);
        Manifest.require(
                run.firstId <= run.lastId
                        && run.recordCount > 0
                        && run.recordBytes / DetailsRecords.HEADER_BYTES >= run.recordCount
                        && run.extent.length() - run.recordBytes > ENTRY_BYTES
                        && run.getGarbageBytes() >= 0,
                "a run of details");
        if (run.located != null) {
            if (run.getFile().getLogFile() == null) {
                DataFile logFile =
                        files.resolveFile(DataFile.Kind.LOG, run.getFile().getId());
                logFile.retain();
                run.getFile().setLogFile(logFile);
            }
            run.getLogFile().includeStoredBytes(run.located.endPosition);
        }
        return run;
    }

    private static @Nullable Located decodeLocated(ByteReader reader) {
        Located located = new Located(reader.readInt(), reader.readInt());
        Manifest.require(located.detailsBytes >= 0 && located.endPosition >= 0, "a run in a log file");
        return located.detailsBytes == 0 ? null : located;
    }

    private DataFile getLogFile() {
        return Objects.requireNonNull(getFile().getLogFile());
    }

    /** Returns null unless the run {@link #isInLogFile}. */
    private @Nullable DetailsLocators createLocators(boolean isBulkRead) {
        return located == null ? null : new DetailsLocators(getLogFile(), located.endPosition, isBulkRead);
    }

    /** Returns the offset of the verified record of {@code id} between the offsets, or -1 if no damage can hide it. */
    private int findRecord(byte[] array, int fromOffset, int endOffset, long id) {
        // The only record that can be that of the id, if its own id is damaged.
        int suspectOffset = -1;
        boolean isSuspectDamaged = false;
        for (int offset = fromOffset; offset < endOffset; offset += DetailsRecords.getRecordBytes(array, offset)) {
            long recordId = DetailsRecords.getId(array, requireComplete(array, offset, endOffset));
            if (recordId >= id && DetailsRecords.isIntact(array, offset)) {
                if (recordId == id) {
                    return offset;
                }
                break;
            }
            if (!isSuspectDamaged) {
                suspectOffset = offset;
                isSuspectDamaged = recordId >= id;
            }
        }
        if (suspectOffset >= 0) {
            requireIntact(array, suspectOffset);
        }
        return -1;
    }

    /** Returns the index of the first id that a read from {@code firstBlock} on should not cover. */
    private static int findReadEnd(byte[] index, long[] ids, int fromIndex, int toIndex, int firstBlock, int maxBlock) {
        int endIndex = fromIndex + 1;
        for (int lastBlock = firstBlock; endIndex < toIndex; endIndex++) {
            int block = advanceBlock(index, lastBlock, ids[endIndex]);
            if (block > maxBlock || block > lastBlock + MAX_GAP_BLOCKS) {
                break;
            }
            lastBlock = block;
        }
        return endIndex;
    }

    /** Is {@link #findBlock} for an id that is in {@code fromBlock} or soon after it. */
    private static int advanceBlock(byte[] index, int fromBlock, long id) {
        int block = fromBlock;
        while (block + 1 < getBlockCount(index) && getBlockId(index, block + 1) <= id) {
            block++;
        }
        return block;
    }

    private void requireIntact(byte[] array, int offset) {
        if (!DetailsRecords.isIntact(array, offset)) {
            long id = DetailsRecords.getId(array, offset);
            throw getFile().reportDamage(extent.offset(), "the details with id=%d fail their checksum".formatted(id));
        }
    }

    private int requireComplete(byte[] array, int offset, int endOffset) {
        if (!DetailsRecords.isComplete(array, offset, endOffset)) {
            throw getFile().reportDamage(extent.offset(), "a details record has an invalid length");
        }
        return offset;
    }

    private void readBlocks(byte[] index, int firstBlock, int lastBlock, ByteWriter target, boolean isCached) {
        int start = getBlockOffset(index, firstBlock);
        int byteCount = getBlockOffset(index, lastBlock + 1) - start;
        target.truncate(0);
        target.reserve(byteCount);
        getFile().read((long) extent.offset() + start, target.getArray(), byteCount, isCached);
    }

    private byte[] getIndex() {
        byte[] index = loadedIndex;
        if (index == null) {
            index = new byte[extent.length() - recordBytes];
            long position = (long) extent.offset() + recordBytes;
            getFile().read(position, index, index.length, /* isCached= */ false);
            int checksumOffset = index.length - Integer.BYTES;
            if (Bytes.getInt(index, checksumOffset) != Extent.computeChecksum(index, 0, checksumOffset)) {
                throw getFile().reportDamage(position, "the index of a run fails its checksum");
            }
            loadedIndex = index;
        }
        return index;
    }

    private int getBlockOffset(byte[] index, int block) {
        return block == getBlockCount(index) ? recordBytes : Bytes.getInt(index, block * ENTRY_BYTES + Long.BYTES);
    }

    private static int findBlock(byte[] index, long id) {
        int low = 0;
        for (int high = getBlockCount(index) - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (getBlockId(index, middle) <= id) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private static long getBlockId(byte[] index, int block) {
        return Bytes.getLong(index, block * ENTRY_BYTES);
    }

    private static int getBlockCount(byte[] index) {
        return index.length / ENTRY_BYTES;
    }
}
