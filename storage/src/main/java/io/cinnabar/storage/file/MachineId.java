package io.cinnabar.storage.file;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;

/** The identity of this installation of Linux. Most containers have none. */
final class MachineId {
    private static final Path FILE = Path.of("/etc/machine-id");

    private MachineId() {}

    /** Returns a checksum of it, since the id itself is confidential. */
    static Optional<String> readChecksum() {
        try {
            String id = Files.readString(FILE).strip();
            return id.length() == 32 ? Optional.of(formatChecksum(id)) : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    static String formatChecksum(String id) {
        CRC32C checksum = new CRC32C();
        checksum.update(id.getBytes(StandardCharsets.UTF_8));
        return Long.toHexString(checksum.getValue());
    }
}
