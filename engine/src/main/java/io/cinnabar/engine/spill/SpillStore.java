package io.cinnabar.engine.spill;

import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Counts the heap of one engine's {@link ItemBuffer}s, and holds their chunks beyond a limit: in unlinked files, or in
 * native memory while the disk is short of space. Thread-safe.
 */
public final class SpillStore implements AutoCloseable {
    /** Spilled events are freed only once the feed has written them, so they must not take its space. */
    public static final long MIN_FREE_DISK_BYTES = 512 << 20;

    private static final String FILE_NAME = "spill.tmp";
    private static final int CHUNKS_PER_HEAP_LIMIT = 1024;
    private static final int CHUNKS_PER_REGION = 128;
    private static final int MIN_CHUNK_BYTES = 256;

    /** The unit in which space is freed. */
    private abstract static class Region {
        final int capacity;
        int length;
        int chunkCount;

        Region(int capacity) {
            this.capacity = capacity;
        }

        /** Returns false if the disk is full. */
        abstract boolean tryWrite(int offset, byte[] source, int byteCount);

        abstract void read(int offset, byte[] target);

        abstract void free();
    }

    private final @Nullable FileSystem fileSystem;
    private final long maxHeapBytes;
    private final AtomicLong heapBytes = new AtomicLong();
    private final List<Region> regions = new ArrayList<>();
    private int referenceCount = 1;

    /** Without a {@code fileSystem}, it spills to native memory. */
    public SpillStore(@Nullable FileSystem fileSystem, long maxHeapBytes) {
        this.fileSystem = fileSystem;
        this.maxHeapBytes = maxHeapBytes;
    }

    /** Returns the heap by which the buffers have grown. */
    public long getHeapBytes() {
        return heapBytes.get();
    }

    /** Returns the bytes in files and in native memory. */
    public synchronized long getSpilledBytes() {
        return regions.stream().mapToLong(region -> region.length).sum();
    }

    /** Drops one reference: the creator's, or that of a {@link #retain}. The last one frees all chunks. */
    @Override
    public synchronized void close() {
        if (--referenceCount == 0) {
            List.copyOf(regions).forEach(this::freeRegion);
        }
    }

    synchronized void retain() {
        referenceCount++;
    }

    int getChunkBytes() {
        return (int) Math.max(MIN_CHUNK_BYTES, maxHeapBytes / CHUNKS_PER_HEAP_LIMIT);
    }

    boolean isHeapFull() {
        return heapBytes.get() >= maxHeapBytes;
    }

    void addHeapBytes(long byteCount) {
        heapBytes.addAndGet(byteCount);
    }

    /** Copies the first {@code length} bytes of {@code array} out of the heap. A closed store discards them. */
    synchronized Chunk spillChunk(byte[] array, int length) {
        if (referenceCount == 0) {
            return new Chunk(0, () -> new byte[0], () -> {});
        }
        Region region = appendBytes(array, length);
        int offset = region.length;
        int checksum = computeChecksum(array, length);
        region.length += length;
        region.chunkCount++;
        return new Chunk(length, () -> readChunk(region, offset, length, checksum), () -> releaseChunk(region));
    }

    private Region appendBytes(byte[] array, int length) {
        Region last = regions.isEmpty() ? null : regions.getLast();
        if (last != null && length <= last.capacity - last.length && last.tryWrite(last.length, array, length)) {
            return last;
        }
        int capacity = Math.max(length, CHUNKS_PER_REGION * getChunkBytes());
        Region region = tryCreateFile(capacity);
        if (region != null && !region.tryWrite(0, array, length)) {
            region.free();
            region = null;
        }
        if (region == null) {
            region = new NativeRegion(capacity);
            region.tryWrite(0, array, length);
        }
        regions.add(region);
        return region;
    }

    private @Nullable Region tryCreateFile(int capacity) {
        if (fileSystem == null || fileSystem.getFreeBytes() - capacity < MIN_FREE_DISK_BYTES) {
            return null;
        }
        try {
            FileHandle file = fileSystem.create(FILE_NAME);
            fileSystem.delete(FILE_NAME);
            return new FileRegion(file, capacity);
        } catch (DiskFullException e) {
            return null;
        }
    }

    private static byte[] readChunk(Region region, int offset, int length, int checksum) {
        byte[] bytes = new byte[length];
        region.read(offset, bytes);
        if (computeChecksum(bytes, length) != checksum) {
            throw new DamagedFileException(FILE_NAME, offset, "a spilled chunk has a wrong checksum");
        }
        return bytes;
    }

    private synchronized void releaseChunk(Region region) {
        if (--region.chunkCount == 0) {
            freeRegion(region);
        }
    }

    private void freeRegion(Region region) {
        if (regions.remove(region)) {
            region.free();
        }
    }

    private static int computeChecksum(byte[] array, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(array, 0, length);
        return (int) checksum.getValue();
    }

    private static final class FileRegion extends Region {
        private final FileHandle file;

        FileRegion(FileHandle file, int capacity) {
            super(capacity);
            this.file = file;
        }

        @Override
        boolean tryWrite(int offset, byte[] source, int byteCount) {
            try {
                file.write(offset, source, 0, byteCount);
                return true;
            } catch (DiskFullException e) {
                return false;
            }
        }

        @Override
        void read(int offset, byte[] target) {
            file.readFully(offset, target, 0, target.length);
        }

        @Override
        void free() {
            file.close();
        }
    }

    private static final class NativeRegion extends Region {
        private final Arena arena = Arena.ofShared();
        private final MemorySegment memory;

        NativeRegion(int capacity) {
            super(capacity);
            memory = arena.allocate(capacity);
        }

        @Override
        boolean tryWrite(int offset, byte[] source, int byteCount) {
            MemorySegment.copy(source, 0, memory, ValueLayout.JAVA_BYTE, offset, byteCount);
            return true;
        }

        @Override
        void read(int offset, byte[] target) {
            MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, target, 0, target.length);
        }

        @Override
        void free() {
            arena.close();
        }
    }
}
