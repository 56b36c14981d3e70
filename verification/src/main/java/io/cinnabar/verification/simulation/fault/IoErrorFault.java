package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** Fails one of the next file operations that change the disk. */
final class IoErrorFault implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        target.getDisk().failAfter(faults.getSimulation().drawLogUniform(1, 64) - 1);
    }
}
