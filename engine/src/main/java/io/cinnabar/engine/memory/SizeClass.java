package io.cinnabar.engine.memory;

import java.util.Comparator;
import java.util.TreeSet;

/**
 * The slabs of one block size. Sizes are the multiples of 64 bytes up to 1 KiB, and then eight for each power of two. A
 * slab whose blocks are all free returns its pages, so memory follows parts that grow from class to class.
 */
final class SizeClass {
    static final int MAX_BLOCK_BYTES = 8 << 10;

    private static final int MIN_STEP_SHIFT = 6;
    private static final int STEPS_SHIFT = 3;
    private static final int MAX_SLAB_BYTES = 16 << 10;

    static final int COUNT = getIndex(MAX_BLOCK_BYTES) + 1;

    private final PageAllocator pages;
    private final int blockBytes;
    private final int blockCount;

    /** The slabs that have a free block. The lowest is used first, which gives the others time to empty. */
    private final TreeSet<Slab> partialSlabs = new TreeSet<>(Comparator.comparingLong(Slab::getAddress));

    SizeClass(int index, PageAllocator pages) {
        this.pages = pages;
        this.blockBytes = getBlockBytes(index);
        // A power of two, with which every class fills whole pages.
        this.blockCount = Math.min(16, Integer.highestOneBit(MAX_SLAB_BYTES / blockBytes));
    }

    static int getIndex(int byteCount) {
        if (byteCount <= 0) {
            throw new IllegalArgumentException("byteCount=%d is not positive".formatted(byteCount));
        }
        int log2 = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(byteCount - 1);
        int stepShift = Math.max(MIN_STEP_SHIFT, log2 - STEPS_SHIFT);
        return ((stepShift - MIN_STEP_SHIFT) << STEPS_SHIFT) + ((byteCount - 1) >> stepShift);
    }

    static int getBlockBytes(int index) {
        int extraShift = Math.max(0, (index >> STEPS_SHIFT) - 1);
        return (index - (extraShift << STEPS_SHIFT) + 1) << (MIN_STEP_SHIFT + extraShift);
    }

    /** Stores {@code count} blocks at the start of {@code addresses}, the lowest of a slab last. */
    synchronized void allocateBlocks(long[] addresses, int count) {
        for (int index = count - 1; index >= 0; ) {
            if (partialSlabs.isEmpty()) {
                partialSlabs.add(pages.allocateSlab(blockBytes, blockCount));
            }
            Slab slab = partialSlabs.getFirst();
            while (index >= 0 && slab.hasFreeBlock()) {
                addresses[index--] = slab.allocateBlock();
            }
            if (!slab.hasFreeBlock()) {
                partialSlabs.removeFirst();
            }
        }
    }

    /** Frees the first {@code count} of {@code addresses}. */
    synchronized void freeBlocks(long[] addresses, int count) {
        for (int index = 0; index < count; index++) {
            Slab slab = pages.getSlab(addresses[index]);
            if (!slab.hasFreeBlock()) {
                partialSlabs.add(slab);
            }
            slab.freeBlock(addresses[index], blockBytes);
            if (slab.isUnused()) {
                partialSlabs.remove(slab);
                pages.freeSlab(slab);
            }
        }
    }
}
