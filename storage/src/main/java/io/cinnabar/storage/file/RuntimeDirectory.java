package io.cinnabar.storage.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory in memory, whose files last until the next boot. Other users and replicas may share it. */
public record RuntimeDirectory(Path path) {
    public static final RuntimeDirectory DEFAULT = new RuntimeDirectory(Path.of("/dev/shm"));

    private static final Logger LOGGER = LoggerFactory.getLogger(RuntimeDirectory.class);
    private static final String NAME_PREFIX = "cinnabar-";
    private static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs");

    /** Implements {@link FileSystem#mapRuntimeMemory}. After a failure, the memory lasts only as long as the process. */
    MemorySegment mapFile(String dataDirectoryPath, String name, int byteCount) {
        try {
            return mapFile(path.resolve(NAME_PREFIX + name + formatNameSuffix(Path.of(dataDirectoryPath))), byteCount);
        } catch (IOException e) {
            LOGGER.warn(
                    "runtime-directory={} is unusable, so the next start has less evidence of whether its disk was restored: {}",
                    path,
                    e.toString());
            return Arena.ofAuto().allocate(byteCount, Long.BYTES);
        }
    }

    /** Deletes the files of a replica that is not running, as a reboot does. */
    public void deleteFiles(Path dataDirectory) {
        if (!Files.isDirectory(path)) {
            return;
        }
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(path, NAME_PREFIX + "*" + formatNameSuffix(dataDirectory))) {
            for (Path file : files) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String formatNameSuffix(Path dataDirectory) throws IOException {
        return "-" + Integer.toHexString(dataDirectory.toRealPath().toString().hashCode());
    }

    private MemorySegment mapFile(Path file, int byteCount) throws IOException {
        // After a power loss, a file on a disk could hold any earlier content, and so vouch for a rolled-back log.
        String type = Files.getFileStore(path).type();
        if (!MEMORY_FILE_SYSTEMS.contains(type)) {
            throw new IOException("its file system has type=%s, expected tmpfs".formatted(type));
        }
        try (FileChannel channel =
                FileChannel.open(file, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), DiskFileSystem.FILE_MODE)) {
            UserPrincipal owner = Files.getOwner(file, NOFOLLOW_LINKS);
            if (!owner.equals(Files.getOwner(Path.of("/proc/self")))) {
                throw new IOException("file=%s belongs to another user=%s".formatted(file, owner));
            }
            // On a full file system a write fails cleanly, while a store to an unallocated page raises SIGBUS.
            if (channel.size() < byteCount) {
                channel.write(ByteBuffer.allocate(byteCount), 0);
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.ofAuto());
        }
    }
}
