package io.cinnabar.reader;

import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.replica.storage.AbandonedData;
import io.cinnabar.storage.file.FileSystem;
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
 * @param isAbandoned whether such a vote or a rollback has happened, so that the next start erases the directory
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
        LOGGER.warn("erasing directory={}, whose history the cluster has abandoned", fileSystem.getDirectoryPath());
        AbandonedData.removeFiles(fileSystem, FILE_NAME, fileSystem::delete);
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
