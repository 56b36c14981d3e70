package io.cinnabar.storage.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A mapped file of a {@link RuntimeDirectory}. Files of other users are ignored. */
final class RuntimeFile extends RuntimeMemory {
    private static final Logger LOGGER = LoggerFactory.getLogger(RuntimeFile.class);
    private static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs");

    private final RuntimeDirectory directory;
    private final Path path;
    private final Pattern siblingPattern;
    private final int wordCount;

    /** Guards the fields below, and is never held by a store. */
    private final Object restoreLock = new Object();

    private @Nullable Object fileKey;
    private boolean hasRestoreFailed;

    /** @param nameSuffix identifies the data directory */
    RuntimeFile(RuntimeDirectory directory, String name, String nameSuffix, int wordCount) throws IOException {
        super(mapFile(directory.path(), name + nameSuffix, wordCount));
        this.directory = directory;
        this.wordCount = wordCount;
        path = directory.path().resolve(name + nameSuffix);
        siblingPattern = Pattern.compile(Pattern.quote(name) + "-\\p{XDigit}+");
        fileKey = findFileKey(path);
    }

    @Override
    public Optional<String> getDirectoryId() {
        return directory.readId();
    }

    @Override
    public List<RuntimeMemory> readSiblings() {
        List<RuntimeMemory> siblings = new ArrayList<>();
        forEachSibling(file -> {
            MemorySegment words = MemorySegment.ofArray(new long[wordCount]);
            byte[] content = Files.readAllBytes(file);
            if (content.length == words.byteSize()) {
                siblings.add(new RuntimeMemory(words.copyFrom(MemorySegment.ofArray(content))));
            }
        });
        return siblings;
    }

    @Override
    public void deleteSiblings() {
        forEachSibling(Files::delete);
    }

    @Override
    void restoreIfLost() {
        synchronized (restoreLock) {
            try {
                if (fileKey == null || !Objects.equals(fileKey, findFileKey(path))) {
                    restoreFile();
                    hasRestoreFailed = false;
                    LOGGER.warn("another program deleted or replaced file={}, so it was written again", path);
                }
            } catch (IOException e) {
                if (!hasRestoreFailed) {
                    LOGGER.warn("file={} is lost, and cannot be written again yet: {}", path, e.toString());
                }
                hasRestoreFailed = true;
            }
        }
    }

    /** The name never leads to a partial copy, which could vouch for a rolled-back log. */
    private void restoreFile() throws IOException {
        Path copy = path.resolveSibling(path.getFileName() + ".tmp");
        moveWords(mapFile(directory.path(), String.valueOf(copy.getFileName()), wordCount));
        fileKey = null;
        Object copyKey = findFileKey(copy);
        Files.move(copy, path, ATOMIC_MOVE);
        fileKey = copyKey;
    }

    private interface FileAction {
        void apply(Path file) throws IOException;
    }

    private void forEachSibling(FileAction action) {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.path(), this::hasSiblingName)) {
            for (Path file : files) {
                try {
                    if (isOwnFile(file)) {
                        action.apply(file);
                    }
                } catch (NoSuchFileException e) {
                    LOGGER.debug("another program has deleted file={}", file, e);
                }
            }
        } catch (IOException e) {
            LOGGER.warn("the records of other data directories beside file={} are unusable: {}", path, e.toString());
        }
    }

    private boolean hasSiblingName(Path file) {
        return !file.equals(path)
                && siblingPattern.matcher(String.valueOf(file.getFileName())).matches();
    }

    private static boolean isOwnFile(Path file) throws IOException {
        return Files.isRegularFile(file, NOFOLLOW_LINKS)
                && Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")));
    }

    private static @Nullable Object findFileKey(Path file) throws IOException {
        try {
            return Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS)
                    .fileKey();
        } catch (NoSuchFileException absent) {
            return null;
        }
    }

    private static MemorySegment mapFile(Path directory, String name, int wordCount) throws IOException {
        // After a power loss, a file on a disk could hold any earlier content, and so vouch for a rolled-back log.
        String type = Files.getFileStore(directory).type();
        if (!MEMORY_FILE_SYSTEMS.contains(type)) {
            throw new IOException("its file system has type=%s, expected tmpfs".formatted(type));
        }
        Path file = directory.resolve(name);
        int byteCount = wordCount * Long.BYTES;
        try (FileChannel channel =
                FileChannel.open(file, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), DiskFileSystem.FILE_MODE)) {
            if (!isOwnFile(file)) {
                throw new IOException("file=%s is not a regular file of this user".formatted(file));
            }
            // On a full file system a write fails cleanly, while a store to an unallocated page raises SIGBUS.
            if (channel.size() < byteCount) {
                channel.write(ByteBuffer.allocate(byteCount), 0);
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.ofAuto());
        }
    }
}
