package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** A fault that destroys data, within the limit of {@link DataFaults}. A replica that it stops is restarted. */
interface DataLossFault extends Fault {
    void destroyData(FaultContext faults, SimulatedMachine target);

    @Override
    default void inject(FaultContext faults, SimulatedMachine target) {
        if (faults.getDataFaults().canAffect(target)
                && faults.getCluster().getMachines().contains(target)) {
            destroyData(faults, target);
            if (!target.isRunning()) {
                faults.scheduleStart(target);
            }
        }
    }
}
