package io.cinnabar.engine.memory;

import java.util.Arrays;

/** A few free blocks of each size class. Threads rarely share a cache, so its monitor is rarely contended. */
final class BlockCache {
    private static final int MAX_BLOCK_COUNT = 32;
    private static final int MAX_BYTES_PER_CLASS = 64 << 10;
    private static final long[] NO_BLOCKS = {};

    private final SizeClass[] sizeClasses;
    private final long[][] stacks = new long[SizeClass.COUNT][];
    private final int[] counts = new int[SizeClass.COUNT];

    BlockCache(SizeClass[] sizeClasses) {
        this.sizeClasses = sizeClasses;
        Arrays.fill(stacks, NO_BLOCKS);
    }

    synchronized long allocate(int classIndex) {
        long[] stack = getStack(classIndex);
        if (counts[classIndex] == 0) {
            sizeClasses[classIndex].allocateBlocks(stack, stack.length / 2);
            counts[classIndex] = stack.length / 2;
        }
        return stack[--counts[classIndex]];
    }

    synchronized void free(int classIndex, long address) {
        long[] stack = getStack(classIndex);
        if (counts[classIndex] == stack.length) {
            int half = stack.length / 2;
            sizeClasses[classIndex].freeBlocks(stack, half);
            counts[classIndex] -= half;
            System.arraycopy(stack, half, stack, 0, counts[classIndex]);
        }
        stack[counts[classIndex]++] = address;
    }

    private long[] getStack(int classIndex) {
        if (stacks[classIndex] == NO_BLOCKS) {
            stacks[classIndex] =
                    new long[Math.min(MAX_BLOCK_COUNT, MAX_BYTES_PER_CLASS / SizeClass.getBlockBytes(classIndex))];
        }
        return stacks[classIndex];
    }
}
