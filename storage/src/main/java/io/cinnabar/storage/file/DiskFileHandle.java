package io.cinnabar.storage.file;

import static io.cinnabar.storage.file.DiskFileSystem.createFailure;
import static io.cinnabar.storage.file.DiskFileSystem.createWriteFailure;
import static io.cinnabar.storage.file.FileSystem.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** A real file, opened twice: with O_DIRECT for reads and aligned writes, and buffered for everything else. */
final class DiskFileHandle implements FileHandle {
    private static final int LARGE_WRITE_BYTES = 256 * 1024;
    private static final int STAGING_BYTES = 1024 * 1024 + 2 * BLOCK_BYTES;
    private static final byte[] ZEROS = new byte[BLOCK_BYTES];
    private static final ThreadLocal<ByteBuffer> STAGING_BUFFER = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(STAGING_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES));

    /** More large writes in flight add no throughput, and a log's sync on the same disk waits behind all of them. */
    private static final Semaphore STAGED_WRITE_PERMITS = new Semaphore(3);

    private volatile Path path;
    private final FileChannel bufferedChannel;

    /** The same as {@link #bufferedChannel} on a file system without direct I/O. */
    private final FileChannel directChannel;

    enum Mode {
        CREATE(CREATE_NEW, READ, WRITE),
        READ_WRITE(READ, WRITE),
        READ_ONLY(READ);

        @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
        private final Set<OpenOption> options;

        Mode(OpenOption... options) {
            this.options = Set.of(options);
        }
    }

    DiskFileHandle(Path path, Mode mode) {
        this.path = path;
        try {
            bufferedChannel = FileChannel.open(path, mode.options, DiskFileSystem.FILE_MODE);
        } catch (IOException e) {
            throw createWriteFailure("open", path, e);
        }
        FileChannel channel = openDirect(path, mode == Mode.READ_ONLY ? READ : WRITE);
        directChannel = channel == null ? bufferedChannel : channel;
    }

    /** Makes later errors name the file as it is called after a rename. */
    void setName(String name) {
        Path renamedPath = path.resolveSibling(name);
        path = renamedPath;
    }

    /** Takes a shared lock until {@link #close}, and returns false if the file is locked exclusively. */
    boolean tryLockShared() {
        try {
            return tryLock(bufferedChannel, true);
        } catch (IOException e) {
            throw createFailure("lock", path, e);
        }
    }

    /** Locks the whole file until {@code channel} closes, and returns false on a conflict with any process. */
    static boolean tryLock(FileChannel channel, boolean isShared) throws IOException {
        try {
            return channel.tryLock(0, Long.MAX_VALUE, isShared) != null;
        } catch (OverlappingFileLockException lockedByThisProcess) {
            return false;
        }
    }

    @Override
    public String getPath() {
        return path.toString();
    }

    @Override
    public long getSize() {
        try {
            return bufferedChannel.size();
        } catch (IOException e) {
            throw createFailure("stat", path, e);
        }
    }

    @Override
    public int read(long position, ByteBuffer target) {
        int start = target.position();
        try {
            if (isAligned(position, target.remaining()) && hasAlignedAddress(target)) {
                readBlocks(position, target);
            } else {
                readThroughStagingBuffer(position, target);
            }
        } catch (IOException e) {
            throw createFailure("read", path, e);
        }
        return target.position() - start;
    }

    @Override
    public int readCached(long position, ByteBuffer target) {
        int start = target.position();
        try {
            for (int byteCount = 1; byteCount > 0 && target.hasRemaining(); ) {
                byteCount = bufferedChannel.read(target, position + target.position() - start);
            }
        } catch (IOException e) {
            throw createFailure("read", path, e);
        }
        return target.position() - start;
    }

    @Override
    public void write(long position, ByteBuffer source) {
        try {
            if (!isAligned(position, source.remaining())) {
                writeThroughStagingBuffer(bufferedChannel, position, source, 1);
            } else if (hasAlignedAddress(source)) {
                writeFully(directChannel, position, source);
            } else {
                writeThroughStagingBuffer(directChannel, position, source, BLOCK_BYTES);
            }
        } catch (IOException e) {
            throw createWriteFailure("write", path, e);
        }
    }

    @Override
    public void writePadded(long position, byte[] source, int offset, int length) {
        try {
            writeThroughStagingBuffer(directChannel, position, ByteBuffer.wrap(source, offset, length), BLOCK_BYTES);
        } catch (IOException e) {
            throw createWriteFailure("write", path, e);
        }
    }

    @Override
    public void truncate(long size) {
        try {
            bufferedChannel.truncate(size);
        } catch (IOException e) {
            throw createFailure("truncate", path, e);
        }
    }

    @Override
    public void sync() {
        try {
            bufferedChannel.force(false);
        } catch (IOException e) {
            throw createFailure("sync", path, e);
        }
    }

    @Override
    public void close() {
        try (bufferedChannel) {
            directChannel.close();
        } catch (IOException e) {
            throw createFailure("close", path, e);
        }
    }

    private void readThroughStagingBuffer(long position, ByteBuffer target) throws IOException {
        ByteBuffer staging = STAGING_BUFFER.get();
        long nextPosition = position;
        while (target.hasRemaining()) {
            int skippedBytes = (int) (nextPosition % BLOCK_BYTES);
            int expectedBytes = Math.min(target.remaining(), STAGING_BYTES - skippedBytes);
            staging.clear().limit(Math.ceilDiv(skippedBytes + expectedBytes, BLOCK_BYTES) * BLOCK_BYTES);
            readBlocks(nextPosition - skippedBytes, staging);
            int actualBytes = Math.min(expectedBytes, staging.position() - skippedBytes);
            if (actualBytes > 0) {
                target.put(staging.limit(skippedBytes + actualBytes).position(skippedBytes));
            }
            if (actualBytes < expectedBytes) {
                return;
            }
            nextPosition += actualBytes;
        }
    }

    private void readBlocks(long position, ByteBuffer target) throws IOException {
        long nextPosition = position;
        // A partial block is the end of the file, and a direct read cannot continue from there.
        while (target.hasRemaining() && nextPosition % BLOCK_BYTES == 0) {
            int byteCount = directChannel.read(target, nextPosition);
            if (byteCount <= 0) {
                return;
            }
            nextPosition += byteCount;
        }
    }

    private static void writeThroughStagingBuffer(FileChannel channel, long position, ByteBuffer source, int alignment)
            throws IOException {
        ByteBuffer staging = STAGING_BUFFER.get();
        long nextPosition = position;
        while (source.hasRemaining()) {
            int byteCount = Math.min(source.remaining(), STAGING_BYTES);
            int paddedBytes = BitUtil.align(byteCount, alignment);
            staging.clear().limit(paddedBytes).put(0, source, source.position(), byteCount);
            staging.put(byteCount, ZEROS, 0, paddedBytes - byteCount);
            if (byteCount < LARGE_WRITE_BYTES) {
                writeFully(channel, nextPosition, staging);
            } else {
                writeWithPermit(channel, nextPosition, staging);
            }
            source.position(source.position() + byteCount);
            nextPosition += byteCount;
        }
    }

    private static void writeWithPermit(FileChannel channel, long position, ByteBuffer source) throws IOException {
        STAGED_WRITE_PERMITS.acquireUninterruptibly();
        try {
            writeFully(channel, position, source);
        } finally {
            STAGED_WRITE_PERMITS.release();
        }
    }

    private static void writeFully(FileChannel channel, long position, ByteBuffer source) throws IOException {
        long nextPosition = position;
        while (source.hasRemaining()) {
            nextPosition += channel.write(source, nextPosition);
        }
    }

    static boolean isAligned(long position, int length) {
        return position % BLOCK_BYTES == 0 && length % BLOCK_BYTES == 0;
    }

    private static boolean hasAlignedAddress(ByteBuffer buffer) {
        return buffer.isDirect() && buffer.alignmentOffset(buffer.position(), BLOCK_BYTES) == 0;
    }

    /** Returns null if the platform has no direct I/O, or requires an alignment above {@code BLOCK_BYTES}. */
    private static @Nullable FileChannel openDirect(Path path, OpenOption access) {
        try {
            // A direct reference to this JDK-specific option is a compiler warning that cannot be suppressed.
            OpenOption direct = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            FileChannel channel = FileChannel.open(path, READ, access, direct);
            try {
                // Reads nothing, but the JDK checks the position against the file system's block size.
                channel.read(STAGING_BUFFER.get().clear().limit(0), BLOCK_BYTES);
                return channel;
            } catch (IOException e) {
                channel.close();
                return null;
            }
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
            return null;
        }
    }
}
