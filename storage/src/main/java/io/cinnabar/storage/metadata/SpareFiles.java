package io.cinnabar.storage.metadata;

import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Writes the small files that a replica needs to vote and to connect, also on a disk without a free inode or block. It
 * keeps a few obsolete ones, and renames and overwrites those when the disk refuses a new file. Calls must not overlap.
 */
final class SpareFiles {
    /** A generation of the metadata takes two and returns two. The others are for the identity and the members. */
    private static final List<String> NAMES = List.of("spare-1", "spare-2", "spare-3", "spare-4");

    private final FileSystem fileSystem;

    SpareFiles(FileSystem fileSystem) {
        this.fileSystem = fileSystem;
    }

    /**
     * Replaces any file of that name by one with synced content. The name is not durable yet.
     *
     * @param content is called when the file exists, and may be called again for another inode
     * @return whether that took a spare
     */
    boolean writeFile(String name, Supplier<byte[]> content) {
        if (fileSystem.exists(name) && getSize(name) > 0) {
            // An interrupted attempt may have made it of a spare.
            discardFile(name);
        }
        try (FileHandle file = fileSystem.create(name)) {
            writeContent(file, content.get());
            return false;
        } catch (DiskFullException e) {
            try (FileHandle file = takeSpare(name, Comparator.comparingLong(this::getSize), e)) {
                writeContent(file, content.get());
            }
            // Otherwise a power loss could keep a later name together with the refused file of this one.
            fileSystem.syncDirectory();
            return true;
        }
    }

    /** Creates a file of which only the name matters. */
    void createMarker(String name) {
        try {
            fileSystem.create(name).close();
        } catch (DiskFullException e) {
            takeSpare(name, Comparator.comparingLong(this::getSize).reversed(), e)
                    .close();
        }
    }

    /** Is {@link FileSystem#replaceFile}. */
    void replaceFile(String name, byte[] content) {
        String temporaryName = name + ".tmp";
        // A rename would free the predecessor, which has to take the place of the spare.
        if (writeFile(temporaryName, () -> content) && fileSystem.tryExchange(temporaryName, name)) {
            fileSystem.syncDirectory();
            discardFile(temporaryName);
        } else {
            fileSystem.rename(temporaryName, name);
            fileSystem.syncDirectory();
        }
    }

    /** Deletes an obsolete file, or keeps it as a spare. */
    void discardFile(String name) {
        Optional<String> freeName =
                NAMES.stream().filter(spare -> !fileSystem.exists(spare)).findFirst();
        try {
            if (freeName.isPresent() && fileSystem.exists(name)) {
                fileSystem.rename(name, freeName.get());
                return;
            }
        } catch (DiskFullException _) {
            // A later file becomes the spare.
        }
        fileSystem.delete(name);
    }

    /** A spare that a copy of the directory shares by a hard link must not be overwritten. */
    private FileHandle takeSpare(String name, Comparator<String> preference, DiskFullException refusal) {
        String spare = NAMES.stream()
                .filter(candidate -> fileSystem.exists(candidate) && !fileSystem.isShared(candidate))
                .max(preference)
                .orElseThrow(() -> refusal);
        fileSystem.rename(spare, name);
        return fileSystem.open(name);
    }

    private long getSize(String name) {
        try (FileHandle file = fileSystem.open(name)) {
            return file.getSize();
        }
    }

    private static void writeContent(FileHandle file, byte[] content) {
        file.write(0, content, 0, content.length);
        if (file.getSize() > content.length) {
            file.truncate(content.length);
        }
        file.sync();
    }
}
