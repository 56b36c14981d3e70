package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.verification.simulation.check.TrackedCommand;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a replica answers between a fault of its memory and the next comparison of digests. */
class DivergenceWindowTests {
    @Test
    @ExpectedToFail("no second replica confirms a reply; see journal/bugs/core-bit-flip-sells-twice.md")
    void divergedReplicaGivesNoWrongAnswer() {
        try (Scenario scenario = new Scenario(3, new TestProfile().setCheckpointMillis(60_000))) {
            SimulatedMachine victim = scenario.listFollowers().getFirst();
            Command.Buy purchase = scenario.createPurchase(0);
            TrackedCommand command = scenario.track(purchase);
            victim.corruptExecution(command);
            scenario.send(scenario.getLeader(), command);
            scenario.waitUntil(victim.getChecker()::mayBeDiverged);

            assertThat(scenario.readBooking(victim, purchase.id()).isAccepted()).isTrue();
        }
    }
}
