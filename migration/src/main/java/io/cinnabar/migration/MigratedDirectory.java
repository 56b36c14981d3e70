package io.cinnabar.migration;

import io.cinnabar.consensus.RaftMetadata;
import io.cinnabar.engine.EntryFormats;
import io.cinnabar.replica.storage.StoredRaftMetadata;
import io.cinnabar.replica.storage.UnconvertedData;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.log.LogReset;
import io.cinnabar.storage.log.ScannedLog;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.Set;

/**
 * One locked directory of a {@link ClusterMigration}, as that found it. Its methods block.
 *
 * @param checkpoint the point of its converted checkpoint, or {@link LogPoint#ORIGIN}
 */
record MigratedDirectory(
        FileSystem files, DirectoryIdentity identity, DataDirectory directory, ScannedLog log, LogPoint checkpoint) {
    private static final Set<String> OTHER_OLD_NAMES =
            Set.of("checkpoint.progress", "checkpoint.suspect", "checkpoint.tmp");

    boolean isUnconverted() {
        return UnconvertedData.isPresent(files, directory);
    }

    boolean hasFinalCheckpoint() {
        return checkpoint.index() > 0 && !files.exists(UnconvertedData.MARKER_NAME);
    }

    /** Returns whether nothing suggests that its replica acknowledged an entry beyond the end of the log. */
    boolean hasItsLastEntries() {
        return !log.isEndDamaged()
                && !RaftMetadata.isStale(StoredRaftMetadata.readMetadata(directory), identity.replicaCount());
    }

    /** Makes this release refuse the directory, and then all earlier ones. */
    void beginConversion() {
        if (!files.exists(UnconvertedData.MARKER_NAME)) {
            files.create(UnconvertedData.MARKER_NAME).close();
        }
        files.syncDirectory();
        if (directory.isOutdated()) {
            directory.raiseVersion();
        }
    }

    /** Keeps the entries that release 0.2 has appended, and damage that may hide some: a start must still find it. */
    void resetLogIfObsolete(LogPoint point) {
        if (UnconvertedData.findChangeAfter(log, point.index())
                .map(EntryFormats::needsConversion)
                .orElse(!log.isEndDamaged())) {
            resetLog(point);
        }
    }

    void resetLog(LogPoint point) {
        LogReset.resetLog(files, point);
    }

    void finishConversion() {
        files.delete(UnconvertedData.MARKER_NAME);
        files.syncDirectory();
        OTHER_OLD_NAMES.forEach(files::delete);
        files.listFiles().stream().filter(UnconvertedData::isOldCheckpointFile).forEach(files::delete);
        files.syncDirectory();
    }
}
