package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** Kills the process, and drops or tears its unsynced writes. */
final class PowerLossFault implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        faults.incrementCounter(Counter.POWER_LOSSES);
        target.losePower();
        faults.scheduleStart(target);
    }
}
