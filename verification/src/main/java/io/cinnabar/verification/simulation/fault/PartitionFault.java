package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork.LinkState;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.List;
import java.util.SplittableRandom;

/** Separates the target and some other replicas from the rest for a while. */
record PartitionFault(boolean isOneWay) implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        SimulatedCluster cluster = faults.getCluster();
        SimulationContext context = faults.getSimulation();
        faults.incrementCounter(isOneWay ? Counter.ONE_WAY_PARTITIONS : Counter.PARTITIONS);
        SplittableRandom random = context.random();
        double share = random.nextInt(3) / 3.0;
        List<SimulatedMachine> drawn = cluster.listMachines(other -> other.equals(target) || context.drawChance(share));
        List<SimulatedMachine> side =
                random.nextBoolean() ? drawn : cluster.listMachines(other -> !drawn.contains(other));
        cluster.getNetwork().partition(side, random.nextBoolean() ? LinkState.DROPPING : LinkState.HOLDING, isOneWay);
        faults.scheduleNetworkRepair(() -> cluster.getNetwork().partition(side, LinkState.OPEN, isOneWay));
    }
}
