package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** Kills the process. Its unsynced writes survive. */
final class CrashFault implements ProcessFault {
    @Override
    public void injectIntoProcess(FaultContext faults, SimulatedMachine target) {
        faults.incrementCounter(Counter.CRASHES);
        target.kill();
        faults.scheduleStart(target);
    }
}
