package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** A fault that needs a running process. */
interface ProcessFault extends Fault {
    void injectIntoProcess(FaultContext faults, SimulatedMachine target);

    @Override
    default void inject(FaultContext faults, SimulatedMachine target) {
        if (target.isRunning()) {
            injectIntoProcess(faults, target);
        }
    }
}
