package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;

/** Fails one of the next reads, and its retry too if {@code isRepeated}. It loses no data, so any replica may have one. */
record ReadErrorFault(boolean isRepeated) implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        SimulationContext context = faults.getSimulation();
        if (context.random().nextBoolean()) {
            target.kill();
        }
        context.trace("replica %d: fail a read, isRepeated=%b", target.getId(), isRepeated);
        faults.incrementCounter(Counter.READ_ERRORS);
        target.getDisk().failReadAfter(context.drawLogUniform(1, 64) - 1, isRepeated);
        faults.scheduleStart(target);
    }
}
