package io.cinnabar.transport.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Records that a cluster without TLS has the state of one that may have had tokens, whose names scope the stored
 * idempotency keys. New keys get those scopes too. From format version 8, a replica copies it to the replicated state. It is in each replica's security directory, and for successors in the cluster's directory.
 */
public final class FormerTokensMarker {
    private static final String FILE_NAME = "had-tokens";

    private FormerTokensMarker() {}

    public static void create(Path directory) throws IOException {
        PrivateFiles.writeFile(directory.resolve(FILE_NAME), "");
    }

    public static boolean isPresent(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }
}
