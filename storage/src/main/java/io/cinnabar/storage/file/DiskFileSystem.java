package io.cinnabar.storage.file;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A real directory. What it creates is accessible only to its owner, since the files hold passengers' details. */
public final class DiskFileSystem implements FileSystem {
    // Closing any descriptor of a file drops the process's POSIX lock, so a locked file must not be opened again.
    private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

    static final FileAttribute<?> FILE_MODE = PosixFilePermissions.asFileAttribute(EnumSet.of(OWNER_READ, OWNER_WRITE));
    private static final FileAttribute<?> DIRECTORY_MODE =
            PosixFilePermissions.asFileAttribute(EnumSet.of(OWNER_READ, OWNER_WRITE, OWNER_EXECUTE));

    /** The name of a file during {@link #deleteUnused}. The next owner of the directory must delete a leftover. */
    static final String UNUSED_NAME = "unused.tmp";

    /** With less free space than this, a deleted file's blocks are freed at once. */
    private static final long MIN_SPARE_BYTES = 4L << 30;

    private final Path directory;
    private final Predicate<FileChannel> reclaimer;

    /** Those that the reclaimer has taken. Guarded by this. */
    private final List<FileChannel> unusedFiles = new ArrayList<>();

    /** Durably creates {@code directory} and its parents if they are absent. */
    public DiskFileSystem(Path directory) {
        this(directory, _ -> false);
    }

    /** @param reclaimer is offered the last handle of each {@linkplain #deleteUnused unused} file, and may take it */
    public DiskFileSystem(Path directory, Predicate<FileChannel> reclaimer) {
        this.reclaimer = reclaimer;
        this.directory = directory.toAbsolutePath().normalize();
        try {
            createDirectory(this.directory);
        } catch (IOException e) {
            throw createWriteFailure("mkdir", this.directory, e);
        }
    }

    @Override
    public String getDirectoryPath() {
        return directory.toString();
    }

    @Override
    public FileHandle create(String name) {
        return createHandle(name);
    }

    DiskFileHandle createHandle(String name) {
        delete(name);
        return new DiskFileHandle(directory.resolve(name), DiskFileHandle.Mode.CREATE);
    }

    @Override
    public FileHandle open(String name) {
        return openHandle(name);
    }

    DiskFileHandle openHandle(String name) {
        return new DiskFileHandle(directory.resolve(name), DiskFileHandle.Mode.READ_WRITE);
    }

    @Override
    public boolean exists(String name) {
        // A file whose existence cannot be determined must fail when opened, not pass as absent.
        return !Files.notExists(directory.resolve(name));
    }

    @Override
    public List<String> listFiles() {
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                if (!Files.isDirectory(path)) {
                    names.add(path.getFileName().toString());
                }
            }
        } catch (IOException e) {
            throw createFailure("list", directory, e);
        }
        names.sort(null);
        return names;
    }

    @Override
    public void rename(String sourceName, String targetName) {
        try {
            Files.move(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw createWriteFailure("rename", directory.resolve(sourceName), e);
        }
    }

    @Override
    public void moveToSubdirectory(String name, String directoryName) {
        try {
            Files.createDirectories(directory.resolve(directoryName));
        } catch (IOException e) {
            throw createWriteFailure("create", directory.resolve(directoryName), e);
        }
        rename(name, directoryName + "/" + name);
    }

    @Override
    public boolean tryExchange(String firstName, String secondName) {
        return NameExchange.tryExchange(directory.resolve(firstName), directory.resolve(secondName));
    }

    @Override
    public void delete(String name) {
        try {
            Files.deleteIfExists(directory.resolve(name));
        } catch (IOException e) {
            throw createFailure("delete", directory.resolve(name), e);
        }
    }

    @Override
    public synchronized void deleteUnused(String name) {
        if (!exists(name) || getFreeBytes() < MIN_SPARE_BYTES) {
            delete(name);
            return;
        }
        // A hard link or the lock of a PinnedFileSystem must keep the content. Under this name neither can be added.
        rename(name, UNUSED_NAME);
        Path path = directory.resolve(UNUSED_NAME);
        try {
            if (hasOtherName(path)) {
                Files.delete(path);
                return;
            }
            FileChannel file = FileChannel.open(path, WRITE);
            Files.delete(path);
            if (!DiskFileHandle.tryLock(file, false) || !reclaimer.test(file)) {
                file.close();
            }
            unusedFiles.add(file);
            unusedFiles.removeIf(unused -> !unused.isOpen());
        } catch (IOException e) {
            throw createFailure("delete", directory.resolve(name), e);
        }
    }

    @Override
    public synchronized void closeUnusedFiles() {
        try {
            while (!unusedFiles.isEmpty()) {
                unusedFiles.removeLast().close();
            }
        } catch (IOException e) {
            throw createFailure("close", directory.resolve(UNUSED_NAME), e);
        }
    }

    @Override
    public void link(String sourceName, String targetName) {
        try {
            Files.createLink(directory.resolve(targetName), directory.resolve(sourceName));
        } catch (IOException e) {
            throw createWriteFailure("link", directory.resolve(sourceName), e);
        }
    }

    @Override
    public boolean isShared(String name) {
        Path path = directory.resolve(name);
        try {
            // A pin through another name begins while that name exists, so the lock is tested second.
            if (hasOtherName(path)) {
                return true;
            }
            try (FileChannel file = FileChannel.open(path, WRITE)) {
                return !DiskFileHandle.tryLock(file, false);
            }
        } catch (IOException e) {
            throw createFailure("stat", path, e);
        }
    }

    private static boolean hasOtherName(Path path) throws IOException {
        return (Integer) Files.getAttribute(path, "unix:nlink") > 1;
    }

    @Override
    public void syncDirectory() {
        try {
            forceDirectory(directory);
        } catch (IOException e) {
            throw createFailure("sync", directory, e);
        }
    }

    @Override
    public long getFreeBytes() {
        return DiskSpace.measureFreeBytes(directory);
    }

    @Override
    public FileIdentity getIdentity(String name) {
        Path path = directory.resolve(name);
        try {
            long inode = (Long) Files.getAttribute(path, "unix:ino");
            FileTime birthTime =
                    Files.readAttributes(path, BasicFileAttributes.class).creationTime();
            FileTime changeTime = (FileTime) Files.getAttribute(path, "unix:ctime");
            return new FileIdentity(
                    inode,
                    hasBirthTimes() ? birthTime.to(TimeUnit.NANOSECONDS) : 0,
                    changeTime.to(TimeUnit.NANOSECONDS));
        } catch (IOException e) {
            throw createFailure("stat", path, e);
        }
    }

    /** Returns the device and inode to which {@code name} leads, or null if it is absent. */
    @Nullable
    Object findFileKey(String name) {
        try {
            return Files.readAttributes(directory.resolve(name), BasicFileAttributes.class)
                    .fileKey();
        } catch (NoSuchFileException absent) {
            return null;
        } catch (IOException e) {
            throw createFailure("stat", directory.resolve(name), e);
        }
    }

    @Override
    public DirectoryLock lock(String name) {
        DirectoryLock directoryLock = DirectoryFlock.tryLock(directory);
        if (directoryLock == null) {
            throw createLockedError();
        }
        try {
            DirectoryLock fileLock = lockFile(name);
            return () -> {
                try (directoryLock) {
                    fileLock.close();
                }
            };
        } catch (StorageException e) {
            directoryLock.close();
            throw e;
        }
    }

    /** Excludes earlier releases, and any process where directories cannot be locked. */
    private DirectoryLock lockFile(String name) {
        try {
            Path path = directory.toRealPath().resolve(name);
            if (LOCKED_PATHS.add(path)) {
                boolean isLocked = false;
                try {
                    FileChannel channel = FileChannel.open(
                            path, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE), FILE_MODE);
                    isLocked = channel.tryLock() != null;
                    if (isLocked) {
                        return () -> releaseLock(path, channel);
                    }
                    channel.close();
                } finally {
                    if (!isLocked) {
                        LOCKED_PATHS.remove(path);
                    }
                }
            }
        } catch (IOException e) {
            throw createWriteFailure("lock", directory.resolve(name), e);
        }
        throw createLockedError();
    }

    private StorageException createLockedError() {
        return new DirectoryLockedException(directory);
    }

    /** Where the file system has no birth times, the JDK reports the modification time, which is no identity. */
    private boolean hasBirthTimes() throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
        return !attributes.creationTime().equals(attributes.lastModifiedTime())
                || !NativeCalls.IS_LINUX
                || BirthTimes.areRecorded(directory);
    }

    static StorageException createFailure(String operation, Path path, IOException cause) {
        return new StorageException("%s of file=%s failed: %s".formatted(operation, path, cause), cause);
    }

    /** Is {@link #createFailure} for an operation that may be repeated once there is space. */
    static StorageException createWriteFailure(String operation, Path path, IOException cause) {
        StorageException failure = createFailure(operation, path, cause);
        return DiskSpace.isExhausted(cause)
                ? new DiskFullException(String.valueOf(failure.getMessage()), cause)
                : failure;
    }

    private static void releaseLock(Path path, FileChannel channel) {
        if (!channel.isOpen()) {
            return;
        }
        try {
            channel.close();
        } catch (IOException e) {
            throw createFailure("unlock", path, e);
        } finally {
            LOCKED_PATHS.remove(path);
        }
    }

    private static void createDirectory(Path path) throws IOException {
        Path parent = path.getParent();
        if (parent != null && !Files.isDirectory(path)) {
            createDirectory(parent);
            Files.createDirectories(path, DIRECTORY_MODE);
            forceDirectory(parent);
        }
    }

    private static void forceDirectory(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
