package io.cinnabar.engine.memory;

import java.util.Arrays;
import org.agrona.BitUtil;

/**
 * Allocates the state's native memory, in blocks that are aligned to cache lines. Thread-safe.
 *
 * <p>The first touch of a page can stall a virtual machine's thread for milliseconds. Unlike {@code malloc}, this heap
 * lets another thread {@link #prefault} the memory that workers get next. Freed memory is reused, but not returned to
 * the system.
 */
public final class NativeHeap {
    /** The heap of this process. An engine that replaces another one reuses its memory. */
    public static final NativeHeap SHARED = new NativeHeap();

    /** Small blocks of different lifetimes never share a chunk, so freeing the short-lived ones leaves no holes. */
    public enum Lifetime {
        LONG,
        SHORT
    }

    private static final int ARENA_BITS = 5;
    private static final int ARENA_COUNT = 1 << ARENA_BITS;

    private final PageAllocator pages = new PageAllocator();
    private final Arena[] arenas = new Arena[Lifetime.values().length * ARENA_COUNT];

    NativeHeap() {
        Arrays.setAll(arenas, index -> new Arena(pages));
    }

    /** Returns the bytes that a block of at least {@code byteCount} bytes occupies, all of which may be used. */
    public static long getBlockBytes(long byteCount) {
        if (byteCount <= 0) {
            throw new IllegalArgumentException("byteCount=%d is not positive".formatted(byteCount));
        }
        long unitBytes = byteCount > Arena.MAX_BLOCK_BYTES ? PageAllocator.PAGE_BYTES : Arena.GRANULE_BYTES;
        return BitUtil.align(byteCount, unitBytes);
    }

    /**
     * Returns the address of a block with unspecified contents. {@code ownerKey}, a hash, selects a lock and a set of
     * chunks; the thread does not, because installers allocate what workers free.
     */
    public long allocate(long ownerKey, Lifetime lifetime, long byteCount) {
        long blockBytes = getBlockBytes(byteCount);
        return blockBytes > Arena.MAX_BLOCK_BYTES
                ? pages.allocate(blockBytes, PageAllocator.PAGE_BYTES)
                : getArena(ownerKey, lifetime).allocate((int) blockBytes);
    }

    /** Frees a block that was allocated with {@code ownerKey}, {@code lifetime} and {@code byteCount}. */
    public void free(long ownerKey, Lifetime lifetime, long address, long byteCount) {
        long blockBytes = getBlockBytes(byteCount);
        if (blockBytes > Arena.MAX_BLOCK_BYTES) {
            pages.free(address, blockBytes);
        } else {
            getArena(ownerKey, lifetime).free(address, (int) blockBytes);
        }
    }

    /**
     * Touches another 2 MiB for later allocations, unless {@code reserveBytes} are ready. Returns whether it did. Calls
     * on several threads run in parallel.
     */
    public boolean prefault(long reserveBytes) {
        return pages.prefault(reserveBytes);
    }

    /** Returns the bytes that have been allocated or prefaulted, whether or not they are in use now. */
    public long getFootprintBytes() {
        return pages.getFootprintBytes();
    }

    private Arena getArena(long ownerKey, Lifetime lifetime) {
        // Owners have mixed keys, so any of their bits spread them over the arenas.
        int hash = lifetime == Lifetime.LONG ? Long.hashCode(ownerKey) : (int) (ownerKey >>> (Long.SIZE - ARENA_BITS));
        return arenas[lifetime.ordinal() * ARENA_COUNT + (hash & (ARENA_COUNT - 1))];
    }
}
