package io.cinnabar.engine.details;

import io.cinnabar.storage.checkpoint.DetailsRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.Long2ObjectHashMap;

/** The reads that wait for their details to arrive from a peer. Thread-safe; futures complete outside its monitor. */
final class PendingReads {
    private record Read(byte[] target, int targetOffset, int length, CompletableFuture<?> future) {}

    private final Long2ObjectHashMap<List<Read>> readsById = new Long2ObjectHashMap<>();

    /** Returns whether this is the only read that waits for {@code id}. */
    synchronized boolean add(long id, byte[] target, int targetOffset, int length, CompletableFuture<?> future) {
        List<Read> reads = readsById.computeIfAbsent(id, (long _) -> new ArrayList<>());
        reads.add(new Read(target, targetOffset, length, future));
        return reads.size() == 1;
    }

    /** Completes the reads of the verified {@link DetailsRecords} between the offsets. */
    void complete(byte[] array, int offset, int endOffset) {
        for (int next = offset; next < endOffset && !isEmpty(); next += DetailsRecords.getRecordBytes(array, next)) {
            long id = DetailsRecords.getId(array, next);
            int length = DetailsRecords.getLength(array, next);
            for (Read read : take(id)) {
                if (read.length == length) {
                    System.arraycopy(array, next + DetailsRecords.HEADER_BYTES, read.target, read.targetOffset, length);
                    read.future.complete(null);
                } else {
                    read.future.completeExceptionally(new IllegalStateException(
                            "the details with id=%d have length=%d, expected %d".formatted(id, length, read.length)));
                }
            }
        }
    }

    synchronized boolean contains(long id) {
        return readsById.containsKey(id);
    }

    void cancel(long id) {
        take(id).forEach(PendingReads::cancelRead);
    }

    void cancelAll() {
        List<Read> reads = new ArrayList<>();
        synchronized (this) {
            readsById.values().forEach(reads::addAll);
            readsById.clear();
        }
        reads.forEach(PendingReads::cancelRead);
    }

    private static void cancelRead(Read read) {
        read.future.completeExceptionally(new CancellationException("no details will arrive"));
    }

    private synchronized boolean isEmpty() {
        return readsById.isEmpty();
    }

    private synchronized List<Read> take(long id) {
        return Objects.requireNonNullElse(readsById.remove(id), List.of());
    }
}
