package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** Shuts the process down as on SIGTERM, and kills it after a timeout. */
final class DrainFault implements ProcessFault {
    private static final long TIMEOUT_NANOS = 2 * EventQueue.SECOND;

    @Override
    public void injectIntoProcess(FaultContext faults, SimulatedMachine target) {
        faults.incrementCounter(Counter.DRAINS);
        int startCount = target.getStartCount();
        target.drain();
        faults.getSimulation().events().schedule(TIMEOUT_NANOS, () -> {
            if (target.getStartCount() == startCount) {
                FaultKind.CRASH.inject(faults, target);
            }
        });
    }
}
