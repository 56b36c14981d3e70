package io.cinnabar.engine.memory;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Allocates runs of pages by best fit, and merges adjacent free runs. Only a request that no free run fits gets
 * untouched memory, from the end of the last region. Thread-safe.
 */
final class PageAllocator {
    private static final int PAGE_BYTES = 1024;
    private static final int HUGE_PAGE_BYTES = 2 << 20;

    /** Address space only. The C library maps a block of this size by itself, with huge pages if it is told to. */
    private static final long REGION_BYTES = 256L << 20;

    /** Shorter free runs fit few requests, so they do not count as a reserve. */
    private static final int MIN_RESERVE_RUN_BYTES = 256 << 10;

    private record Run(long byteCount, long address) implements Comparable<Run> {
        @Override
        public int compareTo(Run other) {
            return byteCount != other.byteCount
                    ? Long.compare(byteCount, other.byteCount)
                    : Long.compare(address, other.address);
        }
    }

    /** The end of a region is never the start of another, so no run spans two. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or exposed.
    private record Region(long start, long end, @Nullable Slab[] slabsByPage) {
        int getPage(long address) {
            return (int) ((address - start) / PAGE_BYTES);
        }
    }

    private final TreeSet<Run> freeRunsBySize = new TreeSet<>();
    private final TreeMap<Long, Run> freeRunsByAddress = new TreeMap<>();
    private volatile Region[] regions = {};
    private long untouchedAddress;
    private long untouchedEnd;
    private long footprintBytes;

    /** The long free runs, and what is being prefaulted. */
    private long readyBytes;

    static long roundUp(long byteCount) {
        return BitUtil.align(byteCount, (long) PAGE_BYTES);
    }

    /** {@code byteCount} is a multiple of the page size, here and in {@link #free}. */
    synchronized long allocate(long byteCount) {
        Run run = freeRunsBySize.ceiling(new Run(byteCount, 0));
        if (run == null) {
            return takeUntouched(byteCount);
        }
        removeRun(run);
        if (run.byteCount > byteCount) {
            addRun(new Run(run.byteCount - byteCount, run.address + byteCount));
        }
        return run.address;
    }

    synchronized void free(long address, long byteCount) {
        long start = address;
        long end = address + byteCount;
        Map.Entry<Long, Run> previous = freeRunsByAddress.lowerEntry(end);
        long previousEnd = previous == null ? 0 : previous.getKey() + previous.getValue().byteCount;
        if (previousEnd > start) {
            throw new IllegalStateException("address=%x with byteCount=%d is already free".formatted(address, byteCount));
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

    Slab allocateSlab(int blockBytes, int blockCount) {
        Slab slab = new Slab(allocate((long) blockBytes * blockCount), blockBytes, blockCount);
        mapPages(slab, slab);
        return slab;
    }

    void freeSlab(Slab slab) {
        mapPages(slab, null);
        free(slab.getAddress(), slab.getByteCount());
    }

    /** Returns the slab of an allocated block. */
    Slab getSlab(long address) {
        Region region = getRegion(address);
        Slab slab = region.slabsByPage[region.getPage(address)];
        if (slab == null) {
            throw new IllegalStateException("address=%x is not in a slab".formatted(address));
        }
        return slab;
    }

    boolean prefault(long reserveBytes) {
        long address;
        long byteCount;
        synchronized (this) {
            if (readyBytes >= reserveBytes) {
                return false;
            }
            byteCount = HUGE_PAGE_BYTES - untouchedAddress % HUGE_PAGE_BYTES;
            address = takeUntouched(byteCount);
            readyBytes += byteCount;
        }
        for (long offset = 0; offset < byteCount; offset += PAGE_BYTES) {
            UnsafeApi.putByte(address + offset, (byte) 0);
        }
        synchronized (this) {
            readyBytes -= byteCount;
            free(address, byteCount);
        }
        return true;
    }

    synchronized long getFootprintBytes() {
        return footprintBytes;
    }

    private long takeUntouched(long byteCount) {
        if (byteCount > untouchedEnd - untouchedAddress) {
            // The rest of the last region stays untouched, and so costs only address space.
            long regionBytes = Math.max(REGION_BYTES, BitUtil.align(byteCount, (long) HUGE_PAGE_BYTES));
            untouchedAddress =
                    BitUtil.align(UnsafeApi.allocateMemory(regionBytes + 2L * HUGE_PAGE_BYTES), (long) HUGE_PAGE_BYTES);
            untouchedEnd = untouchedAddress + regionBytes;
            Region[] extended = Arrays.copyOf(regions, regions.length + 1);
            extended[regions.length] =
                    new Region(untouchedAddress, untouchedEnd, new Slab[(int) (regionBytes / PAGE_BYTES)]);
            regions = extended;
        }
        footprintBytes += byteCount;
        untouchedAddress += byteCount;
        return untouchedAddress - byteCount;
    }

    private void mapPages(Slab slab, @Nullable Slab value) {
        Region region = getRegion(slab.getAddress());
        int firstPage = region.getPage(slab.getAddress());
        Arrays.fill(region.slabsByPage, firstPage, firstPage + slab.getByteCount() / PAGE_BYTES, value);
    }

    private Region getRegion(long address) {
        for (Region region : regions) {
            if (address >= region.start && address < region.end) {
                return region;
            }
        }
        throw new IllegalStateException("address=%x is not in this heap".formatted(address));
    }

    private void addRun(Run run) {
        freeRunsBySize.add(run);
        freeRunsByAddress.put(run.address, run);
        readyBytes += run.byteCount >= MIN_RESERVE_RUN_BYTES ? run.byteCount : 0;
    }

    private void removeRun(Run run) {
        freeRunsBySize.remove(run);
        freeRunsByAddress.remove(run.address);
        readyBytes -= run.byteCount >= MIN_RESERVE_RUN_BYTES ? run.byteCount : 0;
    }
}
