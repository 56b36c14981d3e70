package io.cinnabar.server.security;

import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.transport.RemovedReplicaException;
import io.cinnabar.transport.security.ServerSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Records with a replica's data that a restored cluster has replaced its own, so that it stays stopped out of that one's reach too. */
public final class RetirementMarker {
    private static final String NAME = "retired";

    private RetirementMarker() {}

    /** Throws if {@code dataDirectory} has the marker. Otherwise writes it, and calls {@code stopAction}, once a peer proves the replacement. */
    public static void watchPeers(Path dataDirectory, ServerSecurity security, Consumer<Throwable> stopAction)
            throws IOException {
        Path file = dataDirectory.resolve(NAME);
        String message =
                "a restored cluster has taken over the credentials of this one, and both would sell the same seats: erase directory=%s"
                        .formatted(dataDirectory);
        if (Files.exists(file)) {
            throw new IOException(
                    "%s. Only if that cluster is gone for good, delete file=%s instead".formatted(message, file));
        }
        security.setRetirementListener(() -> {
            try {
                DiskFileSystem files = new DiskFileSystem(dataDirectory);
                files.create(NAME).close();
                files.syncDirectory();
            } catch (StorageException e) {
                LoggerFactory.getLogger(RetirementMarker.class)
                        .warn("the retirement is not stored: {}", e.getMessage());
            }
            stopAction.accept(new RemovedReplicaException(message));
        });
    }
}
