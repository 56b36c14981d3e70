package io.cinnabar.engine.details;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.Extent;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.Long2ObjectHashMap;

/** Keeps details on the Java heap, for hosts without a data directory. It drops only those released for certain. */
public final class MemoryDetailsStore implements RecordStore {
    private static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(null);

    private record Release(long id, long position) {}

    private final Long2ObjectHashMap<byte[]> detailsById = new Long2ObjectHashMap<>();
    private final ArrayDeque<Release> releases = new ArrayDeque<>();
    private long liveBytes;

    @Override
    public synchronized void append(long id, byte[] array, int offset, int length, int checksum) {
        detailsById.put(id, Arrays.copyOfRange(array, offset, offset + length));
        liveBytes += length;
    }

    @Override
    public synchronized void release(long id, int garbageBytes, boolean isLastReference, long position) {
        liveBytes -= garbageBytes;
        if (isLastReference) {
            releases.add(new Release(id, position));
        }
    }

    @Override
    public synchronized CompletableFuture<?> read(long id, byte[] target, int targetOffset, int length) {
        byte[] details = detailsById.get(id);
        if (details == null || details.length != length) {
            throw new IllegalStateException("no details have id=%d and length=%d".formatted(id, length));
        }
        System.arraycopy(details, 0, target, targetOffset, length);
        return DONE;
    }

    @Override
    public synchronized boolean readRecord(long id, ByteWriter target) {
        byte[] details = detailsById.get(id);
        if (details != null) {
            DetailsRecords.writeHeader(target, id, details.length, Extent.computeChecksum(details, 0, details.length));
            target.writeBytes(details);
        }
        return details != null;
    }

    @Override
    public synchronized void setRetainedPosition(long position) {
        while (!releases.isEmpty() && releases.getFirst().position() <= position) {
            detailsById.remove(releases.removeFirst().id());
        }
    }

    @Override
    public synchronized long getLiveBytes() {
        return liveBytes;
    }
}
