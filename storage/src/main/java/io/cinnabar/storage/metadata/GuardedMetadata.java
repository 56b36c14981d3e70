package io.cinnabar.storage.metadata;

import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.RuntimeDirectory;
import io.cinnabar.storage.log.OpenedLog;
import io.cinnabar.storage.metadata.MetadataFile.Condition;
import io.cinnabar.storage.metadata.MetadataFile.Generation;
import io.cinnabar.storage.metadata.StoredMetadata.RunState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link MetadataFile} and its {@link SyncRecord} in step, and decides from both whether a restore happened. */
final class GuardedMetadata {
    private final FileSystem fileSystem;
    private final MetadataFile file;
    private final SyncRecord syncRecord;
    private final Generation opened;

    /** On another machine the directory may be a block-level image of one that still runs, which inodes do not show. */
    private final EnvironmentMarker machine;

    /** Tells a deleted sync record from one that ended with a reboot. */
    private final EnvironmentMarker runtimeDirectory;

    private final @Nullable String recordCopyCause;
    private boolean areSiblingsDeleted;
    private boolean isLogProvenComplete;
    private @Nullable String rollback;
    private boolean hasRestoredFiles;

    GuardedMetadata(FileSystem fileSystem, DirectoryIdentity identity) {
        this.fileSystem = fileSystem;
        file = new MetadataFile(fileSystem);
        opened = file.read();
        syncRecord = new SyncRecord(fileSystem, identity);
        machine = new EnvironmentMarker(fileSystem, "machine-", fileSystem.getMachineId());
        runtimeDirectory = new EnvironmentMarker(
                fileSystem,
                RuntimeDirectory.MARKER_PREFIX,
                syncRecord.getMemory().getDirectoryId());
        recordCopyCause = opened.metadata().runState() == RunState.FORCED ? null : examineSyncRecords();
        hasRestoredFiles = opened.condition() == Condition.COPY;
        isLogProvenComplete = isFinal() && opened.metadata().syncedEntry().index() == 0;
        if (opened.condition() != Condition.DAMAGED
                && opened.metadata().runState() != RunState.FORCED
                && !syncRecord.isCurrent(opened.getNumber())
                && syncRecord.getDurableGeneration() > opened.getNumber()) {
            rollback = "file=%s was rolled back: this machine has synced generation=%d"
                    .formatted(getPath(), syncRecord.getDurableGeneration());
        }
    }

    /** Adopts the record of a directory that has moved, and describes why the records do not vouch for this one, if so. */
    private @Nullable String examineSyncRecords() {
        List<SyncRecord> siblings = syncRecord.readSiblings();
        for (SyncRecord sibling : siblings) {
            if (sibling.isCurrent(opened.getNumber())) {
                syncRecord.adoptSibling(sibling, opened.getNumber());
            }
        }
        for (SyncRecord sibling : siblings) {
            // Release 0.3 leaves the records of former paths.
            if (!sibling.isCurrent(opened.getNumber()) && !syncRecord.isLaterThan(sibling)) {
                return "directory=%s has generation=%d, but this replica has synced generation=%d at another path of this machine"
                        .formatted(fileSystem.getDirectoryPath(), opened.getNumber(), sibling.getDurableGeneration());
            }
        }
        return syncRecord.getDurableGeneration() == 0 && runtimeDirectory.hadSameId()
                ? "the sync record of directory=%s was deleted from the runtime directory, without a reboot"
                        .formatted(fileSystem.getDirectoryPath())
                : null;
    }

    Generation getOpened() {
        return opened;
    }

    /** Without birth times, a restored final generation could have the inode number of its deleted original. */
    private boolean isFinal() {
        return opened.metadata().runState() != RunState.RUNNING && opened.hasBirthTime();
    }

    /** See {@link DataDirectory#examineLog}. */
    void examineLog(OpenedLog log, boolean hasOtherDamage) {
        boolean isRecordCurrent =
                opened.metadata().runState() == RunState.RUNNING && syncRecord.isCurrent(opened.getNumber());
        EntryId expected =
                isRecordCurrent ? syncRecord.getEntry() : opened.metadata().syncedEntry();
        boolean isHeld = expected.isHeldBy(log);
        boolean isLastAcknowledged = isRecordCurrent || isFinal();
        isLogProvenComplete = isHeld && isLastAcknowledged;
        if (!isHeld && isLastAcknowledged && !hasOtherDamage) {
            rollback = "the log was rolled back: it ends at index=%d, without the synced entry with index=%d term=%d"
                    .formatted(log.getLastIndex(), expected.index(), expected.term());
        }
        // The evidence of a rollback must last until the metadata has marked the replica as stale.
        if (rollback == null) {
            syncRecord.setEntry(isHeld ? EntryId.getLastEntry(log) : expected);
        }
    }

    /** Describes the proof that the directory lacks something that it had synced, if there is one. */
    @Nullable
    String getRollback() {
        return rollback;
    }

    /** Describes why the directory may have been restored, or returns null. */
    @Nullable
    String getCopyCause() {
        if (rollback != null) {
            return rollback;
        }
        if (opened.condition() == Condition.COPY) {
            return "directory=%s was copied or restored".formatted(fileSystem.getDirectoryPath());
        }
        if (recordCopyCause != null) {
            return recordCopyCause;
        }
        if (machine.hadOtherId()) {
            return "directory=%s last ran on another machine, by /etc/machine-id"
                    .formatted(fileSystem.getDirectoryPath());
        }
        return opened.condition() == Condition.CHANGED && !isLogProvenComplete
                ? "file=%s was overwritten, or its owner, mode or link count changed, and neither a clean stop nor a record in the runtime directory proves that the log is complete"
                        .formatted(getPath())
                : null;
    }

    void write(StoredMetadata metadata) {
        syncRecord.setDurableGeneration(file.write(metadata, syncRecord::setPendingGeneration));
        if (hasRestoredFiles) {
            // A power loss must not undo their deletion, which would make the directory a copy again.
            fileSystem.syncDirectory();
            hasRestoredFiles = false;
        }
        if (!areSiblingsDeleted) {
            // The other directories now find this one's record, and lack their own.
            syncRecord.getMemory().deleteSiblings();
            areSiblingsDeleted = true;
        }
        machine.recordId();
        runtimeDirectory.recordId();
    }

    SyncRecord getSyncRecord() {
        return syncRecord;
    }

    private String getPath() {
        return fileSystem.getPath(opened.name());
    }
}
