package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;

/** Resets the connection between the target and a peer. */
final class ConnectionResetFault implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        SimulatedCluster cluster = faults.getCluster();
        SimulationContext context = faults.getSimulation();
        faults.incrementCounter(Counter.CONNECTION_RESETS);
        cluster.getNetwork()
                .resetConnection(
                        target.getId(),
                        context.drawElement(cluster.getMachines()).getId());
    }
}
