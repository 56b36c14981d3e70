package io.cinnabar.transport.security;

import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;
import java.util.Objects;
import java.util.function.Function;

/** Writes settings and credentials. */
public final class PrivateFiles {
    /** Is bound only to simulate the directories, and a power loss in them. */
    public static final ScopedValue<Function<Path, FileSystem>> DIRECTORY_OPENER = ScopedValue.newInstance();

    private static final int ROOT_USER_ID = 0;

    private PrivateFiles() {}

    /** Durably creates {@code directory} and its parents if they are absent. */
    public static FileSystem openDirectory(Path directory) {
        return DIRECTORY_OPENER.orElse(DiskFileSystem::new).apply(directory);
    }

    /**
     * Replaces {@code file} atomically and durably, with any missing directories, readable by its owner alone. A file
     * that root replaces keeps its owner, or the replica that follows it could no longer read it. */
    public static void writeFile(Path file, String content) throws IOException {
        UserPrincipal owner = Files.exists(file) ? Files.getOwner(file) : null;
        try {
            openDirectory(Objects.requireNonNull(file.toAbsolutePath().getParent()))
                    .replaceFile(file.getFileName().toString(), content.getBytes(StandardCharsets.UTF_8));
        } catch (StorageException e) {
            throw new IOException(e.getMessage(), e);
        }
        if (owner != null) {
            transferFromRoot(file, owner);
        }
    }

    /** Keeps a file without secrets that root has created usable by the owner of its directory. */
    public static void inheritDirectoryOwner(Path file) throws IOException {
        transferFromRoot(
                file,
                Files.getOwner(Objects.requireNonNull(file.toAbsolutePath().getParent())));
    }

    private static void transferFromRoot(Path file, UserPrincipal owner) throws IOException {
        if (Files.getAttribute(file, "unix:uid").equals(ROOT_USER_ID) && !owner.equals(Files.getOwner(file))) {
            Files.getFileAttributeView(file, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS)
                    .setOwner(owner);
        }
    }
}
