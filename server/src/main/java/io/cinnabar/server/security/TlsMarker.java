package io.cinnabar.server.security;

import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.transport.security.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Records with a replica's data that it uses TLS, so that losing the credentials cannot turn authentication off. */
public final class TlsMarker {
    private TlsMarker() {}

    public static void createIfAbsent(FileSystem dataDirectory) {
        if (!dataDirectory.exists(DataDirectory.TLS_MARKER_NAME)) {
            dataDirectory.replaceFile(DataDirectory.TLS_MARKER_NAME, new byte[0]);
        }
    }

    public static boolean isPresent(Path dataDirectory) {
        return Files.exists(dataDirectory.resolve(DataDirectory.TLS_MARKER_NAME));
    }

    /** Throws if {@code dataDirectory} has the marker and {@code securityDirectory} has no credentials. */
    public static void requireCredentials(Path dataDirectory, Path securityDirectory) throws IOException {
        if (isPresent(dataDirectory) && !SecurityFiles.hasCredentials(securityDirectory)) {
            throw new IOException(
                    "directory=%s belongs to a cluster with TLS, but %s does not exist; restore that directory, or copy it from the cluster's directory after `cinnabar certificate reissue`"
                            .formatted(dataDirectory, securityDirectory.resolve(SecurityFiles.REPLICA_CREDENTIAL)));
        }
    }
}
