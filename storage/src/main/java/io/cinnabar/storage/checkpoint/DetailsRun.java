package io.cinnabar.storage.checkpoint;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One extent with {@link DetailsRecords} by ascending id, and then their sparse index. It has every details between its
 * first and last id that the state may refer to, and the runs of a checkpoint do not overlap. Thread-safe. Reads block,
 * need the file to be retained, and throw {@link DamagedFileException}.
 *
 * <p>The index has an {@code i64 id, i32 offset} for the first record of each block, and then its CRC-32C.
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

    private final Extent extent;
    private final long firstId;
    private final long lastId;
    private final int recordBytes;
    private final int recordCount;
    private final AtomicInteger garbageBytes;
    private volatile byte @Nullable [] loadedIndex;

    private DetailsRun(Extent extent, long firstId, long lastId, int recordBytes, int recordCount, int garbageBytes) {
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
        DetailsRun run = new DetailsRun(extent, DetailsRecords.getId(array, 0), id, recordBytes, recordCount, 0);
        run.loadedIndex = Arrays.copyOfRange(array, recordBytes, records.getLength());
        return run;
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
        return recordBytes - recordCount * DetailsRecords.HEADER_BYTES;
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
                : new DetailsRun(extent, firstId, position, recordBytes, recordCount, getGarbageBytes());
    }

    /**
     * Reads the extent into {@code scratch}, and verifies each record too: its checksum dates from its command, whereas
     * that of the extent also covers bytes that changed in memory before they were written.
     */
    public void verify(ByteWriter scratch) {
        extent.read(scratch);
        byte[] array = scratch.getArray();
        for (int offset = 0; offset < recordBytes; offset += DetailsRecords.getRecordBytes(array, offset)) {
            requireIntact(array, requireComplete(array, offset, recordBytes));
        }
    }

    /** Replaces the content of {@code target} by the records up to the last id. */
    public void readAll(ByteWriter target) {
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
        int offset = findRecord(scratch, 0, id);
        if (offset < 0 || DetailsRecords.getLength(scratch.getArray(), offset) != length) {
            throw reportAbsence(id);
        }
        System.arraycopy(scratch.getArray(), offset + DetailsRecords.HEADER_BYTES, target, targetOffset, length);
    }

    /**
     * Appends the records of ascending ids from {@code ids[fromIndex]} on, until {@code target} has {@code minLength}
     * bytes or this run lacks one. Returns the index of the first id that it did not append.
     */
    public int readRecords(
            long[] ids, int fromIndex, int toIndex, int minLength, ByteWriter target, ByteWriter scratch) {
        byte[] index = getIndex();
        int next = fromIndex;
        while (next < toIndex && ids[next] <= lastId && target.getLength() < minLength) {
            int firstBlock = findBlock(index, ids[next]);
            int lastBlock = firstBlock;
            int maxBlock = firstBlock + Math.min(minLength - target.getLength(), MAX_READ_BYTES) / BLOCK_BYTES;
            int end = next + 1;
            for (; end < toIndex && ids[end] <= lastId; end++) {
                int block = lastBlock;
                while (block + 1 < getBlockCount(index) && getBlockId(index, block + 1) <= ids[end]) {
                    block++;
                }
                if (block > maxBlock || block > lastBlock + MAX_GAP_BLOCKS) {
                    break;
                }
                lastBlock = block;
            }
            readBlocks(index, firstBlock, lastBlock, scratch, /* isCached= */ false);
            for (int offset = 0; next < end && target.getLength() < minLength; next++) {
                offset = findRecord(scratch, offset, ids[next]);
                if (offset < 0) {
                    extent.read(scratch); // Throws if damage hides the id.
                    return next;
                }
                int byteCount = DetailsRecords.getRecordBytes(scratch.getArray(), offset);
                target.writeBytes(scratch.getArray(), offset, byteCount);
                offset += byteCount;
            }
        }
        return next;
    }

    /** Marks the file as damaged, because it lacks details that the state refers to. */
    public DamagedFileException reportAbsence(long id) {
        return getFile().reportDamage(extent.offset(), "the run lacks the details with id=%d".formatted(id));
    }

    void encode(ByteWriter writer) {
        extent.encode(writer);
        writer.writeLong(firstId).writeLong(lastId).writeInt(recordBytes).writeInt(recordCount);
        writer.writeInt(getGarbageBytes());
    }

    static DetailsRun decode(ByteReader reader, LongFunction<DataFile> filesById) {
        DetailsRun run = new DetailsRun(
                Extent.decode(reader, filesById),
                reader.readLong(),
                reader.readLong(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt());
        Manifest.require(
                run.firstId <= run.lastId
                        && run.recordCount > 0
                        && run.recordBytes / DetailsRecords.HEADER_BYTES >= run.recordCount
                        && run.extent.length() - run.recordBytes > ENTRY_BYTES
                        && run.getGarbageBytes() >= 0,
                "a run of details");
        return run;
    }

    /** Returns the offset of the verified record of {@code id}, at or after {@code fromOffset}, or -1. */
    private int findRecord(ByteWriter records, int fromOffset, long id) {
        byte[] array = records.getArray();
        int end = records.getLength();
        for (int offset = fromOffset; offset < end; offset += DetailsRecords.getRecordBytes(array, offset)) {
            if (DetailsRecords.getId(array, requireComplete(array, offset, end)) == id) {
                requireIntact(array, offset);
                return offset;
            }
        }
        return -1;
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
