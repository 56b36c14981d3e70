package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork.Noise;
import io.cinnabar.verification.simulation.cluster.SimulationContext;

/** Adds {@link Noise} to all links for a while. */
final class NetworkNoiseFault implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        SimulatedNetwork network = faults.getCluster().getNetwork();
        SimulationContext context = faults.getSimulation();
        network.setNoise(new Noise(drawProbability(context), drawProbability(context), drawProbability(context)));
        faults.scheduleNetworkRepair(() -> network.setNoise(Noise.NONE));
    }

    private static double drawProbability(SimulationContext context) {
        return context.random().nextBoolean() ? 0 : context.drawLogUniform(5, 400) / 1000.0;
    }
}
