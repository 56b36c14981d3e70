package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Full disks on a majority. The simulator fails a test in which a running replica exits for lack of space. */
class FullDiskScenarioTests {
    private static final int KIB = 1024;
    private static final int DETAILS_BYTES = 60_000;

    private final Scenario scenario = new Scenario(
            3,
            new TestProfile()
                    .setCheckpointLogKib(256)
                    .setMaxCheckpointMillis(600_000)
                    .setMinFreeKib(256));

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @Test
    void cancellationsOnFullDisksLetSalesResume() {
        scenario.getMachines().forEach(machine -> setFreeKib(machine, 900));
        SimulatedMachine leader = scenario.getLeader();
        List<Command.Buy> purchases = new ArrayList<>();
        while (getSalesState(leader) == SalesState.RUNNING) {
            byte[] details = new byte[DETAILS_BYTES];
            scenario.context.random().nextBytes(details);
            purchases.add(new Command.Buy(scenario.createBookingId(), Scenario.createLines(purchases.size()), details));
            assertThat(scenario.execute(leader, purchases.getLast()).isAccepted())
                    .isTrue();
            scenario.runMillis(3000);
        }
        assertThat(purchases).hasSizeGreaterThan(6);
        assertThat(getSalesState(leader)).isEqualTo(SalesState.DISK_FULL);
        assertThat(isAnswered(leader, scenario.createPurchase(purchases.size())))
                .isFalse();

        purchases
                .subList(0, 4)
                .forEach(purchase -> assertThat(isAnswered(leader, createCancellation(purchase)))
                        .isTrue());
        scenario.runMillis(3000);

        assertThat(scenario.getMachines()).allMatch(machine -> getSalesState(machine) == SalesState.RUNNING);
        scenario.checkPurchased(purchases.getLast());
        scenario.buySeat(leader, 0);
    }

    @Test
    void idleLogDoesNotExhaustFullDisks() {
        Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
        scenario.getMachines().forEach(machine -> setFreeKib(machine, 200));

        scenario.runMillis(120_000);

        assertThat(isAnswered(scenario.getLeader(), createCancellation(purchase)))
                .isTrue();
    }

    @Test
    void replicaWithSpaceRefusesSalesOnlyWhileNoMajorityHasSpace() {
        SimulatedMachine leader = scenario.getLeader();
        List<SimulatedMachine> followers = scenario.listFollowers();
        setFreeKib(followers.getFirst(), 60);
        scenario.runMillis(1000);
        Command.Buy purchase = scenario.createPurchase(0);
        assertThat(isAnswered(leader, purchase)).isTrue();

        followers.getLast().kill();
        scenario.runMillis(3000);

        assertThat(getSalesState(leader)).isEqualTo(SalesState.DISK_FULL);
        assertThat(isAnswered(leader, scenario.createPurchase(1))).isFalse();
        assertThat(isAnswered(leader, createCancellation(purchase))).isTrue();
        followers.getLast().start();
        scenario.buySeat(leader, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicasOutlastAProgramThatTakesAllSpace(boolean takesInodes) {
        SimulatedMachine leader = scenario.getLeader();
        Command.Buy cancelled = scenario.buySeat(leader, 0);
        Command.Buy kept = scenario.buySeat(leader, 1);

        for (SimulatedMachine machine : scenario.getMachines()) {
            if (takesInodes) {
                machine.getDisk().setMaxFileCount(0);
            } else {
                machine.getDisk().setCapacityBytes(0);
            }
        }
        scenario.runMillis(1000);
        assertThat(isAnswered(leader, scenario.createPurchase(2))).isFalse();
        assertThat(isAnswered(leader, createCancellation(cancelled))).isTrue();
        scenario.runMillis(20_000);
        assertThat(isAnswered(leader, createCancellation(cancelled))).isFalse();

        for (SimulatedMachine machine : scenario.getMachines()) {
            machine.getDisk().setCapacityBytes(Long.MAX_VALUE);
            machine.getDisk().setMaxFileCount(Integer.MAX_VALUE);
        }
        scenario.buySeat(leader, 0);
        scenario.checkPurchased(kept);
        assertThat(scenario.getMachines()).allMatch(machine -> machine.getStartCount() == 1);
    }

    @Test
    void followersWithoutAFreeInodeElectALeader() {
        SimulatedMachine leader = scenario.getLeader();
        List<SimulatedMachine> followers = scenario.listFollowers();
        followers.forEach(machine -> machine.getDisk().setMaxFileCount(0));

        leader.kill();
        scenario.runMillis(10_000);

        assertThat(scenario.cluster.findLeader()).isNotNull();
    }

    @Test
    void replicasWithoutAFreeInodeRestartAndElectALeader() {
        scenario.getMachines().forEach(machine -> machine.getDisk().setMaxFileCount(0));

        scenario.getMachines().forEach(SimulatedMachine::kill);
        scenario.getMachines().forEach(SimulatedMachine::start);
        scenario.runMillis(10_000);

        assertThat(scenario.cluster.findLeader()).isNotNull();
    }

    @Test
    void followersWithoutAFreeByteElectALeader() {
        SimulatedMachine leader = scenario.getLeader();
        Command.Buy purchase = scenario.buySeat(leader, 0);
        scenario.getMachines().forEach(machine -> setFreeKib(machine, 0));

        leader.kill();

        assertThat(scenario.execute(scenario.getLeader(), createCancellation(purchase))
                        .isAccepted())
                .isTrue();
    }

    /** Returns whether a single attempt gets a result. */
    private boolean isAnswered(SimulatedMachine machine, Command<?> command) {
        Attempt attempt = scenario.send(machine, scenario.track(command));
        scenario.waitUntil(attempt::isAnswered);
        return attempt.hasResults();
    }

    private static Command.Cancel createCancellation(Command.Buy purchase) {
        return new Command.Cancel(new BookingReference(purchase.id(), Scenario.DEPARTURE));
    }

    private static SalesState getSalesState(SimulatedMachine machine) {
        return machine.getStatus().health().sales();
    }

    private static void setFreeKib(SimulatedMachine machine, long kib) {
        machine.getDisk().setCapacityBytes(machine.getDisk().getUsedBytes() + kib * KIB);
    }
}
