package io.cinnabar.engine.memory;

/** Pages that are divided into up to 64 equal blocks. Guarded by the monitor of its {@link SizeClass}. */
final class Slab {
    private final long address;
    private final int blockBytes;
    private final int blockCount;
    private long freeMask;

    Slab(long address, int blockBytes, int blockCount) {
        this.address = address;
        this.blockBytes = blockBytes;
        this.blockCount = blockCount;
        this.freeMask = -1L >>> (Long.SIZE - blockCount);
    }

    long getAddress() {
        return address;
    }

    int getByteCount() {
        return blockBytes * blockCount;
    }

    boolean hasFreeBlock() {
        return freeMask != 0;
    }

    boolean isUnused() {
        return Long.bitCount(freeMask) == blockCount;
    }

    long allocateBlock() {
        int index = Long.numberOfTrailingZeros(freeMask);
        freeMask &= freeMask - 1;
        return address + (long) index * blockBytes;
    }

    void freeBlock(long blockAddress, int expectedBlockBytes) {
        int offset = (int) (blockAddress - address);
        long bit = 1L << (offset / blockBytes);
        if (blockBytes != expectedBlockBytes || offset % blockBytes != 0 || (freeMask & bit) != 0) {
            throw new IllegalStateException("blockAddress=%x is not an allocated block of expectedBlockBytes=%d"
                    .formatted(blockAddress, expectedBlockBytes));
        }
        freeMask |= bit;
    }
}
