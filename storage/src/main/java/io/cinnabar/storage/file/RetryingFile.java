package io.cinnabar.storage.file;

import static io.cinnabar.storage.file.FileSystem.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.agrona.BitUtil;

/** A file whose writes use the reserve of a {@link DiskQuota}, and whose truncations and syncs wait for space. */
final class RetryingFile implements FileHandle {
    private final FileHandle file;
    private final DiskQuota quota;
    private final UnsyncedWrites unsyncedWrites = new UnsyncedWrites();

    /** A write and its record take the read lock, and the repetition of writes the write lock. */
    private final ReadWriteLock writeLock = new ReentrantReadWriteLock();

    /** The kernel reports a failure only to one sync. */
    private final Object syncLock = new Object();

    private boolean needsRewrite;

    RetryingFile(FileHandle file, DiskQuota quota) {
        this.file = file;
        this.quota = quota;
    }

    @Override
    public String getPath() {
        return file.getPath();
    }

    @Override
    public long getSize() {
        return file.getSize();
    }

    @Override
    public int read(long position, ByteBuffer target) {
        return file.read(position, target);
    }

    @Override
    public int readCached(long position, ByteBuffer target) {
        return file.readCached(position, target);
    }

    @Override
    public void write(long position, ByteBuffer source) {
        boolean isDirect = DiskFileHandle.isAligned(position, source.remaining());
        quota.runWithReserve(() -> runLocked(writeLock.readLock(), () -> {
            file.write(position, source.duplicate());
            unsyncedWrites.recordWrite(position, source, isDirect);
        }));
        source.position(source.limit());
    }

    @Override
    public void writePadded(long position, byte[] source, int offset, int length) {
        int wholeBytes = length / BLOCK_BYTES * BLOCK_BYTES;
        ByteBuffer lastBlock = ByteBuffer.allocate(BitUtil.align(length - wholeBytes, BLOCK_BYTES))
                .put(0, source, offset + wholeBytes, length - wholeBytes);
        quota.runWithReserve(() -> runLocked(writeLock.readLock(), () -> {
            file.writePadded(position, source, offset, length);
            unsyncedWrites.recordWrite(position, ByteBuffer.wrap(source, offset, wholeBytes), /* isDirect= */ true);
            unsyncedWrites.recordWrite(position + wholeBytes, lastBlock, /* isDirect= */ true);
        }));
    }

    @Override
    public void truncate(long size) {
        quota.runUntilSpace(() -> file.truncate(size));
    }

    @Override
    public void sync() {
        synchronized (syncLock) {
            quota.runUntilSpace(this::attemptSync);
        }
    }

    @Override
    public void close() {
        file.close();
    }

    private void attemptSync() {
        long coveredCount = unsyncedWrites.getRecordedCount();
        if (needsRewrite) {
            runLocked(writeLock.writeLock(), () -> unsyncedWrites.repeatWrites(file));
        }
        needsRewrite = true;
        file.sync();
        needsRewrite = false;
        unsyncedWrites.recordSync(coveredCount);
    }

    private static void runLocked(Lock lock, Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }
}
