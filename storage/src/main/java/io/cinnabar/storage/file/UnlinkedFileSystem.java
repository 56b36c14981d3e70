package io.cinnabar.storage.file;

import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** Scratch files whose names exist only in this process, so that its end deletes them, however it ends. Nothing is durable. */
public final class UnlinkedFileSystem implements FileSystem, AutoCloseable {
    /** An open file without a name on the disk, which its names here and its handles keep open. */
    private record Inode(FileHandle file, FileIdentity identity, AtomicInteger referenceCount) {
        Inode retain() {
            referenceCount.incrementAndGet();
            return this;
        }

        void release() {
            if (referenceCount.decrementAndGet() == 0) {
                file.close();
            }
        }
    }

    private final FileSystem disk;
    private final SortedMap<String, Inode> inodesByName = new TreeMap<>();

    /** Takes its space from {@code disk}, in which a file has a name only while it is empty. */
    public UnlinkedFileSystem(FileSystem disk) {
        this.disk = disk;
    }

    @Override
    public String getDirectoryPath() {
        return disk.getDirectoryPath();
    }

    @Override
    public synchronized FileHandle create(String name) {
        String diskName = "cinnabar-%s.tmp".formatted(UUID.randomUUID());
        FileHandle file = disk.create(diskName);
        try {
            putInode(name, new Inode(file, disk.getIdentity(diskName), new AtomicInteger(1)));
        } finally {
            disk.delete(diskName);
        }
        return open(name);
    }

    @Override
    public synchronized FileHandle open(String name) {
        return new Handle(getInode(name).retain(), getPath(name), new AtomicBoolean());
    }

    @Override
    public synchronized boolean exists(String name) {
        return inodesByName.containsKey(name);
    }

    @Override
    public synchronized List<String> listFiles() {
        return List.copyOf(inodesByName.keySet());
    }

    @Override
    public synchronized void rename(String sourceName, String targetName) {
        Inode inode = getInode(sourceName);
        inodesByName.remove(sourceName);
        putInode(targetName, inode);
    }

    @Override
    public synchronized void link(String sourceName, String targetName) {
        putInode(targetName, getInode(sourceName).retain());
    }

    @Override
    public synchronized boolean isShared(String name) {
        return inodesByName.values().stream().filter(getInode(name)::equals).count() > 1;
    }

    @Override
    public synchronized void delete(String name) {
        Inode inode = inodesByName.remove(name);
        if (inode != null) {
            inode.release();
        }
    }

    @Override
    public void syncDirectory() {}

    @Override
    public long getFreeBytes() {
        return disk.getFreeBytes();
    }

    @Override
    public synchronized FileIdentity getIdentity(String name) {
        return getInode(name).identity();
    }

    /** No other process can reach the files. */
    @Override
    public DirectoryLock lock(String name) {
        return () -> {};
    }

    /** Deletes all files. It can be used again. */
    @Override
    public synchronized void close() {
        listFiles().forEach(this::delete);
    }

    private void putInode(String name, Inode inode) {
        delete(name);
        inodesByName.put(name, inode);
    }

    private Inode getInode(String name) {
        Inode inode = inodesByName.get(name);
        if (inode == null) {
            throw new StorageException(
                    "file=%s does not exist".formatted(getPath(name)), new NoSuchFileException(getPath(name)));
        }
        return inode;
    }

    private record Handle(Inode inode, String path, AtomicBoolean isClosed) implements FileHandle {
        @Override
        public String getPath() {
            return path;
        }

        @Override
        public long getSize() {
            return inode.file().getSize();
        }

        @Override
        public int read(long position, ByteBuffer target) {
            return inode.file().read(position, target);
        }

        @Override
        public void write(long position, ByteBuffer source) {
            inode.file().write(position, source);
        }

        @Override
        public void truncate(long size) {
            inode.file().truncate(size);
        }

        @Override
        public void sync() {}

        @Override
        public void close() {
            if (!isClosed.getAndSet(true)) {
                inode.release();
            }
        }
    }
}
