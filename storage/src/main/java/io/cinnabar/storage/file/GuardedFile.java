package io.cinnabar.storage.file;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** An open inode that all handles of one file share, and that a copy can replace beneath them. Thread-safe. */
final class GuardedFile {
    /** I/O takes the read lock, and a replacement the write lock. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    /** One for the file's name, and one for each handle. */
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private volatile DiskFileHandle inode;
    private volatile @Nullable Object fileKey;

    /** Does the I/O on {@link #inode}. */
    private volatile FileHandle retryingFile;

    private final DiskQuota quota;

    GuardedFile(DiskFileHandle inode, @Nullable Object fileKey, DiskQuota quota) {
        this.quota = quota;
        retryingFile = new RetryingFile(inode, quota);
        this.inode = inode;
        this.fileKey = fileKey;
    }

    /** Returns whether {@code otherKey} identifies this inode. Its number cannot be reused while it is open. */
    boolean hasFileKey(@Nullable Object otherKey) {
        return otherKey != null && otherKey.equals(fileKey);
    }

    DiskFileHandle getInode() {
        return inode;
    }

    /** Runs {@code action} while no I/O is in progress. */
    void runExclusively(Runnable action) {
        lock.writeLock().lock();
        try {
            action.run();
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** Continues on {@code copy}, and returns the former inode for the caller to close. */
    DiskFileHandle replaceInode(DiskFileHandle copy, @Nullable Object copyKey) {
        DiskFileHandle former = inode;
        inode = copy;
        retryingFile = new RetryingFile(copy, quota);
        fileKey = copyKey;
        return former;
    }

    /** The caller must have a reference. */
    FileHandle openHandle() {
        referenceCount.incrementAndGet();
        return new Handle();
    }

    void release() {
        if (referenceCount.decrementAndGet() == 0) {
            inode.close();
        }
    }

    private final class Handle implements FileHandle {
        private final String path = inode.getPath();
        private final AtomicBoolean isClosed = new AtomicBoolean();

        @Override
        public String getPath() {
            return path;
        }

        @Override
        public long getSize() {
            return callInode(FileHandle::getSize);
        }

        @Override
        public int read(long position, ByteBuffer target) {
            return (int) callInode(file -> file.read(position, target));
        }

        @Override
        public int readCached(long position, ByteBuffer target) {
            return (int) callInode(file -> file.readCached(position, target));
        }

        @Override
        public void write(long position, ByteBuffer source) {
            updateInode(file -> file.write(position, source));
        }

        @Override
        public void writePadded(long position, byte[] source, int offset, int length) {
            updateInode(file -> file.writePadded(position, source, offset, length));
        }

        @Override
        public void truncate(long size) {
            updateInode(file -> file.truncate(size));
        }

        @Override
        public void sync() {
            updateInode(FileHandle::sync);
        }

        @Override
        public void close() {
            if (!isClosed.getAndSet(true)) {
                release();
            }
        }

        private void updateInode(Consumer<FileHandle> operation) {
            callInode(file -> {
                operation.accept(file);
                return 0;
            });
        }

        private long callInode(ToLongFunction<FileHandle> operation) {
            lock.readLock().lock();
            try {
                if (isClosed.get()) {
                    throw new StorageException("file=%s is closed".formatted(path));
                }
                return operation.applyAsLong(retryingFile);
            } finally {
                lock.readLock().unlock();
            }
        }
    }
}
