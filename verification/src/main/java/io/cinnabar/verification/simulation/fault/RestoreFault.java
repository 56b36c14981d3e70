package io.cinnabar.verification.simulation.fault;

import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.List;

/** Restores an earlier copy of the disk. */
final class RestoreFault implements DataLossFault {
    @Override
    public void destroyData(FaultContext faults, SimulatedMachine target) {
        restoreDisk(faults, target, faults.getSimulation().drawElement(List.of(RestoreMode.values())));
    }

    static void restoreDisk(FaultContext faults, SimulatedMachine target, RestoreMode mode) {
        SimulatedCluster cluster = faults.getCluster();
        DataFaults dataFaults = faults.getDataFaults();
        int faultyCount = cluster.listMachines(
                        other -> other.equals(target) || !FaultContext.isHealthy(other) || dataFaults.isVictim(other))
                .size();
        boolean isHiddenAllowed = !faults.hasNetworkFault() && faultyCount <= cluster.getToleratedFaultCount();
        dataFaults.restoreDisk(target, mode, isHiddenAllowed);
        if (dataFaults.hasHiddenRollback()) {
            cluster.getMachines().forEach(FaultContext::cancelDiskFaults);
        }
        cluster.getMachines().forEach(dataFaults::copyDisk);
    }
}
