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

    private static final int LINES_PER_BLOCK = 238;
    private static final int NUMBERS_OFFSET = Long.BYTES;
    private static final int LINES_OFFSET = NUMBERS_OFFSET + LINES_PER_BLOCK * Integer.BYTES;
    private static final int BLOCK_BYTES = LINES_OFFSET + LINES_PER_BLOCK * Image.LINE_BYTES;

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
        int slot = count % LINES_PER_BLOCK;
        if (slot == 0) {
            addBlock();
        }
        UnsafeApi.putInt(lastBlock + NUMBERS_OFFSET + (long) slot * Integer.BYTES, line);
        long target = lastBlock + LINES_OFFSET + (long) slot * Image.LINE_BYTES;
        for (int offset = 0; offset < Image.LINE_BYTES; offset += Long.BYTES) {
            UnsafeApi.putLong(target + offset, UnsafeApi.getLong(lineAddress + offset));
        }
        lineCount.setRelease(count + 1);
        VarHandle.storeStoreFence();
    }

    /** Passes the saved lines from {@code fromLine} to before {@code endLine}. */
    void forEachLine(int fromLine, int endLine, LineConsumer consumer) {
        int remainingCount = lineCount.getAcquire();
        for (long block = firstBlock; remainingCount > 0; remainingCount -= LINES_PER_BLOCK) {
            for (int slot = 0; slot < Math.min(remainingCount, LINES_PER_BLOCK); slot++) {
                int line = UnsafeApi.getInt(block + NUMBERS_OFFSET + (long) slot * Integer.BYTES);
                if (line >= fromLine && line < endLine) {
                    consumer.accept(line, block + LINES_OFFSET + (long) slot * Image.LINE_BYTES);
                }
            }
            block = UnsafeApi.getLong(block);
        }
    }

    void free() {
        while (firstBlock != 0) {
            long nextBlock = UnsafeApi.getLong(firstBlock);
            NativeHeap.SHARED.free(heapKey, NativeHeap.Lifetime.SHORT, firstBlock, BLOCK_BYTES);
            allocatedBytes.addAndGet(-BLOCK_BYTES);
            firstBlock = nextBlock;
        }
    }

    private void addBlock() {
        long block = NativeHeap.SHARED.allocate(heapKey, NativeHeap.Lifetime.SHORT, BLOCK_BYTES);
        allocatedBytes.addAndGet(BLOCK_BYTES);
        UnsafeApi.putLong(block, 0);
        if (firstBlock == 0) {
            firstBlock = block;
        } else {
            UnsafeApi.putLong(lastBlock, block);
        }
        lastBlock = block;
    }
}
