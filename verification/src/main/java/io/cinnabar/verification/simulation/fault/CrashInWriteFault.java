package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** Ends the process in one of its next file operations. */
final class CrashInWriteFault implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        target.getDisk().crashAfter(faults.getSimulation().drawLogUniform(1, 64) - 1);
    }
}
