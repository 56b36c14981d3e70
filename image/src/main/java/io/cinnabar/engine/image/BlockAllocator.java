package io.cinnabar.engine.image;

import java.util.BitSet;

/**
 * The allocator of an image, whose state is in the image too. It keeps a free list for each size class, and splits a
 * larger free block before it extends the image. Its choices are part of the stored format.
 *
 * <pre>
 *  64  i32  bytes in free blocks
 *  68  i32  per size class: the first free block, which starts with the offset of the next
 * 420  i32  bytes in free blocks at the last merge
 * </pre>
 */
final class BlockAllocator {
    static final int NO_CLASS = -1;

    /** Blocks of up to this many lines have their exact size. Above, each doubling has four sizes. */
    private static final int MAX_EXACT_LINES = 16;

    private static final int STEP_BITS = 2;
    private static final int MAX_BLOCK_BYTES = 1 << 28;
    private static final int CLASS_COUNT = getSizeClass(MAX_BLOCK_BYTES / Image.LINE_BYTES) + 1;
    private static final int FREE_BYTES_OFFSET = Image.HEADER_BYTES;
    private static final int FREE_LISTS_OFFSET = FREE_BYTES_OFFSET + Integer.BYTES;

    /** In the padding before the first block, which is zero in an image that was never merged. */
    private static final int MERGED_BYTES_OFFSET = getFreeListOffset(CLASS_COUNT);

    static final int FIRST_BLOCK_OFFSET = getBlockBytes(getFreeListOffset(CLASS_COUNT));

    private BlockAllocator() {}

    static int getBlockBytes(int byteCount) {
        return getClassBytes(getSizeClass(getLineCount(byteCount)));
    }

    static int getFreeBytes(Image image) {
        return image.getInt(FREE_BYTES_OFFSET);
    }

    static int allocate(Image image, int byteCount, boolean clears) {
        image.createHeader();
        int blockBytes = getBlockBytes(byteCount);
        int source = findFreeClass(image, byteCount);
        if (source == NO_CLASS) {
            image.recordExtension(blockBytes);
            return image.extend(blockBytes);
        }
        image.recordReuse(getClassBytes(source));
        int offset = image.getInt(getFreeListOffset(source));
        image.putInt(getFreeListOffset(source), image.getInt(offset));
        image.addInt(FREE_BYTES_OFFSET, -getClassBytes(source));
        freeRange(image, offset + blockBytes, getClassBytes(source) - blockBytes);
        if (clears) {
            image.clearBytes(offset, blockBytes);
        }
        return offset;
    }

    /** Returns the smallest size class with a free block of at least {@code byteCount} bytes, or {@link #NO_CLASS}. */
    static int findFreeClass(Image image, int byteCount) {
        for (int sizeClass = getSizeClass(getLineCount(byteCount));
                sizeClass < CLASS_COUNT && getFreeBytes(image) >= getClassBytes(sizeClass);
                sizeClass++) {
            if (image.getInt(getFreeListOffset(sizeClass)) != Image.NULL) {
                return sizeClass;
            }
        }
        return NO_CLASS;
    }

    static void free(Image image, int offset, int byteCount) {
        if (offset < FIRST_BLOCK_OFFSET || offset % Image.LINE_BYTES != 0) {
            throw new IllegalStateException("offset=%d is not that of a block".formatted(offset));
        }
        freeRange(image, offset, getBlockBytes(byteCount));
    }

    /** Returns by how much the free bytes differ from those at the last {@link #mergeFreeBlocks}. */
    static int countBytesChangedSinceMerge(Image image) {
        return Math.abs(getFreeBytes(image) - image.getInt(MERGED_BYTES_OFFSET));
    }

    /** Rebuilds the free lists, with each run of adjacent free blocks as the fewest blocks. */
    static void mergeFreeBlocks(Image image) {
        BitSet freeLines = new BitSet(image.getLength() >>> Image.LINE_SHIFT);
        for (int sizeClass = 0; sizeClass < CLASS_COUNT; sizeClass++) {
            int list = getFreeListOffset(sizeClass);
            for (int block = image.getInt(list); block != Image.NULL; block = image.getInt(block)) {
                freeLines.set(block >>> Image.LINE_SHIFT, (block + getClassBytes(sizeClass)) >>> Image.LINE_SHIFT);
            }
            image.putInt(list, Image.NULL);
        }
        image.putInt(FREE_BYTES_OFFSET, 0);
        for (int line = freeLines.nextSetBit(0); line >= 0; ) {
            int endLine = freeLines.nextClearBit(line);
            freeRange(image, line << Image.LINE_SHIFT, (endLine - line) << Image.LINE_SHIFT);
            line = freeLines.nextSetBit(endLine);
        }
        image.putInt(MERGED_BYTES_OFFSET, getFreeBytes(image));
    }

    /** Frees a range as the fewest blocks, largest first. */
    private static void freeRange(Image image, int firstOffset, int byteCount) {
        for (int offset = firstOffset, end = firstOffset + byteCount; offset < end; ) {
            int sizeClass = getSizeClass(Math.min(end - offset, MAX_BLOCK_BYTES) / Image.LINE_BYTES);
            sizeClass -= getClassBytes(sizeClass) > end - offset ? 1 : 0;
            image.putInt(offset, image.getInt(getFreeListOffset(sizeClass)));
            image.putInt(getFreeListOffset(sizeClass), offset);
            image.addInt(FREE_BYTES_OFFSET, getClassBytes(sizeClass));
            offset += getClassBytes(sizeClass);
        }
    }

    private static int getLineCount(int byteCount) {
        if (byteCount < 1 || byteCount > MAX_BLOCK_BYTES) {
            throw new IllegalArgumentException("byteCount=%d is outside 1..%d".formatted(byteCount, MAX_BLOCK_BYTES));
        }
        return Math.ceilDiv(byteCount, Image.LINE_BYTES);
    }

    /** Returns the smallest class whose blocks have at least {@code lineCount} lines. */
    private static int getSizeClass(int lineCount) {
        if (lineCount <= MAX_EXACT_LINES) {
            return lineCount - 1;
        }
        int doublingCount = Integer.numberOfLeadingZeros(MAX_EXACT_LINES) - Integer.numberOfLeadingZeros(lineCount - 1);
        int baseLines = MAX_EXACT_LINES << doublingCount;
        return MAX_EXACT_LINES + (doublingCount << STEP_BITS) + (lineCount - 1 - baseLines) / (baseLines >> STEP_BITS);
    }

    private static int getClassBytes(int sizeClass) {
        if (sizeClass < MAX_EXACT_LINES) {
            return (sizeClass + 1) * Image.LINE_BYTES;
        }
        int baseLines = MAX_EXACT_LINES << ((sizeClass - MAX_EXACT_LINES) >> STEP_BITS);
        int stepCount = (sizeClass - MAX_EXACT_LINES) % (1 << STEP_BITS) + 1;
        return (baseLines + stepCount * (baseLines >> STEP_BITS)) * Image.LINE_BYTES;
    }

    private static int getFreeListOffset(int sizeClass) {
        return FREE_LISTS_OFFSET + sizeClass * Integer.BYTES;
    }
}
