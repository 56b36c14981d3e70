package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.OpenedLog;

/** What a machine's log would hold after a power loss in this step. */
record SyncedLog(OpenedLog opened) {
    static SyncedLog read(SimulatedMachine machine) {
        MemoryFileSystem disk = machine.getDisk().copySyncedData();
        ReplicaSettings settings = machine.getProfile().settings();
        try (CheckpointStore store = CheckpointStore.open(disk, settings.store(), _ -> {})) {
            OpenedLog opened = Log.open(disk, settings.log(), store.getPoint());
            opened.log().close();
            return new SyncedLog(opened);
        }
    }

    /** Returns whether the checkpoint or the log has the committed entry. One that was skipped is in neither. */
    boolean holdsEntry(long index, long term) {
        return index > opened.gapEnd().index()
                && (index <= opened.committedIndex()
                        || opened.tail().stream().anyMatch(entry -> entry.index() == index && entry.term() == term));
    }

    boolean hasGap() {
        return opened.gapEnd().index() > 0;
    }
}
