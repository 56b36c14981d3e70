package io.cinnabar.engine.details;

import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.log.PayloadLocation;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The buffers whose details are not yet in a file, and some spare ones. Not thread-safe. */
final class DetailsBuffers {
    private final int bufferBytes;
    private final int maxSpareCount;
    private final TreeMap<Long, DetailsBuffer> buffersByFirstId = new TreeMap<>();
    private final ArrayDeque<DetailsBuffer> spareBuffers = new ArrayDeque<>();
    private @Nullable DetailsBuffer openBuffer;

    DetailsBuffers(int bufferBytes, int maxSpareCount) {
        this.bufferBytes = bufferBytes;
        this.maxSpareCount = maxSpareCount;
    }

    int getCount() {
        return buffersByFirstId.size();
    }

    long getAllocatedBytes() {
        return (long) (getCount() + spareBuffers.size()) * bufferBytes;
    }

    /** Adds details with the highest id so far, and returns whether they started another buffer. */
    boolean add(long id, byte[] array, int offset, int length, int checksum, int purgeEpoch) {
        DetailsBuffer buffer = openBuffer;
        if (buffer != null && buffer.hasCapacity(length)) {
            buffer.add(id, array, offset, length, checksum);
            return false;
        }
        int recordBytes = DetailsRecords.HEADER_BYTES + length;
        buffer = recordBytes > bufferBytes || spareBuffers.isEmpty()
                ? new DetailsBuffer(Math.max(bufferBytes, recordBytes))
                : spareBuffers.removeLast();
        buffer.reset(purgeEpoch);
        buffer.add(id, array, offset, length, checksum);
        buffersByFirstId.put(id, buffer);
        openBuffer = buffer;
        return true;
    }

    /** See {@link DetailsBuffer#setLastSource}. It directly follows {@link #add}. */
    void setLastSource(PayloadLocation payload, int offset) {
        Objects.requireNonNull(openBuffer).setLastSource(payload, offset);
    }

    /** Returns the only buffer that can have {@code id}. */
    @Nullable
    DetailsBuffer findBuffer(long id) {
        Map.Entry<Long, DetailsBuffer> entry = buffersByFirstId.floorEntry(id);
        return entry == null ? null : entry.getValue();
    }

    /** Returns the oldest buffer, to which nothing more is added, or null if it has no id up to {@code position}. */
    @Nullable
    DetailsBuffer sealOldest(long position) {
        Map.Entry<Long, DetailsBuffer> oldest = buffersByFirstId.firstEntry();
        if (oldest == null || oldest.getKey() > position) {
            return null;
        }
        if (oldest.getValue() == openBuffer) {
            openBuffer = null;
        }
        return oldest.getValue();
    }

    /** See {@link FileDetailsStore#keepBufferedDetails}. */
    void keepDetailsAt(long position) {
        buffersByFirstId.headMap(position, true).values().forEach(buffer -> buffer.keepDetailsAt(position));
    }

    /** Removes a sealed buffer. */
    void recycle(DetailsBuffer buffer) {
        buffersByFirstId.remove(buffer.getFirstId());
        if (spareBuffers.size() < maxSpareCount) {
            spareBuffers.add(buffer);
        } else {
            buffer.free();
        }
    }

    void freeAll() {
        openBuffer = null;
        List.copyOf(buffersByFirstId.values()).forEach(this::recycle);
        spareBuffers.forEach(DetailsBuffer::free);
        spareBuffers.clear();
    }
}
