package io.cinnabar.verification.simulation.fault;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;

/** Asks for a checkpoint or a digest. Either makes the replicas compare their states. */
final class CheckpointRequestFault implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        SimulationContext context = faults.getSimulation();
        target.administer(context.random().nextBoolean() ? AdminRequest.CHECKPOINT : AdminRequest.COMPUTE_DIGEST);
    }
}
