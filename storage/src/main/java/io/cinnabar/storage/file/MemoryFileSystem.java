package io.cinnabar.storage.file;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A directory in memory whose faults are a function of a seed. Thread-safe.
 *
 * <p>Faults are scheduled by counting <em>operations</em>: create, write, truncate, sync, rename, delete and directory
 * sync. Reads do not count.
 */
public final class MemoryFileSystem implements FileSystem {
    /** A copy of the directory, unsynced changes included. */
    public record Image(SortedMap<String, FileImage> files) {}

    public record FileImage(FileIdentity identity, byte[] content) {}

    public enum RestoreMode {
        /** Every file gets a new identity. */
        REPLACE_DIRECTORY,
        /** Existing files are overwritten and keep their identities; files that the image lacks remain. */
        OVERWRITE_IN_PLACE,
        /** A block-level rollback: the files have the identities that they had in the image. */
        ROLL_BACK_BLOCKS
    }

    /** Gives {@code file} the name, or unlinks it if {@code name} is null. {@code partner} is atomic with it. */
    private record Link(
            MemoryFile file,
            @Nullable String name,
            @Nullable Link partner) {
        Link(MemoryFile file, @Nullable String name) {
            this(file, name, null);
        }
    }

    private static final long NEVER = -1;

    private final String directoryPath;
    private final SplittableRandom random;
    private final SortedMap<String, MemoryFile> files = new TreeMap<>();
    private final SortedMap<String, MemoryFile> durableFiles = new TreeMap<>();
    private final List<Link> unsyncedLinks = new ArrayList<>();
    private final Map<String, RuntimeMemory> runtimeMemory = new TreeMap<>();

    private long createdFileCount;
    private long operationCount;
    private long accessCount;
    private long crashOperation = NEVER;
    private long failureOperation = NEVER;
    private long readsBeforeFailure = NEVER;
    private @Nullable String failingSyncPrefix;
    private Predicate<String> unreadableNameFilter = _ -> false;
    private long failedReadCount;
    private long capacityBytes = Long.MAX_VALUE;
    private int maxFileCount = Integer.MAX_VALUE;
    private long refusedOperationCount;
    private int processNumber;
    private int openHandleCount;
    private boolean isCrashed;
    private boolean isReadFailureRepeated;
    private boolean isLocked;
    private boolean hasLostSyncedData;
    private Optional<String> machineId = Optional.empty();

    public MemoryFileSystem(long seed) {
        this("memory", seed);
    }

    public MemoryFileSystem(String directoryPath, long seed) {
        this.directoryPath = directoryPath;
        random = new SplittableRandom(seed);
    }

    /**
     * Lets {@code successCount} operations succeed. The next one, which may be partly applied, and every call until
     * {@link #restart} or {@link #losePower} throws {@link SimulatedCrashException}.
     */
    public synchronized void crashAfter(long successCount) {
        crashOperation = operationCount + successCount;
    }

    /** Lets {@code successCount} operations succeed and fails the next with EIO. A failed sync loses changes. */
    public synchronized void failAfter(long successCount) {
        failureOperation = operationCount + successCount;
    }

    /** Lets {@code successCount} reads succeed and fails the next with EIO, and its retry too if {@code isRepeated}. */
    public synchronized void failReadAfter(long successCount, boolean isRepeated) {
        readsBeforeFailure = successCount;
        isReadFailureRepeated = isRepeated;
    }

    /** Fails with EIO every read of a file whose name passes {@code nameFilter}, also after a restart. */
    public synchronized void setUnreadableFiles(Predicate<String> nameFilter) {
        unreadableNameFilter = nameFilter;
    }

    /** Counts only the failures that an immediate retry meets again, since the others must have no effect. */
    public synchronized long getFailedReadCount() {
        return failedReadCount;
    }

    /** Fails with EIO the next sync of a file whose name starts with {@code namePrefix}. */
    public synchronized void failNextSync(String namePrefix) {
        failingSyncPrefix = namePrefix;
    }

    /** Fails with ENOSPC every write that would raise {@link #getUsedBytes} above {@code capacityBytes}. Its leading blocks are written. */
    public synchronized void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Fails with ENOSPC every creation that would raise the number of files above {@code fileCount}. */
    public synchronized void setMaxFileCount(int fileCount) {
        maxFileCount = fileCount;
    }

    /** Returns the number of operations that have failed with ENOSPC. */
    public synchronized long getRefusedOperationCount() {
        return refusedOperationCount;
    }

    /** Ends the process: invalidates handles, releases the lock, cancels scheduled faults, keeps unsynced changes. */
    public synchronized void restart() {
        processNumber++;
        openHandleCount = 0;
        isCrashed = false;
        isLocked = false;
        cancelFaults();
    }

    /** Restarts, and keeps a random subset of the unsynced sectors and directory operations. */
    public synchronized void losePower() {
        restart();
        runtimeMemory.clear();
        for (Link link : unsyncedLinks) {
            if (random.nextBoolean()) {
                applyLink(durableFiles, link);
            }
        }
        unsyncedLinks.clear();
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(file -> file.loseUnsyncedChanges(random));
    }

    /** Undoes every unsynced write, which {@link #losePower} does only at random. */
    public synchronized void discardUnsyncedData() {
        files.values().forEach(MemoryFile::discardUnsyncedChanges);
    }

    public synchronized void flipBit(String name, long bitOffset) {
        getFile(name).flipBit(bitOffset);
        hasLostSyncedData = true;
    }

    /** Flips one bit of a random nonempty file and returns its name, or null if there is none. */
    public synchronized @Nullable String flipRandomBit() {
        List<String> names = new ArrayList<>(files.keySet());
        names.removeIf(name -> getFile(name).getSize() == 0);
        if (names.isEmpty()) {
            return null;
        }
        String name = names.get(random.nextInt(names.size()));
        flipBit(name, random.nextLong((long) getFile(name).getSize() * Byte.SIZE));
        return name;
    }

    public synchronized Image copy() {
        SortedMap<String, FileImage> images = new TreeMap<>();
        files.forEach((name, file) -> images.put(name, new FileImage(file.getIdentity(), file.copyContent())));
        return new Image(Collections.unmodifiableSortedMap(images));
    }

    /** Returns a new file system with the least that a power loss would leave of this one. */
    public synchronized MemoryFileSystem copySyncedData() {
        MemoryFileSystem copy = new MemoryFileSystem(directoryPath, 0);
        durableFiles.forEach(
                (name, file) -> copy.files.put(name, new MemoryFile(file.getIdentity(), file.copySyncedContent())));
        copy.makeLinksDurable();
        return copy;
    }

    @Override
    public synchronized RuntimeMemory mapRuntimeMemory(String name, int wordCount) {
        return runtimeMemory.computeIfAbsent(name, _ -> new RuntimeMemory(wordCount));
    }

    /** Reboots with the durable content of {@code image}. */
    public synchronized void restore(Image image, RestoreMode mode) {
        restoreWithoutReboot(image, mode);
        runtimeMemory.clear();
    }

    /** Is {@link #restore}, but keeps the memory of {@link #mapRuntimeMemory}. */
    public synchronized void restoreWithoutReboot(Image image, RestoreMode mode) {
        restart();
        hasLostSyncedData = true;
        if (mode != RestoreMode.OVERWRITE_IN_PLACE) {
            files.clear();
        }
        for (Map.Entry<String, FileImage> entry : image.files().entrySet()) {
            MemoryFile existing = files.get(entry.getKey());
            FileIdentity identity = mode == RestoreMode.ROLL_BACK_BLOCKS
                    ? entry.getValue().identity()
                    : existing == null ? createIdentity() : advanceChangeTime(existing.getIdentity());
            files.put(entry.getKey(), new MemoryFile(identity, entry.getValue().content()));
        }
        makeLinksDurable();
    }

    /** Restarts with an empty directory. */
    public synchronized void erase() {
        restore(new Image(Collections.emptySortedMap()), RestoreMode.REPLACE_DIRECTORY);
    }

    /** Cancels the faults that are scheduled and have not happened. */
    public synchronized void cancelFaults() {
        crashOperation = NEVER;
        failureOperation = NEVER;
        readsBeforeFailure = NEVER;
        failingSyncPrefix = null;
    }

    /** Returns whether the crash that {@link #crashAfter} scheduled has happened. */
    public synchronized boolean isCrashed() {
        return isCrashed;
    }

    /** Returns whether a bit was ever flipped, or the directory was restored or erased. */
    public synchronized boolean hasLostSyncedData() {
        return hasLostSyncedData;
    }

    public synchronized long getOperationCount() {
        return operationCount;
    }

    /** Returns a number that grows with every call that could block on a real disk, including reads. */
    public synchronized long getAccessCount() {
        return accessCount;
    }

    public synchronized int getOpenHandleCount() {
        return openHandleCount;
    }

    public synchronized long getUsedBytes() {
        long usedBytes = 0;
        for (MemoryFile file : files.values()) {
            MemoryFile original = file.getOriginal();
            usedBytes += original != null && files.containsValue(original) ? 0 : file.getSize();
        }
        return usedBytes;
    }

    /** Attaches the disk to the machine with {@code id}. */
    public synchronized void setMachineId(Optional<String> id) {
        machineId = id;
    }

    @Override
    public synchronized Optional<String> getMachineId() {
        return machineId;
    }

    @Override
    public String getDirectoryPath() {
        return directoryPath;
    }

    @Override
    public synchronized FileHandle create(String name) {
        beginOperation("create", name);
        if (files.size() >= maxFileCount && !files.containsKey(name)) {
            throw refuseOperation("create", name);
        }
        MemoryFile file = new MemoryFile(createIdentity(), new byte[0]);
        addLink(new Link(file, name));
        return new Handle(name, file);
    }

    @Override
    public synchronized FileHandle open(String name) {
        checkRunning("open", name);
        return new Handle(name, getFile(name));
    }

    @Override
    public synchronized boolean exists(String name) {
        checkRunning("stat", name);
        return files.containsKey(name);
    }

    @Override
    public synchronized List<String> listFiles() {
        checkRunning("list", ".");
        return List.copyOf(files.keySet());
    }

    @Override
    public synchronized void rename(String sourceName, String targetName) {
        beginOperation("rename", sourceName);
        addLink(new Link(getFile(sourceName), targetName));
    }

    @Override
    public synchronized boolean tryExchange(String firstName, String secondName) {
        beginOperation("exchange", firstName);
        if (!files.containsKey(firstName) || !files.containsKey(secondName)) {
            return false;
        }
        addLink(new Link(getFile(firstName), secondName, new Link(getFile(secondName), firstName)));
        return true;
    }

    @Override
    public synchronized void link(String sourceName, String targetName) {
        beginOperation("link", sourceName);
        addLink(new Link(new MemoryFile(getFile(sourceName)), targetName));
    }

    @Override
    public synchronized boolean isShared(String name) {
        checkRunning("stat", name);
        return files.values().stream().filter(getFile(name)::sharesContent).count() > 1;
    }

    @Override
    public synchronized void delete(String name) {
        beginOperation("delete", name);
        MemoryFile file = files.get(name);
        if (file != null) {
            addLink(new Link(file, null));
        }
    }

    @Override
    public synchronized void syncDirectory() {
        beginOperation("sync", ".");
        makeLinksDurable();
    }

    @Override
    public synchronized long getFreeBytes() {
        return files.size() < maxFileCount ? getFreeBlockBytes() : 0;
    }

    private long getFreeBlockBytes() {
        return Math.max(0, capacityBytes - getUsedBytes());
    }

    @Override
    public synchronized FileIdentity getIdentity(String name) {
        checkRunning("stat", name);
        return getFile(name).getIdentity();
    }

    @Override
    public synchronized DirectoryLock lock(String name) {
        if (isLocked) {
            throw new StorageException("directory=%s is locked by another process".formatted(directoryPath));
        }
        if (!exists(name)) {
            create(name).close();
        }
        isLocked = true;
        int owner = processNumber;
        return () -> releaseLock(owner);
    }

    private synchronized void releaseLock(int owner) {
        if (owner == processNumber) {
            isLocked = false;
        }
    }

    private FileIdentity createIdentity() {
        // The random birth time keeps identities distinct from those of an image of another file system.
        long birthTimeNanos = random.nextLong();
        return new FileIdentity(++createdFileCount, birthTimeNanos, birthTimeNanos);
    }

    /** Only a restore advances the change time here, since only files that are written once have theirs examined. */
    private static FileIdentity advanceChangeTime(FileIdentity identity) {
        return new FileIdentity(identity.inode(), identity.birthTimeNanos(), identity.changeTimeNanos() + 1);
    }

    private MemoryFile getFile(String name) {
        MemoryFile file = files.get(name);
        if (file == null) {
            throw createFailure("open", name, "No such file or directory");
        }
        return file;
    }

    private void addLink(Link link) {
        applyLink(files, link);
        unsyncedLinks.add(link);
    }

    private static void applyLink(Map<String, MemoryFile> directory, Link link) {
        directory.values().remove(link.file());
        if (link.name() != null) {
            directory.put(link.name(), link.file());
        }
        if (link.partner() != null) {
            applyLink(directory, link.partner());
        }
    }

    private void makeLinksDurable() {
        unsyncedLinks.clear();
        durableFiles.clear();
        durableFiles.putAll(files);
    }

    private void checkRunning(String operation, String name) {
        accessCount++;
        if (isCrashed) {
            throw new SimulatedCrashException(operation, getPath(name));
        }
    }

    private void beginOperation(String operation, String name) {
        checkRunning(operation, name);
        long operationNumber = operationCount++;
        isCrashed = operationNumber == crashOperation;
        checkRunning(operation, name);
        if (operationNumber == failureOperation) {
            throw createFailure(operation, name, "Input/output error");
        }
    }

    private DiskFullException refuseOperation(String operation, String name) {
        refusedOperationCount++;
        return new DiskFullException(
                "%s of file=%s failed: No space left on device".formatted(operation, getPath(name)));
    }

    private StorageException createFailure(String operation, String name, String reason) {
        return new StorageException("%s of file=%s failed: %s".formatted(operation, getPath(name), reason));
    }

    private final class Handle implements FileHandle {
        private final String name;
        private final MemoryFile file;
        private final int owner = processNumber;
        private boolean isClosed;

        Handle(String name, MemoryFile file) {
            this.name = name;
            this.file = file;
            openHandleCount++;
        }

        @Override
        public String getPath() {
            return MemoryFileSystem.this.getPath(name);
        }

        @Override
        public long getSize() {
            synchronized (MemoryFileSystem.this) {
                checkOpen("stat");
                return file.getSize();
            }
        }

        @Override
        public int read(long position, ByteBuffer target) {
            synchronized (MemoryFileSystem.this) {
                checkOpen("read");
                boolean isScheduled = readsBeforeFailure != NEVER && readsBeforeFailure-- == 0;
                boolean isRepeated = (isScheduled && isReadFailureRepeated) || unreadableNameFilter.test(name);
                if (isScheduled && isReadFailureRepeated) {
                    failReadAfter(0, false);
                }
                if (isScheduled || isRepeated) {
                    failedReadCount += isRepeated ? 1 : 0;
                    throw createFailure("read", name, "Input/output error");
                }
                return file.read(position, target);
            }
        }

        @Override
        public void write(long position, ByteBuffer source) {
            synchronized (MemoryFileSystem.this) {
                checkOpen("write");
                long growthBytes = position + source.remaining() - file.getSize();
                boolean isFull = growthBytes > 0 && growthBytes > getFreeBlockBytes();
                if (!isFull && (operationCount == crashOperation || operationCount == failureOperation)) {
                    long end = (position + random.nextInt(source.remaining() + 1)) / SECTOR_BYTES * SECTOR_BYTES;
                    file.write(position, source, (int) Math.max(0, end - position));
                }
                beginOperation("write", name);
                if (isFull) {
                    long end = (file.getSize() + getFreeBlockBytes()) / BLOCK_BYTES * BLOCK_BYTES;
                    file.write(position, source, (int) Math.max(0, end - position));
                    throw refuseOperation("write", name);
                }
                file.write(position, source, source.remaining());
            }
        }

        @Override
        public void truncate(long size) {
            synchronized (MemoryFileSystem.this) {
                checkOpen("truncate");
                beginOperation("truncate", name);
                file.truncate(size);
            }
        }

        @Override
        public void sync() {
            synchronized (MemoryFileSystem.this) {
                checkOpen("sync");
                if (failingSyncPrefix != null && name.startsWith(failingSyncPrefix)) {
                    failingSyncPrefix = null;
                    failureOperation = operationCount;
                }
                if (operationCount == failureOperation) {
                    file.loseUnsyncedChanges(random);
                }
                beginOperation("sync", name);
                file.sync();
            }
        }

        @Override
        public void close() {
            synchronized (MemoryFileSystem.this) {
                if (!isClosed && owner == processNumber) {
                    openHandleCount--;
                }
                isClosed = true;
            }
        }

        private void checkOpen(String operation) {
            checkRunning(operation, name);
            if (isClosed || owner != processNumber) {
                throw createFailure(operation, name, "Bad file descriptor");
            }
        }
    }
}
