package io.cinnabar.engine.memory;

import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Allocates runs of pages by best fit, and merges adjacent free runs. Only a request that no free run fits gets
 * untouched memory, from the end of the last region. Thread-safe.
 */
final class PageAllocator {
    static final int PAGE_BYTES = 4096;

    private static final int HUGE_PAGE_BYTES = HugePages.PAGE_BYTES;

    /** Address space only. The C library maps a block of this size by itself. */
    private static final long REGION_BYTES = 256L << 20;

    private record Run(long byteCount, long address) implements Comparable<Run> {
        /** Only the space in which an arena's aligned chunks fit counts as a reserve. */
        long getReserveBytes() {
            long end = (address + byteCount) & -Arena.CHUNK_BYTES;
            return Math.max(0, end - BitUtil.align(address, (long) Arena.CHUNK_BYTES));
        }

        @Override
        public int compareTo(Run other) {
            return byteCount != other.byteCount
                    ? Long.compare(byteCount, other.byteCount)
                    : Long.compare(address, other.address);
        }
    }

    private final TreeSet<Run> freeRunsBySize = new TreeSet<>();
    private final TreeMap<Long, Run> freeRunsByAddress = new TreeMap<>();
    private long untouchedAddress;
    private long untouchedEnd;
    private long footprintBytes;

    /** The long free runs, and what is being prefaulted. */
    private long readyBytes;

    /** {@code byteCount} is a multiple of the page size, and {@code alignment} a power of two up to 2 MiB. */
    long allocate(long byteCount, long alignment) {
        while (true) {
            long address = tryAllocate(byteCount, alignment);
            if (address != 0) {
                return address;
            }
            addPages(BitUtil.align(byteCount, (long) HUGE_PAGE_BYTES));
        }
    }

    /** Returns 0 if no free run fits. */
    private synchronized long tryAllocate(long byteCount, long alignment) {
        Run run = freeRunsBySize.ceiling(new Run(byteCount, 0));
        if (run != null && BitUtil.align(run.address, alignment) + byteCount > run.address + run.byteCount) {
            run = freeRunsBySize.ceiling(new Run(byteCount + alignment - PAGE_BYTES, 0));
        }
        if (run == null) {
            return 0;
        }
        removeRun(run);
        long address = BitUtil.align(run.address, alignment);
        addRun(new Run(address - run.address, run.address));
        addRun(new Run(run.address + run.byteCount - address - byteCount, address + byteCount));
        return address;
    }

    synchronized void free(long address, long byteCount) {
        long start = address;
        long end = address + byteCount;
        Map.Entry<Long, Run> previous = freeRunsByAddress.lowerEntry(end);
        long previousEnd = previous == null ? 0 : previous.getKey() + previous.getValue().byteCount;
        if (previousEnd > start) {
            throw new IllegalStateException(
                    "address=%x with byteCount=%d is already free".formatted(address, byteCount));
        }
        if (previous != null && previousEnd == start) {
            start = previous.getKey();
            removeRun(previous.getValue());
        }
        Run next = freeRunsByAddress.get(end);
        if (next != null) {
            end += next.byteCount;
            removeRun(next);
        }
        addRun(new Run(end - start, start));
    }

    boolean prefault(long reserveBytes) {
        synchronized (this) {
            if (readyBytes >= reserveBytes) {
                return false;
            }
        }
        addPages(HUGE_PAGE_BYTES);
        return true;
    }

    /**
     * Adds whole huge pages to the free runs. The last one is touched first, without the lock, so that threads that run
     * out of memory together fault on different pages. The others can only belong to one large block.
     */
    private void addPages(long byteCount) {
        long address;
        synchronized (this) {
            address = takeUntouched(byteCount);
            readyBytes += byteCount;
        }
        for (long offset = byteCount - HUGE_PAGE_BYTES; offset < byteCount; offset += PAGE_BYTES) {
            UnsafeApi.putByte(address + offset, (byte) 0);
        }
        synchronized (this) {
            readyBytes -= byteCount;
            free(address, byteCount);
        }
    }

    synchronized long getFootprintBytes() {
        return footprintBytes;
    }

    private long takeUntouched(long byteCount) {
        if (byteCount > untouchedEnd - untouchedAddress) {
            // The rest of the last region stays untouched, and so costs only address space.
            long regionBytes = Math.max(REGION_BYTES, byteCount);
            untouchedAddress =
                    BitUtil.align(UnsafeApi.allocateMemory(regionBytes + HUGE_PAGE_BYTES), (long) HUGE_PAGE_BYTES);
            untouchedEnd = untouchedAddress + regionBytes;
            HugePages.tryEnable(untouchedAddress, regionBytes);
        }
        footprintBytes += byteCount;
        untouchedAddress += byteCount;
        return untouchedAddress - byteCount;
    }

    private void addRun(Run run) {
        if (run.byteCount == 0) {
            return;
        }
        freeRunsBySize.add(run);
        freeRunsByAddress.put(run.address, run);
        readyBytes += run.getReserveBytes();
    }

    private void removeRun(Run run) {
        freeRunsBySize.remove(run);
        freeRunsByAddress.remove(run.address);
        readyBytes -= run.getReserveBytes();
    }
}
