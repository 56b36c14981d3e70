package io.cinnabar.engine.image;

import io.cinnabar.engine.memory.NativeHeap;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.UnsafeApi;

/**
 * The lines that were overwritten after one capture and before the next, as they were at the first. The image's owner
 * appends while other threads read.
 *
 * <p>It is a list of blocks, each with the address of the next, then line numbers, then the lines.
 */
final class UndoLog {
    /** Receives a line's number and the address of its saved bytes. */
    @FunctionalInterface
    interface LineConsumer {
        void accept(int line, long address);
    }

    /** Small, so that an image with few changes retains little more than its saved lines. */
    private static final int FIRST_BLOCK_LINE_COUNT = 14;

    /** Fills 4 KiB. Under an even load all images add a block at once, and that step can exceed a limit on undo logs. */
    private static final int LINES_PER_BLOCK = 60;

    private static final int NUMBERS_OFFSET = Long.BYTES;

    private final long heapKey;
    private final AtomicLong allocatedBytes;
    private final AtomicInteger lineCount = new AtomicInteger();
    private long firstBlock;
    private long lastBlock;

    /** Guarded by the monitor of the image's memory. */
    boolean isVersionOpen = true;

    UndoLog(long heapKey, AtomicLong allocatedBytes) {
        this.allocatedBytes = allocatedBytes;
        this.heapKey = heapKey;
    }

    /** Saves a line. A reader that sees a later write to the line, and then fences, sees it here. */
    void append(int line, long lineAddress) {
        int count = lineCount.getPlain();
        boolean isInFirstBlock = count < FIRST_BLOCK_LINE_COUNT;
        int capacity = isInFirstBlock ? FIRST_BLOCK_LINE_COUNT : LINES_PER_BLOCK;
        int slot = isInFirstBlock ? count : (count - FIRST_BLOCK_LINE_COUNT) % LINES_PER_BLOCK;
        if (slot == 0) {
            addBlock(getLineOffset(capacity, capacity));
        }
        UnsafeApi.putInt(lastBlock + NUMBERS_OFFSET + (long) slot * Integer.BYTES, line);
        long target = lastBlock + getLineOffset(capacity, slot);
        for (int offset = 0; offset < Image.LINE_BYTES; offset += Long.BYTES) {
            UnsafeApi.putLong(target + offset, UnsafeApi.getLong(lineAddress + offset));
        }
        lineCount.setRelease(count + 1);
        VarHandle.storeStoreFence();
    }

    /** Passes the saved lines from {@code fromLine} to before {@code endLine}. */
    void forEachLine(int fromLine, int endLine, LineConsumer consumer) {
        int remainingCount = lineCount.getAcquire();
        long block = firstBlock;
        for (int capacity = FIRST_BLOCK_LINE_COUNT; remainingCount > 0; capacity = LINES_PER_BLOCK) {
            for (int slot = 0; slot < Math.min(remainingCount, capacity); slot++) {
                int line = UnsafeApi.getInt(block + NUMBERS_OFFSET + (long) slot * Integer.BYTES);
                if (line >= fromLine && line < endLine) {
                    consumer.accept(line, block + getLineOffset(capacity, slot));
                }
            }
            remainingCount -= capacity;
            block = UnsafeApi.getLong(block);
        }
    }

    void free() {
        for (int capacity = FIRST_BLOCK_LINE_COUNT; firstBlock != 0; capacity = LINES_PER_BLOCK) {
            int blockBytes = getLineOffset(capacity, capacity);
            long nextBlock = UnsafeApi.getLong(firstBlock);
            NativeHeap.SHARED.free(heapKey, NativeHeap.Lifetime.SHORT, firstBlock, blockBytes);
            allocatedBytes.addAndGet(-blockBytes);
            firstBlock = nextBlock;
        }
    }

    /** Returns the offset of {@code slot} in a block of {@code capacity} lines. Slot {@code capacity} is its end. */
    private static int getLineOffset(int capacity, int slot) {
        return NUMBERS_OFFSET + capacity * Integer.BYTES + slot * Image.LINE_BYTES;
    }

    private void addBlock(int blockBytes) {
        long block = NativeHeap.SHARED.allocate(heapKey, NativeHeap.Lifetime.SHORT, blockBytes);
        allocatedBytes.addAndGet(blockBytes);
        UnsafeApi.putLong(block, 0);
        if (firstBlock == 0) {
            firstBlock = block;
        } else {
            UnsafeApi.putLong(lastBlock, block);
        }
        lastBlock = block;
    }
}
