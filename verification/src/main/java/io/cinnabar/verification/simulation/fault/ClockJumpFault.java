package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;

/** Sets the wall clock ahead or behind, where it stays. */
final class ClockJumpFault implements Fault {
    private static final long MAX_JUMP_MILLIS = 7_200_000;

    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        SimulationContext context = faults.getSimulation();
        faults.incrementCounter(Counter.CLOCK_JUMPS);
        target.setWallOffsetMillis(
                (context.random().nextBoolean() ? 1 : -1) * context.drawLogUniform(1, MAX_JUMP_MILLIS));
    }
}
