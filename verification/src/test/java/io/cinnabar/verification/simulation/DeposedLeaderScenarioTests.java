package io.cinnabar.verification.simulation;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork.LinkState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The replica with the most recent log reaches only one other, and refuses it. */
class DeposedLeaderScenarioTests {
    @Test
    void deposedLeaderWithAConflictingLogBlocksNoSales() {
        try (Scenario scenario = new Scenario(5)) {
            SimulatedMachine restarted = scenario.getLeader();
            Command.Buy committed = scenario.buySeat(restarted, 0);
            scenario.runMillis(500);
            scenario.network.isolate(List.of(restarted));
            scenario.send(restarted, scenario.track(scenario.createPurchase(1)));
            scenario.runMillis(100);
            restarted.kill();
            SimulatedMachine deposed = scenario.getLeader();
            List<SimulatedMachine> others = scenario.listOthers(List.of(restarted, deposed));
            others.forEach(SimulatedMachine::kill); // Before the first entry of the new term arrives.
            scenario.runMillis(3_000);
            scenario.network.heal();
            for (SimulatedMachine other : others) {
                scenario.network.setLinkState(deposed.getId(), other.getId(), LinkState.DROPPING);
                scenario.network.setLinkState(other.getId(), deposed.getId(), LinkState.DROPPING);
            }

            restarted.start();
            others.subList(0, 2).forEach(SimulatedMachine::start);

            Command.Buy purchase = scenario.buySeat(restarted, 1);
            scenario.network.heal();
            scenario.checkPurchased(committed);
            scenario.checkPurchased(purchase);
        }
    }
}
