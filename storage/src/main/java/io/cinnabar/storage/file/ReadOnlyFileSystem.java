package io.cinnabar.storage.file;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A view of a stopped replica's directory that changes nothing, and needs no write access. A deletion only hides the
 * file. A block whose read fails twice reads as zeros, which fail their checksum, so the rest of its file stays usable.
 */
public final class ReadOnlyFileSystem extends UnmodifiableFileSystem implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadOnlyFileSystem.class);

    private final String directoryPath;
    private final Set<String> names;
    private final Function<String, FileHandle> opener;
    private final DirectoryLock lock;

    /** The caller ensures that nothing writes to {@code source}. */
    public ReadOnlyFileSystem(FileSystem source) {
        this(source, source::open, () -> {});
    }

    private ReadOnlyFileSystem(FileSystem source, Function<String, FileHandle> opener, DirectoryLock lock) {
        this.opener = opener;
        this.lock = lock;
        directoryPath = source.getDirectoryPath();
        names = new ConcurrentSkipListSet<>(source.listFiles());
    }

    /** Keeps a replica from starting in {@code directory} until {@link #close}, and throws if one is running there. */
    public static ReadOnlyFileSystem openLocked(Path directory) {
        if (!Files.isDirectory(directory)) {
            throw new StorageException("directory=%s does not exist".formatted(directory));
        }
        DirectoryLock lock = DirectoryFlock.tryLock(directory);
        if (lock == null) {
            throw new DirectoryLockedException(directory, "; stop its replica");
        }
        return openDirectory(directory, lock);
    }

    /** Is {@link #openLocked} for files to which another process may append. */
    public static ReadOnlyFileSystem openUnlocked(Path directory) {
        return openDirectory(directory, () -> {});
    }

    private static ReadOnlyFileSystem openDirectory(Path directory, DirectoryLock lock) {
        return new ReadOnlyFileSystem(
                new DiskFileSystem(directory),
                name -> new DiskFileHandle(directory.resolve(name), DiskFileHandle.Mode.READ_ONLY),
                lock);
    }

    @Override
    public String getDirectoryPath() {
        return directoryPath;
    }

    @Override
    public FileHandle open(String name) {
        return new ZeroFillingHandle(opener.apply(name));
    }

    @Override
    public boolean exists(String name) {
        return names.contains(name);
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(names);
    }

    @Override
    public void delete(String name) {
        names.remove(name);
    }

    @Override
    public void close() {
        lock.close();
    }

    private record ZeroFillingHandle(FileHandle file) implements FileHandle {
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
            int startOffset = target.position();
            try {
                return file.read(position, target);
            } catch (StorageException _) {
                int byteCount = Math.clamp(getSize() - position, 0, target.limit() - startOffset);
                for (int doneBytes = 0, length; doneBytes < byteCount; doneBytes += length) {
                    long blockPosition = position + doneBytes;
                    length = Math.min(byteCount - doneBytes, BLOCK_BYTES - (int) (blockPosition % BLOCK_BYTES));
                    readBlock(blockPosition, target.slice(startOffset + doneBytes, length));
                }
                target.position(startOffset + byteCount);
                return byteCount;
            }
        }

        private void readBlock(long position, ByteBuffer target) {
            try {
                UnreadableFileException.readWithRetry(file, position, () -> file.read(position, target.clear()));
            } catch (UnreadableFileException e) {
                LOGGER.warn("a block counts as damaged: {}", e.getMessage());
                target.clear().put(new byte[target.capacity()]);
            }
        }

        @Override
        public void write(long position, ByteBuffer source) {
            throw createUnsupportedError("write", getPath());
        }

        @Override
        public void truncate(long size) {
            throw createUnsupportedError("truncate", getPath());
        }

        @Override
        public void sync() {}

        @Override
        public void close() {
            file.close();
        }
    }
}
