package io.cinnabar.benchmark.system;

import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.memory.NativeHeap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Keeps details in native memory, for benchmarks that hold gigabytes of them without a data directory. It drops only
 * those released for certain.
 */
public final class NativeDetailsStore implements DetailsStore, AutoCloseable {
    private static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(null);
    private static final int PAGE_CAPACITY = 4096;
    private static final long DROPPED = 0;

    private record Release(long id, long position) {}

    private final TreeMap<Long, Page> pagesByFirstId = new TreeMap<>();
    private final ArrayDeque<Release> releases = new ArrayDeque<>();
    private @Nullable Page openPage;
    private volatile long retainedPosition;
    private long liveBytes;

    @Override
    public synchronized void append(long id, byte[] array, int offset, int length, int checksum) {
        Objects.checkFromIndexSize(offset, length, array.length);
        if (openPage == null || openPage.count == openPage.ids.length) {
            openPage = new Page();
            pagesByFirstId.put(id, openPage);
        }
        long address = NativeHeap.SHARED.allocate(0, NativeHeap.Lifetime.LONG, length);
        UnsafeApi.copyMemory(array, BufferUtil.ARRAY_BASE_OFFSET + offset, null, address, length);
        openPage.add(id, address, length);
        liveBytes += length;
    }

    @Override
    public synchronized void release(long id, int garbageBytes, boolean isLastReference, long position) {
        liveBytes -= garbageBytes;
        if (isLastReference) {
            releases.add(new Release(id, position));
        }
        while (!releases.isEmpty() && releases.getFirst().position() <= retainedPosition) {
            drop(releases.removeFirst().id());
        }
    }

    @Override
    public synchronized CompletableFuture<?> read(long id, byte[] target, int targetOffset, int length) {
        Objects.checkFromIndexSize(targetOffset, length, target.length);
        Page page = findPage(id).getValue();
        int slot = page.findSlot(id);
        if (page.lengths[slot] != length) {
            throw new IllegalStateException("the details with id=%d do not have length=%d".formatted(id, length));
        }
        UnsafeApi.copyMemory(null, page.addresses[slot], target, BufferUtil.ARRAY_BASE_OFFSET + targetOffset, length);
        return DONE;
    }

    @Override
    public void setRetainedPosition(long position) {
        retainedPosition = position;
    }

    @Override
    public long getLiveBytes() {
        return liveBytes;
    }

    @Override
    public synchronized void close() {
        for (Page page : pagesByFirstId.values()) {
            for (int slot = 0; slot < page.count; slot++) {
                page.freeSlot(slot);
            }
        }
        pagesByFirstId.clear();
        releases.clear();
        openPage = null;
    }

    private void drop(long id) {
        Map.Entry<Long, Page> entry = findPage(id);
        Page page = entry.getValue();
        page.freeSlot(page.findSlot(id));
        if (page != openPage && page.droppedCount > page.count / 2) {
            page.compact();
            if (page.count == 0) {
                pagesByFirstId.remove(entry.getKey());
            }
        }
    }

    private Map.Entry<Long, Page> findPage(long id) {
        return Objects.requireNonNull(pagesByFirstId.floorEntry(id), "an id precedes all details");
    }

    /** Details by ascending id. */
    private static final class Page {
        long[] ids = new long[PAGE_CAPACITY];
        long[] addresses = new long[PAGE_CAPACITY];
        int[] lengths = new int[PAGE_CAPACITY];
        int count;
        int droppedCount;

        void add(long id, long address, int length) {
            ids[count] = id;
            addresses[count] = address;
            lengths[count++] = length;
        }

        int findSlot(long id) {
            int slot = Arrays.binarySearch(ids, 0, count, id);
            if (slot < 0 || addresses[slot] == DROPPED) {
                throw new IllegalStateException("no details have id=%d".formatted(id));
            }
            return slot;
        }

        void freeSlot(int slot) {
            if (addresses[slot] != DROPPED) {
                NativeHeap.SHARED.free(0, NativeHeap.Lifetime.LONG, addresses[slot], lengths[slot]);
                addresses[slot] = DROPPED;
                droppedCount++;
            }
        }

        void compact() {
            int oldCount = count;
            count = 0;
            droppedCount = 0;
            for (int slot = 0; slot < oldCount; slot++) {
                if (addresses[slot] != DROPPED) {
                    add(ids[slot], addresses[slot], lengths[slot]);
                }
            }
            ids = Arrays.copyOf(ids, count);
            addresses = Arrays.copyOf(addresses, count);
            lengths = Arrays.copyOf(lengths, count);
        }
    }
}
