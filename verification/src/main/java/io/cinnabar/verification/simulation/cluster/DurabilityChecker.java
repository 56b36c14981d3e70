package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.verification.simulation.check.Invariant;
import java.util.List;

/** Checks that an entry would survive a power loss of all machines in the step in which it is first executed. */
final class DurabilityChecker {
    /** Opening copies of all disks costs as much as a few entries do. */
    private static final int SAMPLING_INTERVAL = 16;

    private DurabilityChecker() {}

    static void checkEntry(List<SimulatedMachine> machines, GapChecker gaps, LogEntry entry) {
        if (entry.index() % SAMPLING_INTERVAL != 0) {
            return;
        }
        gaps.checkPrefixHoldersBesideGaps();
        // A replica with a data fault may have lost an entry that it had synced.
        List<SimulatedMachine> lacking = machines.stream()
                .filter(machine -> !machine.getChecker().hasHadDataFault()
                        && !SyncedLog.read(machine).holdsEntry(entry.index(), entry.term()))
                .toList();
        if (SimulatedCluster.canElectLeader(lacking)) {
            throw Invariant.COMMITTED_IS_DURABLE.createViolation(
                    "index=%d is executed, but replicaIds=%s are a quorum, and none has synced it",
                    entry.index(), lacking.stream().map(SimulatedMachine::getId).toList());
        }
    }
}
