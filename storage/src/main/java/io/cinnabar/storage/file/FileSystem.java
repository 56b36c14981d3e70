package io.cinnabar.storage.file;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The files of one data directory, which has no subdirectories. Thread-safe.
 *
 * <p>A power loss may undo any creation, rename or deletion until {@link #syncDirectory} returns, and any write until
 * {@link FileHandle#sync} returns. Every failure is a {@link StorageException} that names the file.
 */
public interface FileSystem {
    /** I/O whose position and length are multiples of this size bypasses the page cache where the platform can. */
    int BLOCK_BYTES = 4096;

    /** The size of a write that nothing waits for. A sync of the log may queue behind one from each writer. */
    int BACKGROUND_WRITE_BYTES = 256 << 10;

    /** The largest unit that a power loss never tears. */
    int SECTOR_BYTES = 512;

    /** Returns the location of the directory, for messages. */
    String getDirectoryPath();

    /** Returns the location of the file, for messages. */
    default String getPath(String name) {
        return getDirectoryPath() + "/" + name;
    }

    /** Creates an empty file with a new identity, replacing any file of that name. */
    FileHandle create(String name);

    /** Opens an existing file for reading and writing. */
    FileHandle open(String name);

    boolean exists(String name);

    /** Returns the sorted file names. */
    List<String> listFiles();

    /** Renames atomically, replacing any file named {@code targetName}. Open handles stay valid. */
    void rename(String sourceName, String targetName);

    /** Moves a file that is not open into a subdirectory, which it creates. Without subdirectories, it deletes the file. */
    default void moveToSubdirectory(String name, String directoryName) {
        delete(name);
    }

    /** Atomically gives two files each other's name, and returns false if either is absent or the platform cannot. */
    default boolean tryExchange(String firstName, String secondName) {
        return false;
    }

    /** Gives the file a second name, which must not exist. */
    void link(String sourceName, String targetName);

    /** Returns whether the file has another name, or a {@link PinnedFileSystem} reads it, so that it must not be overwritten. */
    boolean isShared(String name);

    /** Deletes the file if it exists. Open handles stay valid. */
    void delete(String name);

    /** Is {@link #delete} for a large file without open handles, whose space may be freed gradually. */
    default void deleteUnused(String name) {
        delete(name);
    }

    /** Frees at once what {@link #deleteUnused} is still freeing, so that no descriptor of those files remains. */
    default void closeUnusedFiles() {}

    void syncDirectory();

    long getFreeBytes();

    FileIdentity getIdentity(String name);

    /**
     * Locks the directory against other users, creating the empty file {@code name} if it is absent.
     *
     * @throws StorageException if the lock is held
     */
    DirectoryLock lock(String name);

    /**
     * Writes again each selected file in use that another program has deleted or replaced, and returns the count of all
     * so far. Only a {@link GuardedFileSystem} knows which files are in use.
     */
    default int restoreLostFiles(Predicate<String> nameFilter) {
        return 0;
    }

    /**
     * Returns memory outside this directory, initially zero. For a running replica it outlasts the process, and lasts at
     * most until the next boot.
     */
    default RuntimeMemory mapRuntimeMemory(String name, int wordCount) {
        return new RuntimeMemory(wordCount);
    }

    /** Identifies the machine of a running replica, if it has an identity. */
    default Optional<String> getMachineId() {
        return Optional.empty();
    }

    /** Returns the content of a small file. */
    default byte[] readFile(String name) {
        try (FileHandle file = open(name)) {
            byte[] content = new byte[Math.toIntExact(file.getSize())];
            file.readFully(0, content, 0, content.length);
            return content;
        }
    }

    /** Durably replaces a small file: a crash leaves the old or the new content, and perhaps {@code name + ".tmp"}. */
    default void replaceFile(String name, byte[] content) {
        String temporaryName = name + ".tmp";
        try (FileHandle file = create(temporaryName)) {
            file.write(0, content, 0, content.length);
            file.sync();
        }
        rename(temporaryName, name);
        syncDirectory();
    }

    /** An exclusive lock on the directory. The end of the process releases it too. */
    interface DirectoryLock extends AutoCloseable {
        @Override
        void close();
    }
}
