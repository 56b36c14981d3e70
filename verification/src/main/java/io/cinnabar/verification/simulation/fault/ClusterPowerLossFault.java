package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** Cuts the power of all machines at once. */
final class ClusterPowerLossFault implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        faults.incrementCounter(Counter.CLUSTER_POWER_LOSSES);
        faults.getCluster().getMachines().forEach(machine -> FaultKind.POWER_LOSS.inject(faults, machine));
    }
}
