package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork.LinkState;
import java.util.List;
import java.util.SplittableRandom;

/** Cuts the target's site off, or its power, or both, for a while. */
final class SiteFault implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        SimulatedNetwork network = faults.getCluster().getNetwork();
        SplittableRandom random = faults.getSimulation().random();
        List<SimulatedMachine> site = faults.getCluster()
                .listMachines(other -> network.getSite(other.getId()).equals(network.getSite(target.getId())));
        boolean isPartitioned = random.nextBoolean();
        if (isPartitioned) {
            faults.incrementCounter(Counter.SITE_PARTITIONS);
            boolean isOneWay = random.nextInt(4) == 0;
            network.partition(site, random.nextBoolean() ? LinkState.DROPPING : LinkState.HOLDING, isOneWay);
            faults.scheduleNetworkRepair(() -> network.partition(site, LinkState.OPEN, isOneWay));
        }
        if (!isPartitioned || random.nextBoolean()) {
            faults.incrementCounter(Counter.SITE_LOSSES);
            site.forEach(machine -> FaultKind.POWER_LOSS.inject(faults, machine));
        }
    }
}
