package io.cinnabar.server.runtime;

import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.UnreadableFileException;
import io.cinnabar.storage.metadata.DataDirectory;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a start past a file that stays unreadable. Only the peers can tell a bad sector from an outage of shared storage,
 * so the file is given up only while they commit without this replica, and so hold all that it has acknowledged.
 */
public final class UnreadableFileRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnreadableFileRepair.class);

    private UnreadableFileRepair() {}

    /**
     * Repeats {@code opener}, which has just thrown {@code failure}. Blocks.
     *
     * @param waitForPeers lets a temporary error pass, and returns whether the peers were still committing at the end
     * @throws UnreadableFileException if the error lasts and the peers do not commit
     */
    public static ReplicaStorage reopenStorage(
            FileSystem fileSystem,
            Supplier<ReplicaStorage> opener,
            UnreadableFileException failure,
            BooleanSupplier waitForPeers) {
        LOGGER.error("the start waits for a file to become readable: {}", failure.getMessage());
        String failedPath = failure.getPath();
        boolean arePeersCommitting = waitForPeers.getAsBoolean();
        while (true) {
            try {
                return opener.get();
            } catch (UnreadableFileException e) {
                if (!e.getPath().equals(failedPath)) {
                    return reopenStorage(fileSystem, opener, e, waitForPeers);
                }
                if (!arePeersCommitting) {
                    throw e;
                }
                LOGGER.error("file={} stays unreadable, and will be repaired from the peers", failedPath);
                DataDirectory.emptyFile(
                        fileSystem, String.valueOf(Path.of(failedPath).getFileName()));
                arePeersCommitting = false;
            }
        }
    }
}
