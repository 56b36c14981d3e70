package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** Pauses the whole process for a while. */
final class PauseFault implements ProcessFault {
    @Override
    public void injectIntoProcess(FaultContext faults, SimulatedMachine target) {
        faults.incrementCounter(Counter.PAUSES);
        target.pause();
        faults.scheduleEnd(target::resume);
    }
}
