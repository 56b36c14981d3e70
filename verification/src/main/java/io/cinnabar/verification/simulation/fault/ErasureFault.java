package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** Replaces the disk by an empty one. */
final class ErasureFault implements DataLossFault {
    @Override
    public void destroyData(FaultContext faults, SimulatedMachine target) {
        faults.getDataFaults().eraseDisk(target);
    }
}
