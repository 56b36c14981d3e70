package io.cinnabar.verification.simulation.fault;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;

/** Asks the target to hand its leadership to any or a given replica. */
final class LeadershipTransferFault implements ProcessFault {
    @Override
    public void injectIntoProcess(FaultContext faults, SimulatedMachine target) {
        SimulatedCluster cluster = faults.getCluster();
        SimulationContext context = faults.getSimulation();
        faults.incrementCounter(Counter.LEADERSHIP_TRANSFERS);
        int successorId =
                context.random().nextInt(cluster.getMachines().getLast().getId() + 1);
        target.administer(new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, successorId));
    }
}
