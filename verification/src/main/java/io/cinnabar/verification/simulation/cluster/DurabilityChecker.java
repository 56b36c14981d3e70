package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.server.replica.ReplicaSettings;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.OpenedLog;
import io.cinnabar.verification.simulation.check.Invariant;
import java.util.List;

/** Checks that an entry would survive a power loss of all machines in the step in which it is first executed. */
final class DurabilityChecker {
    /** Opening copies of all disks costs as much as a few entries do. */
    private static final int SAMPLING_INTERVAL = 16;

    private DurabilityChecker() {}

    static void checkEntry(List<SimulatedMachine> machines, LogEntry entry) {
        if (entry.index() % SAMPLING_INTERVAL != 0) {
            return;
        }
        int quorumSize = machines.size() / 2 + 1;
        // A replica with a data fault may have lost an entry that it had synced.
        long holderCount = machines.stream()
                .filter(machine -> machine.getChecker().hasHadDataFault() || isDurable(machine, entry))
                .limit(quorumSize)
                .count();
        if (holderCount < quorumSize) {
            throw Invariant.COMMITTED_IS_DURABLE.createViolation(
                    "index=%d is executed, but synced on only %d of %d replicas",
                    entry.index(), holderCount, machines.size());
        }
    }

    private static boolean isDurable(SimulatedMachine machine, LogEntry entry) {
        MemoryFileSystem disk = machine.getDisk().copySyncedData();
        ReplicaSettings settings = machine.getProfile().settings();
        try (CheckpointStore store = CheckpointStore.open(disk, settings.store(), _ -> {})) {
            OpenedLog opened = Log.open(disk, settings.log(), store.getPoint());
            opened.log().close();
            return opened.committedIndex() >= entry.index()
                    || opened.tail().stream()
                            .anyMatch(stored -> stored.index() == entry.index() && stored.term() == entry.term());
        }
    }
}
