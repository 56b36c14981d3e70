package io.cinnabar.engine.image;

import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/**
 * The mutable state of one partition: little-endian bytes at int offsets, of which a state machine {@link #allocate}s
 * blocks. Its content depends only on the log, so it is equal on all replicas.
 *
 * <p>One thread at a time owns an image, and only that thread may call a method that is not marked thread-safe. A
 * value of up to 8 bytes must not cross a line, which natural alignment within a block guarantees.
 */
public final class Image {
    /** The unit of allocation, of change tracking and of transfer. */
    public static final int LINE_BYTES = 64;

    public static final int LINE_SHIFT = Integer.numberOfTrailingZeros(LINE_BYTES);
    public static final int MAX_LENGTH = Integer.MAX_VALUE & -(1 << 21);

    /** No block has this offset. */
    public static final int NULL = 0;

    /** The bytes at offset 0 that belong to the owner of the image. */
    public static final int HEADER_BYTES = LINE_BYTES;

    /** Entries of format version 3 that passed this length stopped the release that wrote them. */
    private static final int THIRD_MAX_LENGTH = Integer.MAX_VALUE & -(1 << 22);

    private static final int FULL_LENGTH = THIRD_MAX_LENGTH - (256 << 20);

    /** Room for all that one command and the following sweeps allocate. */
    private static final int MARGIN_BYTES = 32 << 20;

    private static final int EXHAUSTED_LENGTH = THIRD_MAX_LENGTH - MARGIN_BYTES;

    /** Up to this length, a command is admitted if its small blocks fit into free ones. Larger ones extend the image. */
    private static final int MAX_REUSE_LENGTH = EXHAUSTED_LENGTH + (8 << 20);

    /** The room above it is twice the used ids that a retirement can add. */
    private static final int MAX_RETIREMENT_LENGTH = EXHAUSTED_LENGTH + (16 << 20);

    private static final int RESULT_CHUNK_BYTES = 1024;

    static {
        // Compiled code does not cover a class that is not initialized, so the first snapshot would discard all of it.
        UnsafeApi.ensureClassInitialized(UndoLog.class);
    }

    private final ImageMemory memory = new ImageMemory();

    // For a page of records, and for a chunk of stored results: the blocks that make up most of an image.
    private final FragmentEstimate recordFragments = new FragmentEstimate(512);
    private final FragmentEstimate resultFragments = new FragmentEstimate(RESULT_CHUNK_BYTES);

    // Copies of the fields of memory that every access needs.
    private long address;
    private long dirtyBitsAddress;
    private int length;

    /** The length, or 0 during a read, so that the bounds check of a write covers both conditions. */
    private int writableLength;

    private boolean isWritable = true;
    private int usedBytes;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private int loadedSum;

    public int getLength() {
        return length;
    }

    /** Returns the bytes that are not free. Thread-safe, and then possibly outdated. */
    public int getUsedBytes() {
        return usedBytes;
    }

    /** Returns an upper bound on the free bytes that can hold records. Not state. Thread-safe, as {@link #getUsedBytes}. */
    public int getRecordRoomBytes() {
        return Math.max(0, length - usedBytes - recordFragments.getFragmentBytes());
    }

    /** Is {@link #getRecordRoomBytes} for stored results, which need larger blocks. */
    public int getResultRoomBytes() {
        return Math.max(0, length - usedBytes - resultFragments.getFragmentBytes());
    }

    /** Returns whether a state machine must refuse commands that add to this image. */
    public boolean isFull() {
        return length >= FULL_LENGTH && BlockAllocator.getFreeBytes(this) < THIRD_MAX_LENGTH - FULL_LENGTH;
    }

    /** Is {@link #isFull} for a block of {@code byteCount} bytes. Smaller free blocks are no room. */
    public boolean isFullFor(int byteCount, ImageRules rules) {
        return isFull() || (length >= FULL_LENGTH && rules.hasImageReserve() && !hasFreeBlock(byteCount));
    }

    /**
     * Returns whether the reserve of a full image is used up, so that commands must be refused. The length never
     * decreases, so from format version 5 free blocks restore the reserve.
     */
    public boolean isExhausted(ImageRules rules) {
        if (length <= (rules.hasImageReserve() ? EXHAUSTED_LENGTH : THIRD_MAX_LENGTH)) {
            return false;
        }
        return !rules.restoresImageReserve()
                || !hasFreeBlock(length <= MAX_REUSE_LENGTH ? RESULT_CHUNK_BYTES : MARGIN_BYTES);
    }

    /** Returns whether an {@link #isExhausted exhausted} image still admits administrative commands that add no content. */
    public boolean hasCapacityForRetirement(ImageRules rules) {
        return rules.restoresImageReserve() && length <= MAX_RETIREMENT_LENGTH;
    }

    /**
     * Merges the adjacent free blocks of an {@link #isExhausted exhausted} image. That visits every free block, so only a
     * sweep repeats it after a small change.
     */
    public void mergeFreeBlocksIfExhausted(ImageRules rules, boolean isSweep) {
        if (isExhausted(rules)
                && rules.restoresImageReserve()
                && BlockAllocator.countBytesChangedSinceMerge(this) >= (isSweep ? LINE_BYTES : MARGIN_BYTES)) {
            BlockAllocator.mergeFreeBlocks(this);
            recordFragments.clear();
            resultFragments.clear();
        }
    }

    /** Returns the offset of a zeroed block of at least {@code byteCount} bytes, which starts a line. */
    public int allocate(int byteCount) {
        int offset = BlockAllocator.allocate(this, byteCount, true);
        updateUsedBytes();
        return offset;
    }

    /** Is {@link #allocate} without the zeroing: the block has what was last stored there, equally on all replicas. */
    public int allocateUncleared(int byteCount) {
        int offset = BlockAllocator.allocate(this, byteCount, false);
        updateUsedBytes();
        return offset;
    }

    /** Gives an empty image its header, as the first allocation does. */
    public void createHeader() {
        if (length == 0) {
            extend(BlockAllocator.FIRST_BLOCK_OFFSET);
            updateUsedBytes();
        }
    }

    /** Frees a block that was allocated with {@code byteCount}. */
    public void free(int offset, int byteCount) {
        BlockAllocator.free(this, offset, byteCount);
        updateUsedBytes();
    }

    /** Returns the bytes that a block of {@code byteCount} bytes occupies, all of which may be used. */
    public static int getBlockBytes(int byteCount) {
        return BlockAllocator.getBlockBytes(byteCount);
    }

    public byte getByte(int offset) {
        return UnsafeApi.getByte(locateRead(offset, Byte.BYTES));
    }

    public int getUnsignedByte(int offset) {
        return Byte.toUnsignedInt(getByte(offset));
    }

    public char getChar(int offset) {
        return UnsafeApi.getChar(locateRead(offset, Character.BYTES));
    }

    public int getInt(int offset) {
        return UnsafeApi.getInt(locateRead(offset, Integer.BYTES));
    }

    public long getLong(int offset) {
        return UnsafeApi.getLong(locateRead(offset, Long.BYTES));
    }

    public void putByte(int offset, byte value) {
        UnsafeApi.putByte(locateWrite(offset, Byte.BYTES), value);
    }

    public void putChar(int offset, char value) {
        UnsafeApi.putChar(locateWrite(offset, Character.BYTES), value);
    }

    public void putInt(int offset, int value) {
        UnsafeApi.putInt(locateWrite(offset, Integer.BYTES), value);
    }

    public void putLong(int offset, long value) {
        UnsafeApi.putLong(locateWrite(offset, Long.BYTES), value);
    }

    public void addInt(int offset, int delta) {
        long target = locateWrite(offset, Integer.BYTES);
        UnsafeApi.putInt(target, UnsafeApi.getInt(target) + delta);
    }

    /** Returns the bitwise OR of {@code count} adjacent longs. */
    public long orLongs(int offset, int count) {
        long first = locateRead(offset, count * Long.BYTES);
        long union = 0;
        for (long target = first + (long) count * Long.BYTES; target > first; ) {
            target -= Long.BYTES;
            union |= UnsafeApi.getLong(target);
        }
        return union;
    }

    /** Replaces the bits in {@code mask} of {@code count} adjacent longs by those of {@code bits}. */
    public void putLongBits(int offset, int count, long mask, long bits) {
        long first = locateRangeWrite(offset, count * Long.BYTES);
        for (long target = first + (long) count * Long.BYTES; target > first; ) {
            target -= Long.BYTES;
            UnsafeApi.putLong(target, (UnsafeApi.getLong(target) & ~mask) | (bits & mask));
        }
    }

    public void getBytes(int offset, byte[] target, int targetOffset, int byteCount) {
        Objects.checkFromIndexSize(targetOffset, byteCount, target.length);
        UnsafeApi.copyMemory(
                null, locateRead(offset, byteCount), target, BufferUtil.ARRAY_BASE_OFFSET + targetOffset, byteCount);
    }

    public void putBytes(int offset, byte[] source, int sourceOffset, int byteCount) {
        Objects.checkFromIndexSize(sourceOffset, byteCount, source.length);
        long target = locateRangeWrite(offset, byteCount);
        UnsafeApi.copyMemory(source, BufferUtil.ARRAY_BASE_OFFSET + sourceOffset, null, target, byteCount);
    }

    /** Copies a range within the image. The ranges may overlap. */
    public void moveBytes(int sourceOffset, int targetOffset, int byteCount) {
        long target = locateRangeWrite(targetOffset, byteCount);
        UnsafeApi.copyMemory(locateRead(sourceOffset, byteCount), target, byteCount);
    }

    public void clearBytes(int offset, int byteCount) {
        UnsafeApi.setMemory(locateRangeWrite(offset, byteCount), byteCount, (byte) 0);
    }

    /** Has {@code prefetcher} load the line of {@code offset}, which may be out of bounds. */
    public void prefetch(int offset, Prefetcher prefetcher) {
        if (Integer.compareUnsigned(offset, length) < 0) {
            prefetcher.addAddress(address + offset);
        }
    }

    /** As {@link #prefetch}, and also loads the dirty bit that a write to the line tests. */
    public void prefetchForWrite(int offset, Prefetcher prefetcher) {
        if (Integer.compareUnsigned(offset, length) < 0) {
            prefetcher.addAddress(address + offset);
            prefetcher.addAddress(locateDirtyWord(offset >>> LINE_SHIFT));
        }
    }

    /** Loads the lines of a block at once. The misses of consecutive calls overlap too. */
    public void loadBlock(int offset, int byteCount) {
        long first = locateRead(offset, byteCount);
        int sum = 0;
        for (int lineOffset = 0; lineOffset < byteCount; lineOffset += LINE_BYTES) {
            sum += UnsafeApi.getByte(first + lineOffset);
        }
        loadedSum += sum;
    }

    /** Has {@code prefetcher} load the header and the free lists of small blocks, which most commands write. */
    public void prefetchHeader(Prefetcher prefetcher) {
        prefetchForWrite(0, prefetcher);
        prefetch(HEADER_BYTES, prefetcher);
    }

    /** Makes every write throw, or allows writes again. */
    public void setWritable(boolean newIsWritable) {
        if (isWritable != newIsWritable) { // The test leaves this object shared between the processors' caches.
            isWritable = newIsWritable;
            writableLength = newIsWritable ? length : 0;
        }
    }

    /** Reads the objects that a write accesses, and returns a value for {@link Prefetcher#consume}. */
    public int loadFields() {
        return length + writableLength + (int) memory.getAddress();
    }

    /** Returns the present content as that of log index {@code index}. The caller must close the result. */
    public ImageVersion capture(long index) {
        return memory.capture(index);
    }

    /** Returns the bytes of the lines that have changed after log index {@code baseIndex}. Thread-safe. */
    public long countChangedBytes(long baseIndex) {
        return (long) memory.countChangedLines(baseIndex) * LINE_BYTES;
    }

    /** Frees what closed versions have left behind. */
    public void trim() {
        memory.trim();
    }

    /** Starts to load an image of {@code newLength} zeros, in place of the present content. No version may be open. */
    public void beginLoad(int newLength) {
        if (newLength < 0 || newLength > MAX_LENGTH || newLength % LINE_BYTES != 0) {
            throw new DamagedStateException("an image has the invalid length=%d".formatted(newLength));
        }
        memory.clear();
        recordFragments.clear();
        resultFragments.clear();
        length = 0;
        extend(newLength);
    }

    /** Appends zeros to an image that is being loaded, up to {@code newLength}. */
    public void extendLoad(int newLength) {
        extend(newLength - length);
    }

    /** Applies a {@link LineChunks chunk} whose lines last changed at or before log index {@code index}. */
    public void loadLines(long index, byte[] array, int offset, int byteCount) {
        memory.loadLines(index, array, offset, byteCount);
    }

    /** Ends a load of the content at log index {@code index}, and returns its hash, computed from every byte. */
    public long endLoad(long index) {
        long hash = memory.endLoad(index);
        usedBytes = length < BlockAllocator.FIRST_BLOCK_OFFSET ? length : length - BlockAllocator.getFreeBytes(this);
        return hash;
    }

    /** Touches the memory that this image will grow into next, so that its owner takes no page fault. Thread-safe. */
    public void prefault() {
        memory.prefault();
    }

    /** Returns the native memory in use, without the undo logs. Thread-safe, and then possibly outdated. */
    public long getAllocatedBytes() {
        return memory.getAllocatedBytes();
    }

    /** Returns the bytes of the undo logs. Thread-safe. */
    public long getUndoBytes() {
        return memory.getUndoBytes();
    }

    /** Frees the memory. A version that is still open then throws. */
    public void close() {
        memory.close();
        length = 0;
        writableLength = 0;
        usedBytes = 0;
    }

    /** Appends {@code byteCount} zeros, a multiple of a line, and returns their offset. */
    int extend(int byteCount) {
        int offset = length;
        if (!isWritable || byteCount > MAX_LENGTH - offset) {
            throw new IllegalStateException("an image of length=%d with isWritable=%s cannot grow by byteCount=%d"
                    .formatted(offset, isWritable, byteCount));
        }
        length = offset + byteCount;
        writableLength = length;
        memory.extend(length);
        address = memory.getAddress();
        dirtyBitsAddress = memory.getDirtyBitsAddress();
        return offset;
    }

    void recordExtension(int blockBytes) {
        recordFragments.recordExtension(blockBytes, BlockAllocator.getFreeBytes(this));
        resultFragments.recordExtension(blockBytes, BlockAllocator.getFreeBytes(this));
    }

    void recordReuse(int sourceBytes) {
        recordFragments.recordReuse(sourceBytes);
        resultFragments.recordReuse(sourceBytes);
    }

    private boolean hasFreeBlock(int byteCount) {
        return BlockAllocator.findFreeClass(this, byteCount) != BlockAllocator.NO_CLASS;
    }

    private void updateUsedBytes() {
        usedBytes = length - BlockAllocator.getFreeBytes(this);
    }

    private long locateRead(int offset, int byteCount) {
        if (Integer.toUnsignedLong(offset) + byteCount > length) {
            throw createAccessException(offset, byteCount);
        }
        return address + offset;
    }

    private long locateWrite(int offset, int byteCount) {
        // The length is a multiple of a line, so a value within one line is in bounds if its first byte is.
        if (Integer.compareUnsigned(offset, writableLength) >= 0
                || (offset & (LINE_BYTES - 1)) > LINE_BYTES - byteCount) {
            throw createAccessException(offset, byteCount);
        }
        markLine(offset >>> LINE_SHIFT);
        return address + offset;
    }

    private long locateRangeWrite(int offset, int byteCount) {
        if (offset < 0 || byteCount < 0 || offset > writableLength - byteCount) {
            throw createAccessException(offset, byteCount);
        }
        for (int line = offset >>> LINE_SHIFT; line << LINE_SHIFT < offset + byteCount; line++) {
            markLine(line);
        }
        return address + offset;
    }

    private void markLine(int line) {
        if ((UnsafeApi.getLong(locateDirtyWord(line)) & 1L << line) == 0) {
            markFirstWrite(line);
        }
    }

    private void markFirstWrite(int line) {
        UnsafeApi.putLong(locateDirtyWord(line), UnsafeApi.getLong(locateDirtyWord(line)) | 1L << line);
        memory.prepareFirstWrite(line);
    }

    private long locateDirtyWord(int line) {
        return dirtyBitsAddress + (long) (line >>> 6) * Long.BYTES;
    }

    private IllegalStateException createAccessException(int offset, int byteCount) {
        return new IllegalStateException(
                "offset=%d with byteCount=%d is misaligned or outside an image of length=%d with isWritable=%s"
                        .formatted(offset, byteCount, length, isWritable));
    }
}
