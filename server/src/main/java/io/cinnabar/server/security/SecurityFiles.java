package io.cinnabar.server.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** The names of the files that hold credentials, and how they are written. */
final class SecurityFiles {
    static final String CA_CERTIFICATE = "ca.pem";

    /** A private key and its certificate share a file, so that a reload never sees half of a rotation. */
    static final String REPLICA_CREDENTIAL = "replica.pem";

    static final String AUTHORITY_CREDENTIAL = "authority.pem";
    static final String TOKENS = "tokens";

    private SecurityFiles() {}

    /** Replaces {@code file} atomically and durably, readable by its owner alone. */
    static void writeFile(Path file, String content) throws IOException {
        Path directory = Files.createDirectories(file.toAbsolutePath().getParent());
        // A temporary file has mode 0600 from its creation.
        Path temporary = Files.createTempFile(directory, ".", ".tmp");
        try {
            Files.writeString(
                    temporary, content, StandardCharsets.UTF_8, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
