package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.verification.simulation.cluster.SimulatedNetwork.LinkState;
import io.cinnabar.verification.simulation.cluster.SimulatedReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A voter that never ends its rejoin slows a reader's, but does not prevent it. */
class ReaderStarvationScenarioTests {
    private final TestProfile profile = new TestProfile().setRetentionKib(64).setCheckpointMillis(1000);
    private final Scenario scenario = Scenario.createWithReaderSupport(5, profile);

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @Test
    void readerRejoinsBesideAFollowerWithoutALinkToTheLeader() {
        new DetailedSales(scenario, 4000).buySeats(50);
        int leaderId = scenario.getLeader().getId();
        int followerId = scenario.listFollowers().getFirst().getId();
        scenario.network.setLinkState(leaderId, followerId, LinkState.DROPPING);
        scenario.network.setLinkState(followerId, leaderId, LinkState.DROPPING);
        scenario.runMillis(5000);
        SimulatedReader reader = scenario.cluster.addReader(profile.build());

        reader.start();
        scenario.runMillis(10_000);

        assertThat(reader.getStatus().isReady()).isTrue();
    }
}
