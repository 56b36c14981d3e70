package io.cinnabar.storage.checkpoint;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.List;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/** A range of an array that holds intact {@link DetailsRecords} by ascending id, and does not change. */
public final class VerifiedRecords {
    private final byte[] array;
    private final int offset;
    private final int byteCount;

    private VerifiedRecords(byte[] array, int offset, int byteCount) {
        this.array = array;
        this.offset = offset;
        this.byteCount = byteCount;
    }

    /** Throws as {@link DetailsRecords#verify} does. */
    public static VerifiedRecords verifyRange(byte[] array, int offset, int byteCount) {
        DetailsRecords.verify(array, offset, byteCount);
        return new VerifiedRecords(array, offset, byteCount);
    }

    /** Returns the records of {@code parts}, no two of which have an id in common. */
    public static VerifiedRecords mergeParts(List<VerifiedRecords> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        TreeMap<Long, VerifiedRecords> recordsById = new TreeMap<>();
        for (VerifiedRecords part : parts) {
            for (int next = part.offset; next < part.offset + part.byteCount; ) {
                int recordBytes = DetailsRecords.getRecordBytes(part.array, next);
                recordsById.put(
                        DetailsRecords.getId(part.array, next), new VerifiedRecords(part.array, next, recordBytes));
                next += recordBytes;
            }
        }
        ByteWriter merged = new ByteWriter();
        recordsById.values().forEach(record -> record.appendTo(merged));
        return new VerifiedRecords(merged.getArray(), 0, merged.getLength());
    }

    public byte[] getArray() {
        return array;
    }

    public int getOffset() {
        return offset;
    }

    public int getByteCount() {
        return byteCount;
    }

    public void appendTo(ByteWriter target) {
        target.writeBytes(array, offset, byteCount);
    }

    /**
     * Returns those of the ascending {@code ids} that have no record here.
     *
     * @throws MalformedMessageException if a record has none of the ids
     */
    public long[] listAbsentIds(long[] ids) {
        LongArrayList absentIds = new LongArrayList();
        int next = offset;
        int endOffset = offset + byteCount;
        for (long id : ids) {
            if (next < endOffset && DetailsRecords.getId(array, next) == id) {
                next += DetailsRecords.getRecordBytes(array, next);
            } else {
                absentIds.addLong(id);
            }
        }
        if (next < endOffset) {
            throw new MalformedMessageException("unexpected details with id=" + DetailsRecords.getId(array, next));
        }
        return absentIds.toLongArray();
    }
}
