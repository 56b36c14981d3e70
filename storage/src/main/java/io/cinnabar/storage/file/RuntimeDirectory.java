package io.cinnabar.storage.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory in memory, whose files last until the next boot. Other users and replicas may share it. */
public record RuntimeDirectory(Path path) {
    public static final RuntimeDirectory DEFAULT = new RuntimeDirectory(Path.of("/dev/shm"));

    /** With {@link RuntimeMemory#getDirectoryId}, the name of an empty file in a data directory that has memory here. */
    public static final String MARKER_PREFIX = "runtime-id-";

    private static final Logger LOGGER = LoggerFactory.getLogger(RuntimeDirectory.class);
    private static final String NAME_PREFIX = "cinnabar-";
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    /** Implements {@link FileSystem#mapRuntimeMemory}. After a failure, the memory lasts only as long as the process. */
    RuntimeMemory mapFile(String dataDirectoryPath, String name, int wordCount) {
        try {
            return new RuntimeFile(this, NAME_PREFIX + name, formatNameSuffix(Path.of(dataDirectoryPath)), wordCount);
        } catch (IOException e) {
            LOGGER.warn(
                    "runtime-directory={} is unusable, so the next start has less evidence of whether its disk was restored: {}",
                    path,
                    e.toString());
            return new RuntimeMemory(wordCount);
        }
    }

    /** Makes the next start of a replica that is not running equal one after a reboot. */
    public void deleteFiles(Path dataDirectory) {
        if (!Files.isDirectory(path)) {
            return;
        }
        try {
            deleteMatches(path, NAME_PREFIX + "*" + formatNameSuffix(dataDirectory));
            deleteMatches(dataDirectory, MARKER_PREFIX + "*");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Is empty without birth times, since a new tmpfs, as of a container, reuses device and inode numbers. */
    Optional<String> readId() {
        try {
            if (!BirthTimes.areRecorded(path)) {
                return Optional.empty();
            }
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            return Optional.of(MachineId.formatChecksum(String.join(
                    " ",
                    Files.readString(BOOT_ID_FILE),
                    String.valueOf(attributes.fileKey()),
                    attributes.creationTime().toString())));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static void deleteMatches(Path directory, String glob) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    private static String formatNameSuffix(Path dataDirectory) throws IOException {
        return "-" + Integer.toHexString(dataDirectory.toRealPath().toString().hashCode());
    }
}
