package io.cinnabar.engine.memory;

import static io.cinnabar.engine.memory.NativeHeap.Lifetime.LONG;
import static io.cinnabar.engine.memory.NativeHeap.Lifetime.SHORT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;

class NativeHeapTests {
    private static final int MEBIBYTE = 1 << 20;

    private final NativeHeap heap = new NativeHeap();

    private record Block(long address, int byteCount, long pattern) {}

    @Test
    void blockSizesAreAlignedAndWasteLittle() {
        for (int byteCount = 1; byteCount < 100_000; byteCount++) {
            long blockBytes = NativeHeap.getBlockBytes(byteCount);
            assertThat(blockBytes).isBetween((long) byteCount, byteCount + Math.max(63L, byteCount / 8));
            assertThat(blockBytes % 64).isZero();
            assertThat(NativeHeap.getBlockBytes(blockBytes)).isEqualTo(blockBytes);
        }
    }

    @Test
    void blocksNeverOverlapWhenThreadsFreeEachOthers() {
        Queue<Block> liveBlocks = new ConcurrentLinkedQueue<>();
        IntStream.range(0, 4).parallel().forEach(seed -> {
            SplittableRandom random = new SplittableRandom(seed);
            for (int step = 0; step < 20_000; step++) {
                liveBlocks.add(allocateFilled(1 + random.nextInt(1 << random.nextInt(18)), random.nextLong()));
                if (step >= 500) {
                    verifyAndFree(liveBlocks.remove());
                }
                heap.prefault(MEBIBYTE);
            }
        });
        liveBlocks.forEach(this::verifyAndFree);
    }

    @Test
    void memoryOfOneSizeIsReusedForAnother() {
        for (int byteCount = 64; byteCount <= MEBIBYTE; byteCount *= 4) {
            long[] addresses = new long[16 * MEBIBYTE / byteCount];
            for (int index = 0; index < addresses.length; index++) {
                addresses[index] = heap.allocate(0, LONG, byteCount);
            }
            for (long address : addresses) {
                heap.free(0, LONG, address, byteCount);
            }
        }
        assertThat(heap.getFootprintBytes()).isLessThanOrEqualTo(20 * MEBIBYTE);
    }

    @Test
    void freedShortLivedBlocksBecomeReserveAlthoughLongLivedOnesWereInterleaved() {
        long[] addresses = new long[1024];
        for (int index = 0; index < addresses.length; index++) {
            addresses[index] = heap.allocate(0, SHORT, 8192);
            heap.allocate(0, LONG, 1024);
        }
        for (long address : addresses) {
            heap.free(0, SHORT, address, 8192);
        }

        assertThat(heap.prefault(8 * MEBIBYTE)).isFalse();
    }

    @Test
    void allocationsUseThePrefaultedReserve() {
        int stepCount = 0;
        while (heap.prefault(8 * MEBIBYTE)) {
            stepCount++;
        }
        heap.allocate(0, LONG, 7 * MEBIBYTE);
        heap.allocate(0, LONG, 100);

        assertThat(stepCount).isEqualTo(4);
        assertThat(heap.getFootprintBytes()).isEqualTo(8 * MEBIBYTE);
        assertThat(heap.prefault(8 * MEBIBYTE)).isTrue();
    }

    @Test
    void blockLargerThanARegionIsUsable() {
        long byteCount = 300L * MEBIBYTE;
        long address = heap.allocate(0, LONG, byteCount);
        UnsafeApi.putByte(address + byteCount - 1, (byte) 1);
        heap.free(0, LONG, address, byteCount);

        assertThat(heap.allocate(0, LONG, byteCount)).isEqualTo(address);
    }

    @Test
    void freeingTwiceThrows() {
        long address = heap.allocate(0, LONG, MEBIBYTE);
        heap.free(0, LONG, address, MEBIBYTE);

        assertThatIllegalStateException().isThrownBy(() -> heap.free(0, LONG, address, MEBIBYTE));

        long smallAddress = heap.allocate(0, LONG, 100);
        heap.allocate(0, LONG, 100);
        heap.free(0, LONG, smallAddress, 100);

        assertThatIllegalStateException().isThrownBy(() -> heap.free(0, LONG, smallAddress, 100));
    }

    private Block allocateFilled(int byteCount, long pattern) {
        Block block = new Block(heap.allocate(pattern & 3, LONG, byteCount), byteCount, pattern);
        for (int offset = 0; offset < byteCount; offset += 64) {
            UnsafeApi.putLong(block.address + offset, pattern);
        }
        return block;
    }

    private void verifyAndFree(Block block) {
        long difference = 0;
        for (int offset = 0; offset < block.byteCount; offset += 64) {
            difference |= UnsafeApi.getLong(block.address + offset) ^ block.pattern;
        }
        assertThat(difference).isZero();
        heap.free(block.pattern & 3, LONG, block.address, block.byteCount);
    }
}
