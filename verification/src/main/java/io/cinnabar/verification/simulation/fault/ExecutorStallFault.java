package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.List;

/** Blocks one executor for a while. */
final class ExecutorStallFault implements ProcessFault {
    @Override
    public void injectIntoProcess(FaultContext faults, SimulatedMachine target) {
        SimulationContext context = faults.getSimulation();
        faults.incrementCounter(Counter.EXECUTOR_STALLS);
        target.stall(context.drawElement(List.of(ExecutorKind.values())), faults.drawDuration());
    }
}
