package io.cinnabar.benchmark.execution;

import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.protocol.ByteWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies details to a buffer and counts their garbage, as a replica does, but discards a full buffer where a replica
 * writes it to the disk. A store that keeps each record in memory would limit the rate of a parallel engine.
 */
final class WriteOnlyDetailsStore implements DetailsStore {
    private static final int BUFFER_BYTES = 4 << 20;

    private final ByteWriter buffer = new ByteWriter();
    private final AtomicLong liveBytes = new AtomicLong();

    @Override
    public synchronized void append(long id, byte[] array, int offset, int length, int checksum) {
        if (buffer.getLength() >= BUFFER_BYTES) {
            buffer.truncate(0);
        }
        buffer.writeLong(id).writeInt(length).writeInt(checksum).writeBytes(array, offset, length);
        liveBytes.addAndGet(length);
    }

    @Override
    public void release(long id, int garbageBytes, boolean isLastReference, long position) {
        liveBytes.addAndGet(-garbageBytes);
    }

    @Override
    public CompletableFuture<?> read(long id, byte[] target, int targetOffset, int length) {
        return CompletableFuture.failedFuture(
                new IllegalStateException("the details with id=%d were not kept".formatted(id)));
    }

    @Override
    public void setRetainedPosition(long position) {}

    @Override
    public long getLiveBytes() {
        return liveBytes.get();
    }
}
