package io.cinnabar.storage.file;

import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of a running replica, guarded against other programs that change what its names lead to. While it is
 * locked, every file in use stays open, so that one that is deleted or replaced can be rewritten from its descriptor. If
 * the path of the directory itself leads elsewhere, every operation on a name fails. On a full disk, only creations,
 * writes, renames and links fail; the other operations wait for space.
 */
public final class GuardedFileSystem implements FileSystem {
    private static final Logger LOGGER = LoggerFactory.getLogger(GuardedFileSystem.class);
    private static final String COPY_NAME = "restored.tmp";
    private static final String DIRECTORY_NAME = ".";
    private static final int MAX_ATTEMPT_COUNT = 100;

    private final DiskFileSystem disk;
    private final DiskQuota quota;
    private final @Nullable RuntimeDirectory runtimeDirectory;
    private final Map<String, RuntimeMemory> runtimeMemoryByName = new ConcurrentHashMap<>();
    private final Predicate<String> isOpenedLazily;

    /** Changed only under the monitor of this, which orders a change of name with a restore. */
    private final Map<String, GuardedFile> files = new ConcurrentHashMap<>();

    /** Taken before the lock of a file, which is taken before the monitor of this. */
    private final Object restoreLock = new Object();

    /** Null while the directory is not locked. */
    private volatile @Nullable Object directoryKey;

    private final AtomicInteger restoredCount = new AtomicInteger();

    /**
     * @param runtimeDirectory is null if runtime memory need not outlast the process
     * @param isOpenedLazily selects the files that are needed although they may not be opened for a long time
     */
    public GuardedFileSystem(
            DiskFileSystem disk, @Nullable RuntimeDirectory runtimeDirectory, Predicate<String> isOpenedLazily) {
        this.disk = disk;
        quota = new DiskQuota(
                new DirectoryUsage(disk), new UnnamedFileReserve(Path.of(disk.getDirectoryPath())), System::nanoTime);
        this.runtimeDirectory = runtimeDirectory;
        this.isOpenedLazily = isOpenedLazily;
    }

    @Override
    public DirectoryLock lock(String name) {
        Object key = disk.findFileKey(DIRECTORY_NAME);
        DirectoryLock lock = disk.lock(name);
        directoryKey = key;
        try {
            requireSameDirectory();
            quota.setActive(true);
            deleteFile(COPY_NAME);
            deleteFile(DiskFileSystem.UNUSED_NAME);
            disk.listFiles().stream().filter(isOpenedLazily).forEach(this::tryGuardFile);
        } catch (StorageException e) {
            releaseFiles(lock);
            throw e;
        }
        return () -> releaseFiles(lock);
    }

    @Override
    public int restoreLostFiles(Predicate<String> nameFilter) {
        runtimeMemoryByName.values().forEach(RuntimeMemory::restoreIfLost);
        StorageException failure = null;
        for (Map.Entry<String, GuardedFile> entry : files.entrySet()) {
            try {
                if (nameFilter.test(entry.getKey())) {
                    restoreIfLost(entry.getKey(), entry.getValue());
                }
            } catch (StorageException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return restoredCount.get();
    }

    @Override
    public FileHandle create(String name) {
        delete(name);
        DiskFileHandle inode = quota.callWithReserve(() -> disk.createHandle(name));
        synchronized (this) {
            return addFile(name, inode).openHandle();
        }
    }

    @Override
    public synchronized FileHandle open(String name) {
        return guardFile(name).openHandle();
    }

    @Override
    public void rename(String sourceName, String targetName) {
        callWithFile(sourceName, () -> renameFile(sourceName, targetName)).ifPresent(GuardedFile::release);
    }

    /** Returns the file that had {@code targetName}. */
    private synchronized Optional<GuardedFile> renameFile(String sourceName, String targetName) {
        requireSameDirectory();
        quota.runWithReserve(() -> disk.rename(sourceName, targetName));
        GuardedFile replaced = files.remove(targetName);
        assignName(files.remove(sourceName), targetName);
        return Optional.ofNullable(replaced);
    }

    @Override
    public synchronized boolean tryExchange(String firstName, String secondName) {
        requireSameDirectory();
        if (!disk.tryExchange(firstName, secondName)) {
            return false;
        }
        GuardedFile first = files.remove(firstName);
        assignName(files.remove(secondName), firstName);
        assignName(first, secondName);
        return true;
    }

    private void assignName(@Nullable GuardedFile file, String name) {
        if (file != null) {
            file.getInode().setName(name);
            files.put(name, file);
        }
    }

    @Override
    public synchronized void link(String sourceName, String targetName) {
        requireSameDirectory();
        quota.runWithReserve(() -> disk.link(sourceName, targetName));
        guardFile(targetName);
    }

    @Override
    public boolean isShared(String name) {
        return callWithFile(name, () -> disk.isShared(name) || hasOtherGuardedName(name));
    }

    /** A name that another program has deleted still counts, since it is about to be restored from that content. */
    private boolean hasOtherGuardedName(String name) {
        Object key = disk.findFileKey(name);
        return files.entrySet().stream()
                .anyMatch(entry ->
                        !entry.getKey().equals(name) && entry.getValue().hasFileKey(key));
    }

    @Override
    public void moveToSubdirectory(String name, String directoryName) {
        releaseName(name);
        disk.moveToSubdirectory(name, directoryName);
    }

    @Override
    public void delete(String name) {
        releaseName(name);
        deleteFile(name);
    }

    private void deleteFile(String name) {
        quota.runUntilSpace(() -> disk.delete(name));
    }

    @Override
    public void deleteUnused(String name) {
        releaseName(name);
        try {
            if (quota.isLimited() || hasOtherGuardedName(name)) {
                deleteFile(name);
            } else {
                quota.runUntilSpace(() -> disk.deleteUnused(name));
            }
        } catch (StorageException e) {
            if (!isFileAbsent(e)) {
                throw e;
            }
        }
    }

    @Override
    public void closeUnusedFiles() {
        disk.closeUnusedFiles();
    }

    @Override
    public Optional<String> getMachineId() {
        return MachineId.readChecksum();
    }

    @Override
    public void syncDirectory() {
        requireSameDirectory();
        quota.runUntilSpace(disk::syncDirectory);
    }

    @Override
    public String getDirectoryPath() {
        return disk.getDirectoryPath();
    }

    @Override
    public boolean exists(String name) {
        return files.containsKey(name) || disk.exists(name);
    }

    @Override
    public List<String> listFiles() {
        requireSameDirectory();
        return disk.listFiles();
    }

    @Override
    public long getFreeBytes() {
        return quota.getFreeBytes();
    }

    @Override
    public FileIdentity getIdentity(String name) {
        requireSameDirectory();
        return callWithFile(name, () -> disk.getIdentity(name));
    }

    @Override
    public RuntimeMemory mapRuntimeMemory(String name, int wordCount) {
        if (runtimeDirectory == null) {
            return new RuntimeMemory(wordCount);
        }
        RuntimeMemory memory = runtimeDirectory.mapFile(getDirectoryPath(), name, wordCount);
        runtimeMemoryByName.put(name, memory);
        return memory;
    }

    /** Outlasts a concurrent deletion, since a failure would stop the replica and close every deleted file. */
    private <T> T callWithFile(String name, Supplier<T> operation) {
        for (int attemptCount = 1; ; attemptCount++) {
            GuardedFile file = files.get(name);
            try {
                if (file != null) {
                    restoreIfLost(name, file);
                }
                return operation.get();
            } catch (StorageException e) {
                if (file == null || !isFileAbsent(e) || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    private static boolean isFileAbsent(@Nullable Throwable failure) {
        return failure != null && (failure instanceof NoSuchFileException || isFileAbsent(failure.getCause()));
    }

    /** Metadata that was written to another directory would vouch for a log that lacks the acknowledged entries. */
    private void requireSameDirectory() {
        Object expectedKey = directoryKey;
        if (expectedKey != null && !expectedKey.equals(disk.findFileKey(DIRECTORY_NAME))) {
            throw new StorageException("directory=%s was moved, deleted or mounted over while the replica ran"
                    .formatted(getDirectoryPath()));
        }
    }

    private void tryGuardFile(String name) {
        try {
            guardFile(name);
        } catch (StorageException e) {
            LOGGER.debug("the first read of file={} will open it", name, e);
        }
    }

    private synchronized GuardedFile guardFile(String name) {
        GuardedFile file = files.get(name);
        if (file == null) {
            requireSameDirectory();
            file = addFile(name, disk.openHandle(name));
        }
        return file;
    }

    private synchronized GuardedFile addFile(String name, DiskFileHandle inode) {
        try {
            GuardedFile file = new GuardedFile(inode, disk.findFileKey(name), quota);
            requireSameDirectory();
            files.put(name, file);
            return file;
        } catch (StorageException e) {
            inode.close();
            throw e;
        }
    }

    private void releaseName(String name) {
        requireSameDirectory();
        GuardedFile file;
        synchronized (this) {
            file = files.remove(name);
        }
        if (file != null) {
            file.release();
        }
    }

    private synchronized void releaseFiles(DirectoryLock lock) {
        try (lock) {
            directoryKey = null;
            quota.setActive(false);
            runtimeMemoryByName.clear();
            files.values().forEach(GuardedFile::release);
            files.clear();
        }
    }

    private void restoreIfLost(String name, GuardedFile file) {
        if (file.hasFileKey(disk.findFileKey(name))) {
            return;
        }
        synchronized (restoreLock) {
            try (FileHandle source = openIfLost(name, file)) {
                if (source != null) {
                    file.runExclusively(() -> restoreFile(name, file, source));
                }
            }
        }
    }

    private synchronized @Nullable FileHandle openIfLost(String name, GuardedFile file) {
        requireSameDirectory();
        return files.get(name) == file && !file.hasFileKey(disk.findFileKey(name)) ? file.openHandle() : null;
    }

    private void restoreFile(String name, GuardedFile file, FileHandle source) {
        DiskFileHandle unusedInode = disk.createHandle(COPY_NAME);
        try {
            Object copyKey = disk.findFileKey(COPY_NAME);
            copyContent(source, unusedInode);
            synchronized (this) {
                requireSameDirectory();
                if (files.get(name) != file) {
                    return;
                }
                disk.rename(COPY_NAME, name);
                unusedInode.setName(name);
                unusedInode = file.replaceInode(unusedInode, copyKey);
                restoredCount.incrementAndGet();
            }
            syncDirectory();
            LOGGER.error("another program deleted or replaced file={}, so it was written again", getPath(name));
        } catch (StorageException e) {
            throw new StorageException(
                    "another program deleted or replaced file=%s, and it cannot be written again: %s"
                            .formatted(getPath(name), e.getMessage()),
                    e);
        } finally {
            unusedInode.close();
            disk.delete(COPY_NAME);
        }
    }

    private void copyContent(FileHandle source, FileHandle target) {
        long size = source.getSize();
        // The copy must leave space for the log and the metadata.
        if (getFreeBytes() < 2 * size) {
            throw new StorageException("freeBytes=%d is below twice its size=%d".formatted(getFreeBytes(), size));
        }
        ByteBuffer buffer = ByteBuffer.allocate(BACKGROUND_WRITE_BYTES);
        for (long position = 0; position < size; position += buffer.capacity()) {
            source.readFully(position, buffer.clear().limit((int) Math.min(buffer.capacity(), size - position)));
            target.write(position, buffer.flip());
        }
        target.sync();
    }
}
