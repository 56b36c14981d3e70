package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** Makes the target execute a command wrongly, while all replicas are healthy. */
final class DivergenceFault implements DataLossFault {
    @Override
    public void destroyData(FaultContext faults, SimulatedMachine target) {
        SimulatedCluster cluster = faults.getCluster();
        if (!faults.hasNetworkFault() && cluster.getMachines().stream().allMatch(FaultContext::isHealthy)) {
            cluster.getMachines().forEach(FaultContext::cancelDiskFaults);
            faults.getDataFaults().corruptState(target);
        }
    }
}
