package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.replica.request.RequestSettings;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One replica takes every command, while paths carry half of the log's byte rate. Times are simulated. */
class UnevenLinksScenarioTests {
    private static final int INTERVAL_MILLIS = 4;
    private static final int COMMAND_COUNT = 400;

    /** A quarter of the backlog that {@link #COMMAND_COUNT} commands leave on a path that has to carry them all. */
    private static final int MAX_LAG_COUNT = COMMAND_COUNT / 8;

    private int detailsBytes = RequestSettings.DEFAULT.sharedPayloadBytes();

    /** Whether each sale adds a small entry, as a keyed one does. */
    private boolean hasProbeEntries;

    private int probePaddingBytes;

    @Test
    void followerBehindOneSlowPathKeepsUp() {
        checkSalesBesideOneSlowPath();
    }

    @Test
    void smallPayloadsAreRelayedOnceAFollowerLags() {
        detailsBytes = 1000;
        checkSalesBesideOneSlowPath();
    }

    /** The shorter probe is never relayed, and needs batching. The longer one must be relayed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void followerCatchesUpAlthoughEachSaleAddsASmallEntry(int paddingBytes) {
        probePaddingBytes = paddingBytes;
        detailsBytes = 1000;
        hasProbeEntries = true;
        try (Scenario scenario = createScenario()) {
            SimulatedMachine leader = scenario.getLeader();
            SimulatedMachine follower = scenario.listFollowers().getFirst();
            scenario.network.setPathBytesPerSecond(leader.getId(), follower.getId(), getPathBytesPerSecond());
            // A backlog builds until relaying and batching begin, and drains slowly.
            for (int round = 0; round < 2; round++) {
                checkSales(scenario, leader, scenario.listOthers(List.of(follower)));
            }

            checkSales(scenario, leader);
        }
    }

    @Test
    @ExpectedToFail("headers outweigh such payloads; see journal/bugs/recovery-small-payload-path.md")
    void followerBehindOneSlowPathKeepsUpWithTinyPayloads() {
        detailsBytes = 150;
        checkSalesBesideOneSlowPath();
    }

    @Test
    void lagIncludesEntriesThatAreQueuedOnThePathFromTheLeader() {
        try (Scenario scenario = createScenario()) {
            SimulatedMachine leader = scenario.getLeader();
            SimulatedMachine follower = scenario.listFollowers().getFirst();
            scenario.network.setPathBytesPerSecond(leader.getId(), follower.getId(), 2000);
            detailsBytes = 0;
            checkSales(scenario, leader, scenario.listOthers(List.of(follower)));
            long appliedIndex = leader.getStatus().appliedIndex();

            scenario.runMillis(1200);

            assertThat(appliedIndex - follower.getStatus().appliedIndex())
                    .isGreaterThan(MAX_LAG_COUNT)
                    .isLessThanOrEqualTo(follower.getStatus().lagEntries());
        }
    }

    private void checkSalesBesideOneSlowPath() {
        try (Scenario scenario = createScenario()) {
            SimulatedMachine leader = scenario.getLeader();
            scenario.network.setPathBytesPerSecond(
                    leader.getId(), scenario.listFollowers().getFirst().getId(), getPathBytesPerSecond());

            checkSales(scenario, leader);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyReplicaKeepsUpWhenEveryPathIsSlow(boolean isLeaderOrigin) {
        try (Scenario scenario = createScenario()) {
            limitEveryPath(scenario);

            checkSales(
                    scenario,
                    isLeaderOrigin
                            ? scenario.getLeader()
                            : scenario.listFollowers().getFirst());
        }
    }

    @Test
    void payloadsThatTheirOriginDoesNotShareAreRelayedToo() {
        detailsBytes /= 4;
        try (Scenario scenario = createScenario()) {
            for (SimulatedMachine follower : scenario.listFollowers()) {
                scenario.network.setPathBytesPerSecond(
                        scenario.getLeader().getId(), follower.getId(), getPathBytesPerSecond());
            }

            checkSales(scenario, scenario.listFollowers().getFirst());
        }
    }

    @Test
    void salesContinueWhenARelayIsCutOff() {
        try (Scenario scenario = createScenario()) {
            limitEveryPath(scenario);
            SimulatedMachine origin = scenario.listFollowers().getFirst();
            SimulatedMachine relay = scenario.listFollowers().getLast();
            checkSales(scenario, origin);
            scenario.network.isolate(List.of(relay));

            checkSales(scenario, origin, scenario.listOthers(List.of(relay)));
        }
    }

    private long getPathBytesPerSecond() {
        return detailsBytes * 1000L / INTERVAL_MILLIS / 2;
    }

    private static Scenario createScenario() {
        return new Scenario(5, new TestProfile().setCacheKib(1024).setRetentionKib(64 * 1024));
    }

    private void limitEveryPath(Scenario scenario) {
        for (SimulatedMachine sender : scenario.getMachines()) {
            for (SimulatedMachine receiver : scenario.getMachines()) {
                scenario.network.setPathBytesPerSecond(sender.getId(), receiver.getId(), getPathBytesPerSecond());
            }
        }
    }

    private void checkSales(Scenario scenario, SimulatedMachine origin) {
        checkSales(scenario, origin, scenario.getMachines());
    }

    /** Only the first purchase gets the seat, but the others are in the log too. */
    private void checkSales(Scenario scenario, SimulatedMachine origin, List<SimulatedMachine> members) {
        List<Attempt> attempts = new ArrayList<>();
        while (attempts.size() < COMMAND_COUNT) {
            Command.Buy purchase =
                    new Command.Buy(scenario.createBookingId(), Scenario.createLines(0), new byte[detailsBytes]);
            attempts.add(scenario.send(origin, scenario.track(purchase)));
            if (hasProbeEntries) {
                scenario.runMillis(INTERVAL_MILLIS / 2);
                Command.Buy probe = new Command.Buy(
                        scenario.createBookingId(), Scenario.createLines(0), new byte[probePaddingBytes]);
                scenario.send(origin, scenario.track(probe));
            }
            scenario.runMillis(hasProbeEntries ? INTERVAL_MILLIS / 2 : INTERVAL_MILLIS);
            if (attempts.size() > MAX_LAG_COUNT) {
                assertThat(attempts.get(attempts.size() - MAX_LAG_COUNT).hasResults())
                        .isTrue();
            }
            assertThat(members).allMatch(SimulatedMachine::isServing);
        }
        for (SimulatedMachine member : members) {
            assertThat(scenario.getLastIndex() - member.getStatus().appliedIndex())
                    .isLessThan(MAX_LAG_COUNT);
        }
    }
}
