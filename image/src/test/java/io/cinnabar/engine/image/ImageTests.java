package io.cinnabar.engine.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImageTests {
    private record Block(int offset, int byteCount) {}

    private record Captured(ImageVersion version, byte[] bytes) {}

    private final Image image = new Image();
    private final Image copy = new Image();
    private final List<Block> blocks = new ArrayList<>();

    @AfterEach
    void closeImages() {
        image.close();
        copy.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void blocksAreZeroedAndNeverOverlap(long seed) {
        Random random = new Random(seed);
        BitSet usedLines = new BitSet();
        for (int step = 0; step < 3_000; step++) {
            if (!blocks.isEmpty() && random.nextInt(5) < 2) {
                Block block = blocks.remove(random.nextInt(blocks.size()));
                image.free(block.offset(), block.byteCount());
                usedLines.clear(block.offset() / Image.LINE_BYTES, getEndLine(block));
                continue;
            }
            int byteCount = 1 + random.nextInt(1 << random.nextInt(16));
            Block block = new Block(image.allocate(byteCount), byteCount);
            byte[] content = new byte[Image.getBlockBytes(byteCount)];
            image.getBytes(block.offset(), content, 0, content.length);
            assertThat(content).isEqualTo(new byte[content.length]).hasSizeGreaterThanOrEqualTo(byteCount);
            assertThat(usedLines
                            .get(block.offset() / Image.LINE_BYTES, getEndLine(block))
                            .isEmpty())
                    .isTrue();
            usedLines.set(block.offset() / Image.LINE_BYTES, getEndLine(block));
            random.nextBytes(content);
            image.putBytes(block.offset(), content, 0, content.length);
            blocks.add(block);
        }
        assertThat(image.getUsedBytes())
                .isEqualTo(BlockAllocator.FIRST_BLOCK_OFFSET + usedLines.cardinality() * Image.LINE_BYTES);
    }

    @Test
    void smallBlocksReuseAFreedLargeOne() {
        image.free(image.allocate(1 << 20), 1 << 20);
        int length = image.getLength();
        for (int count = 0; count < 2_000; count++) {
            image.allocate(512);
        }
        assertThat(image.getLength()).isEqualTo(length);
    }

    /** The indexes cross 2^32, where the stamps wrap. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyOpenVersionFollowsFromEveryEarlierOne(long seed) {
        Random random = new Random(seed);
        List<Captured> history = new ArrayList<>();
        List<Captured> open = new ArrayList<>();
        for (long index = (1L << 32) - 30; history.size() < 40; index += 1 + random.nextInt(3)) {
            mutate(random, 60);
            history.add(new Captured(image.capture(index), readAll(image)));
            open.add(history.getLast());
            mutate(random, 30);
            Captured target = open.get(random.nextInt(open.size()));
            Captured base = history.get(random.nextInt(history.indexOf(target) + 1));

            copy.beginLoad(target.bytes().length);
            copy.putBytes(0, base.bytes(), 0, base.bytes().length);
            applyChanges(target.version(), base.version().getIndex(), 80 + random.nextInt(4_000));

            assertThat(readAll(copy)).isEqualTo(target.bytes());
            assertThat(copy.endLoad(index))
                    .isEqualTo(target.version().getHash())
                    .isEqualTo(target.version().computeHash());
            while (open.size() > random.nextInt(5)) {
                open.remove(random.nextInt(open.size())).version().close();
            }
        }
        open.forEach(captured -> captured.version().close());
        image.trim();
        assertThat(image.getUndoBytes()).isZero();
    }

    @Test
    void versionThatIsClosedUnreadStillCountsInLaterOnes() {
        int offset = image.allocate(1 << 16);
        image.capture(1).close();
        image.putLong(offset, 1);
        ImageVersion unread = image.capture(2);
        image.putLong(offset, 2);
        unread.close();
        image.trim();
        image.putLong(offset + Image.LINE_BYTES, 3);

        try (ImageVersion version = image.capture(3)) {
            assertThat(version.getHash()).isEqualTo(version.computeHash());
            assertThat(image.countChangedBytes(1)).isEqualTo(2 * Image.LINE_BYTES);
        }
    }

    @Test
    void oneOverwrittenLineRetainsLittleMemory() {
        int offset = image.allocate(1 << 16);
        try (ImageVersion _ = image.capture(1)) {
            image.putLong(offset, 1);

            assertThat(image.getUndoBytes()).isBetween((long) Image.LINE_BYTES, 1024L);
        }
    }

    @Test
    void anUndoLogGrowsByAtMostOnePage() {
        int offset = image.allocate(1 << 16);
        try (ImageVersion _ = image.capture(1)) {
            for (int line = 0; line < 1000; line++) {
                long undoBytes = image.getUndoBytes();
                image.putLong(offset + line * Image.LINE_BYTES, 1);

                assertThat(image.getUndoBytes() - undoBytes).isLessThanOrEqualTo(4096);
            }
        }
    }

    @Test
    void deltaHasOnlyTheChangedLines() {
        int offset = image.allocate(1 << 16);
        image.putLong(offset, 1);
        image.capture(10).close();
        image.putLong(offset + 640, 2);
        image.capture(20).close();
        image.putLong(offset + 6_400, 3);
        ImageVersion version = image.capture(30);

        assertThat(applyChanges(version, 30, 1 << 20)).isZero();
        copy.beginLoad(version.getLength());
        assertThat(applyChanges(version, 25, 1 << 20) / Image.LINE_BYTES).isEqualTo(1);
        assertThat(applyChanges(version, 10, 1 << 20) / Image.LINE_BYTES).isEqualTo(2);
    }

    @Test
    void rangesMakeUpTheVersion() {
        mutate(new Random(1), 300);
        Captured captured = new Captured(image.capture(1), readAll(image));
        mutate(new Random(2), 300);
        copy.beginLoad(captured.bytes().length);
        for (int line = 0, lineCount = captured.bytes().length / Image.LINE_BYTES; line < lineCount; line += 7) {
            ByteWriter chunk = new ByteWriter();
            captured.version().copyRange(0, line, Math.min(7, lineCount - line), chunk);
            copy.loadLines(1, chunk.getArray(), 0, chunk.getLength());
        }
        assertThat(readAll(copy)).isEqualTo(captured.bytes());
    }

    @Test
    void versionIsStableWhileTheOwnerWritesAndGrows() {
        Random random = new Random(7);
        for (int index = 1; index <= 30; index++) {
            mutate(random, 200);
            try (ImageVersion version = image.capture(index)) {
                CompletableFuture<Long> hash = CompletableFuture.supplyAsync(version::computeHash);
                for (int round = 0; round < 200 && !hash.isDone(); round++) {
                    mutate(random, 10);
                }
                assertThat(hash.join()).isEqualTo(version.getHash());
            }
        }
    }

    @Test
    void hashDependsOnEveryBitAndOnTheLine() {
        int offset = image.allocate(2 * Image.LINE_BYTES);
        List<Long> hashes = new ArrayList<>(List.of(image.capture(0).getHash()));
        for (int bit = 0; bit < 2 * Image.LINE_BYTES * Byte.SIZE; bit++) {
            image.putByte(offset + bit / Byte.SIZE, (byte) (1 << bit % Byte.SIZE));
            try (ImageVersion version = image.capture(bit + 1)) {
                hashes.add(version.getHash());
            }
            image.putByte(offset + bit / Byte.SIZE, (byte) 0);
        }
        assertThat(hashes).doesNotHaveDuplicates();
    }

    @Test
    void invalidAccessesThrow() {
        int offset = image.allocate(2 * Image.LINE_BYTES);
        assertThatThrownBy(() -> image.getLong(image.getLength() - 7)).hasMessageContaining("outside");
        assertThatThrownBy(() -> image.putLong(offset + 60, 1)).hasMessageContaining("misaligned");
        assertThatThrownBy(() -> image.loadLines(1, new byte[] {127, 1}, 0, 2))
                .isInstanceOf(DamagedStateException.class);
        ImageVersion version = image.capture(1);
        image.setWritable(false);
        assertThatThrownBy(() -> image.putInt(offset, 1)).hasMessageContaining("isWritable=false");
        assertThatThrownBy(() -> image.allocate(1)).hasMessageContaining("isWritable=false");
        image.close();
        assertThatThrownBy(version::computeHash).isInstanceOf(VersionClosedException.class);
    }

    /** Returns the bytes of the chunks. */
    private int applyChanges(ImageVersion version, long baseIndex, int maxBytes) {
        int byteCount = 0;
        for (int line = 0; line != ImageVersion.END; ) {
            ByteWriter chunk = new ByteWriter();
            line = version.copyLines(baseIndex, line, maxBytes, chunk);
            assertThat(chunk.getLength()).isLessThanOrEqualTo(maxBytes);
            copy.loadLines(version.getIndex(), chunk.getArray(), 0, chunk.getLength());
            byteCount += chunk.getLength();
        }
        return byteCount;
    }

    private void mutate(Random random, int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            int choice = blocks.isEmpty() ? 0 : random.nextInt(10);
            if (choice < 2) {
                int byteCount = Long.BYTES << random.nextInt(11);
                blocks.add(new Block(image.allocate(byteCount), byteCount));
                continue;
            }
            Block block = blocks.get(random.nextInt(blocks.size()));
            if (choice == 2) {
                blocks.remove(block);
                image.free(block.offset(), block.byteCount());
            } else if (choice == 3) {
                image.moveBytes(block.offset(), block.offset() + 3, block.byteCount() - 3);
            } else {
                image.putLong(block.offset() + (random.nextInt(block.byteCount()) & -Long.BYTES), random.nextLong());
            }
        }
    }

    private static int getEndLine(Block block) {
        return (block.offset() + Image.getBlockBytes(block.byteCount())) / Image.LINE_BYTES;
    }

    private static byte[] readAll(Image source) {
        byte[] bytes = new byte[source.getLength()];
        source.getBytes(0, bytes, 0, bytes.length);
        return bytes;
    }
}
