package io.cinnabar.engine.details;

import io.cinnabar.storage.checkpoint.DetailsRecords;
import java.util.ArrayList;
import java.util.Arrays;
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

    /**
     * Completes the reads that were added before this call for the verified {@link DetailsRecords} between the offsets,
     * whose ids ascend.
     * All threads of a transfer call it at once, so it takes the monitor only for the records that a read waits for.
     */
    void complete(byte[] array, int offset, int endOffset) {
        long[] waitingIds = listIds();
        Arrays.sort(waitingIds);
        int next = offset;
        for (long id : waitingIds) {
            while (next < endOffset && DetailsRecords.getId(array, next) < id) {
                next += DetailsRecords.getRecordBytes(array, next);
            }
            if (next < endOffset && DetailsRecords.getId(array, next) == id) {
                completeReads(id, array, next);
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

    private void completeReads(long id, byte[] array, int offset) {
        int length = DetailsRecords.getLength(array, offset);
        for (Read read : take(id)) {
            if (read.length == length) {
                System.arraycopy(array, offset + DetailsRecords.HEADER_BYTES, read.target, read.targetOffset, length);
                read.future.complete(null);
            } else {
                read.future.completeExceptionally(new IllegalStateException(
                        "the details with id=%d have length=%d, expected %d".formatted(id, length, read.length)));
            }
        }
    }

    private static void cancelRead(Read read) {
        read.future.completeExceptionally(new CancellationException("no details will arrive"));
    }

    private synchronized long[] listIds() {
        long[] ids = new long[readsById.size()];
        Long2ObjectHashMap<List<Read>>.KeyIterator keys = readsById.keySet().iterator();
        for (int index = 0; index < ids.length; index++) {
            ids[index] = keys.nextLong();
        }
        return ids;
    }

    private synchronized List<Read> take(long id) {
        return Objects.requireNonNullElse(readsById.remove(id), List.of());
    }
}
