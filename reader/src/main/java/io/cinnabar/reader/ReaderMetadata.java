package io.cinnabar.reader;

import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a reader stores beside its log and its checkpoint.
 *
 * @param forceIds the forced votes that its data follows. A later one may have discarded entries that the reader holds.
 * @param isAbandoned whether such a vote has happened, so that the next start erases the directory
 * @param votersById the voters' latest addresses, which may have changed since the reader was added
 */
public record ReaderMetadata(Set<Long> forceIds, boolean isAbandoned, Map<Integer, ReplicaAddress> votersById) {
    static final String FILE_NAME = "reader";

    private static final Logger LOGGER = LoggerFactory.getLogger(ReaderMetadata.class);

    /** Returns the identity of the data directory of {@code readerId}, which no voter can open. */
    public static DirectoryIdentity createIdentity(UUID clusterId, int readerId) {
        return new DirectoryIdentity(clusterId, readerId, readerId);
    }

    /** Erases the data of an abandoned history. It blocks, and precedes the opening of the directory. */
    public static void eraseAbandonedData(FileSystem fileSystem) {
        if (!read(fileSystem).isAbandoned()) {
            return;
        }
        try (FileSystem.DirectoryLock _ = fileSystem.lock(DataDirectory.LOCK_NAME)) {
            LOGGER.warn("erasing directory={}, whose data precedes a forced vote", fileSystem.getDirectoryPath());
            Set<String> keptNames = Set.of(FILE_NAME, DataDirectory.LOCK_NAME, DataDirectory.TLS_MARKER_NAME);
            fileSystem.listFiles().stream()
                    .filter(name -> !keptNames.contains(name))
                    .forEach(fileSystem::delete);
            fileSystem.syncDirectory();
            fileSystem.delete(FILE_NAME);
            fileSystem.syncDirectory();
        }
    }

    /** Without the file, the data follows no forced vote, so any that the cluster has had erases it. */
    static ReaderMetadata read(FileSystem fileSystem) {
        ByteReader reader = ReaderFile.readContent(fileSystem, FILE_NAME);
        return reader == null
                ? new ReaderMetadata(Set.of(), false, Map.of())
                : new ReaderMetadata(
                        ReaderFrame.readForceIds(reader), reader.readBoolean(), ReaderFrame.readVoters(reader));
    }

    void encode(ByteWriter writer) {
        ReaderFrame.writeVoters(ReaderFrame.writeForceIds(writer, forceIds).writeBoolean(isAbandoned), votersById);
    }
}
