package io.cinnabar.storage.file;

import static io.cinnabar.storage.file.FileSystem.SECTOR_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One inode of a {@link MemoryFileSystem}, guarded by its lock. */
final class MemoryFile {
    private sealed interface Change {}

    private record Write(int position, byte[] bytes) implements Change {}

    private record Truncation(int size) implements Change {}

    private final FileIdentity identity;
    private final List<Change> unsyncedChanges;
    private final Content durable;
    private final Content visible;

    /** The file of which this is a hard link, or null. */
    private final @Nullable MemoryFile original;

    MemoryFile(FileIdentity identity, byte[] content) {
        this.identity = identity;
        original = null;
        unsyncedChanges = new ArrayList<>();
        durable = new Content(content.clone());
        visible = new Content(content.clone());
    }

    /** Creates a hard link. */
    MemoryFile(MemoryFile original) {
        this.original = original;
        identity = original.identity;
        unsyncedChanges = original.unsyncedChanges;
        durable = original.durable;
        visible = original.visible;
    }

    @Nullable
    MemoryFile getOriginal() {
        return original;
    }

    boolean sharesContent(MemoryFile other) {
        return durable == other.durable;
    }

    FileIdentity getIdentity() {
        return identity;
    }

    int getSize() {
        return visible.size;
    }

    byte[] copyContent() {
        return Arrays.copyOf(visible.bytes, visible.size);
    }

    byte[] copySyncedContent() {
        return Arrays.copyOf(durable.bytes, durable.size);
    }

    int read(long position, ByteBuffer target) {
        int byteCount = Math.clamp(visible.size - position, 0, target.remaining());
        if (byteCount > 0) {
            target.put(visible.bytes, (int) position, byteCount);
        }
        return byteCount;
    }

    void write(long position, ByteBuffer source, int byteCount) {
        byte[] bytes = new byte[byteCount];
        source.get(bytes);
        addChange(new Write(Math.toIntExact(position), bytes));
    }

    void truncate(long size) {
        if (size < visible.size) {
            addChange(new Truncation((int) size));
        }
    }

    void sync() {
        unsyncedChanges.forEach(durable::apply);
        unsyncedChanges.clear();
    }

    /** Drops, keeps or tears each unsynced change independently. */
    void loseUnsyncedChanges(SplittableRandom random) {
        if (unsyncedChanges.isEmpty()) {
            return;
        }
        for (Change change : unsyncedChanges) {
            int outcome = random.nextInt(4);
            if (outcome == 0) {
                durable.apply(change);
            } else if (outcome > 1 && change instanceof Write write) {
                applyTornWrite(write, random);
            }
        }
        discardUnsyncedChanges();
    }

    void discardUnsyncedChanges() {
        unsyncedChanges.clear();
        visible.bytes = Arrays.copyOf(durable.bytes, durable.size);
        visible.size = durable.size;
    }

    void flipBit(long bitOffset) {
        int position = Math.toIntExact(bitOffset / Byte.SIZE);
        byte mask = (byte) (1 << (bitOffset % Byte.SIZE));
        visible.bytes[position] ^= mask;
        if (position < durable.size) {
            durable.bytes[position] ^= mask;
        }
    }

    private void addChange(Change change) {
        visible.apply(change);
        unsyncedChanges.add(change);
    }

    private void applyTornWrite(Write write, SplittableRandom random) {
        double survivalProbability = random.nextDouble();
        int end = write.position + write.bytes.length;
        for (int start = write.position; start < end; ) {
            int sectorEnd = Math.min(end, (start / SECTOR_BYTES + 1) * SECTOR_BYTES);
            if (random.nextDouble() < survivalProbability) {
                durable.write(start, write.bytes, start - write.position, sectorEnd - start);
            }
            start = sectorEnd;
        }
    }

    /** The bytes from {@code size} on are zero. */
    private static final class Content {
        private byte[] bytes;
        private int size;

        Content(byte[] bytes) {
            this.bytes = bytes;
            size = bytes.length;
        }

        void apply(Change change) {
            switch (change) {
                case Write(int position, byte[] source) -> write(position, source, 0, source.length);
                case Truncation(int newSize) -> {
                    Arrays.fill(bytes, Math.min(newSize, size), size, (byte) 0);
                    size = Math.min(newSize, size);
                }
            }
        }

        void write(int position, byte[] source, int offset, int length) {
            if (length == 0) {
                return;
            }
            size = Math.max(size, Math.addExact(position, length));
            if (size > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
            }
            System.arraycopy(source, offset, bytes, position, length);
        }
    }
}
