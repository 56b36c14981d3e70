package io.cinnabar.engine.memory;

import java.util.Arrays;

/**
 * Allocates the state's native memory, in blocks that are aligned to cache lines. Thread-safe.
 *
 * <p>It replaces {@code malloc} for two reasons. The first touch of a page can stall a virtual machine's thread for
 * milliseconds, and here another thread can {@link #prefault} the memory that workers get next. And no metadata is
 * stored beside the blocks, so most calls have no cache miss. Freed memory is reused, but not returned to the system.
 */
public final class NativeHeap {
    /** The heap of this process. An engine that replaces another one reuses its memory. */
    public static final NativeHeap SHARED = new NativeHeap();

    private static final int CACHE_COUNT = 32;

    private final PageAllocator pages = new PageAllocator();
    private final SizeClass[] sizeClasses = new SizeClass[SizeClass.COUNT];
    private final BlockCache[] caches = new BlockCache[CACHE_COUNT];

    NativeHeap() {
        Arrays.setAll(sizeClasses, index -> new SizeClass(index, pages));
        Arrays.setAll(caches, index -> new BlockCache(sizeClasses));
    }

    /** Returns the bytes that a block of at least {@code byteCount} bytes occupies, all of which may be used. */
    public static long getBlockBytes(long byteCount) {
        return byteCount > SizeClass.MAX_BLOCK_BYTES
                ? PageAllocator.roundUp(byteCount)
                : SizeClass.getBlockBytes(SizeClass.getIndex((int) byteCount));
    }

    /** Returns the address of a block with unspecified contents. {@code byteCount} must be positive. */
    public long allocate(long byteCount) {
        return byteCount > SizeClass.MAX_BLOCK_BYTES
                ? pages.allocate(PageAllocator.roundUp(byteCount))
                : getCache().allocate(SizeClass.getIndex((int) byteCount));
    }

    /** Frees a block that was allocated with {@code byteCount}. */
    public void free(long address, long byteCount) {
        if (byteCount > SizeClass.MAX_BLOCK_BYTES) {
            pages.free(address, PageAllocator.roundUp(byteCount));
        } else {
            getCache().free(SizeClass.getIndex((int) byteCount), address);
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

    private BlockCache getCache() {
        return caches[(int) Thread.currentThread().threadId() & (CACHE_COUNT - 1)];
    }
}
