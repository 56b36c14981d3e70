package io.cinnabar.verification.simulation;

import static io.cinnabar.verification.simulation.cluster.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.SiteLayout;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ClusterHealth;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork.LinkState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five replicas in three sites. The preferred one has the highest ids, which would otherwise campaign last. */
class SiteScenarioTests {
    private static final SiteLayout LAYOUT = new SiteLayout(List.of("c", "b", "b", "a", "a"), List.of("a", "b"));
    private static final int COMMAND_COUNT = 100;

    private Scenario scenario;

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @Test
    void leaderMovesToTheNextSiteAndReturns() {
        startCluster();
        scenario.startLoad();

        scenario.network.isolate(listSite("a"));
        scenario.runMillis(700);
        assertThat(scenario.cluster.findLeader()).isIn(listSite("b"));
        scenario.runMillis(3000);
        long term = scenario.getLeader().getStatus().term();
        scenario.network.heal();

        scenario.runMillis(2500);
        assertThat(scenario.getLeader()).isIn(listSite("b"));
        waitForLeaderIn("a");
        scenario.runMillis(10_000);
        assertThat(scenario.getLeader().getStatus().term()).isEqualTo(term + 1);
        scenario.checkProgress();
    }

    @Test
    void leaderDoesNotReturnToASiteThatLacksTheState() {
        startCluster();
        listSite("a").forEach(SimulatedMachine::kill);
        new DetailedSales(scenario, 4000).buySeats(COMMAND_COUNT);
        scenario.network.setBulkBlocked(true);
        scenario.startAll();

        scenario.runMillis(10_000);
        assertThat(scenario.getLeader()).isIn(listSite("b"));
        scenario.network.setBulkBlocked(false);
        waitForLeaderIn("a");
    }

    @Test
    void leaderDoesNotReturnToASiteThatReachesNoMajority() {
        startCluster();
        SimulatedMachine candidate = listSite("a").getFirst();
        listSite("a").getLast().kill();
        scenario.network.isolate(List.of(candidate));
        waitForLeaderIn("b");
        SimulatedMachine leader = scenario.getLeader();
        long term = leader.getStatus().term();

        setLinkState(candidate, leader, LinkState.OPEN);
        scenario.runMillis(10_000);

        assertThat(candidate.getStatus().isFullMember()).isTrue();
        assertThat(scenario.getLeader().getStatus().term()).isEqualTo(term);
    }

    /** The smaller payloads go to the leader alone, which distributes them. */
    @ParameterizedTest
    @ValueSource(ints = {1400, 4000, 16_000})
    void logCrossesToEachSiteOnce(int detailsBytes) {
        startCluster();
        long startBytes = countBytesInto("b");

        checkSales(scenario.listOthers(List.of(scenario.getLeader())).getLast(), detailsBytes);

        long logBytes = (long) COMMAND_COUNT * detailsBytes;
        assertThat(countBytesInto("b") - startBytes).isBetween(logBytes, logBytes * 3 / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void siteKeepsUpWithoutEitherOfItsReplicas(int lostIndex) {
        startCluster();
        checkSales(scenario.getLeader(), 16_000);
        listSite("c").getFirst().kill();
        scenario.network.isolate(List.of(listSite("b").get(lostIndex)));

        checkSales(scenario.getLeader(), 16_000);
    }

    @Test
    void replicasOfASiteKeepUpWithoutTheLinkBetweenThem() {
        startCluster();
        setLinkState(listSite("b").getFirst(), listSite("b").getLast(), LinkState.DROPPING);

        checkSales(scenario.getLeader(), 16_000);

        long commitIndex = scenario.getLeader().getStatus().commitIndex();
        scenario.runMillis(100);
        assertThat(listSite("b")).allMatch(machine -> machine.getStatus().appliedIndex() >= commitIndex);
    }

    @Test
    void replicaThatReachesTheLeaderAnswersALargeCommandWhicheverLinkIsCut() {
        startCluster();
        // Among equal paths, the lower id of a site would be its gateway.
        SimulatedMachine secondInSite = listSite("a").getLast();
        scenario.getLeader()
                .administer(new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, secondInSite.getId()));
        scenario.runMillis(1000);
        assertThat(scenario.getLeader()).isSameAs(secondInSite);
        for (SimulatedMachine first : scenario.getMachines()) {
            for (SimulatedMachine second : scenario.getMachines()
                    .subList(first.getId(), scenario.getMachines().size())) {
                SimulatedMachine leader = scenario.getLeader();
                setLinkState(first, second, LinkState.DROPPING);
                List<SimulatedMachine> ends = List.of(first, second);
                for (SimulatedMachine origin :
                        ends.contains(leader) ? scenario.listOthers(ends) : scenario.getMachines()) {
                    Command.Buy purchase =
                            new Command.Buy(scenario.createBookingId(), Scenario.createLines(0), new byte[16_000]);
                    Attempt attempt = scenario.send(origin, scenario.track(purchase));
                    scenario.runMillis(500);
                    assertThat(attempt.hasResults())
                            .as("originId=%d without the link %d-%d", origin.getId(), first.getId(), second.getId())
                            .isTrue();
                }
                scenario.network.heal();
                scenario.runMillis(2000);
            }
        }
    }

    /** A disk that has only just begun to hang is not known to, and costs an election. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2000})
    void stoppingLeaderHandsOverPastAPeerOfItsSiteWhoseDiskHangs(int hangMillis) {
        startCluster();
        SimulatedMachine leader = scenario.getLeader();
        SimulatedMachine hung = listSite("a").stream()
                .filter(machine -> machine != leader)
                .findFirst()
                .orElseThrow();
        scenario.startLoad();
        hangDisk(hung);
        scenario.runMillis(hangMillis);

        long startNanos = scenario.context.events().getNanos();
        leader.drain();
        scenario.waitUntil(() -> scenario.cluster.findLeader() != null && scenario.cluster.findLeader() != leader);

        assertThat(scenario.context.events().getNanos() - startNanos)
                .isLessThan((hangMillis == 0 ? 1500 : 200) * MILLISECOND);
        assertThat(scenario.cluster.findLeader()).isIn(listSite("b"));
    }

    @Test
    void rejoinDoesNotWaitForAPeerOfItsSiteWhoseDiskHangs() {
        startCluster();
        SimulatedMachine subject = listSite("b").getLast();
        subject.kill();
        hangDisk(listSite("b").getFirst());
        missSales(List.of());

        subject.start();
        scenario.runMillis(8000);

        assertThat(subject.isServing()).isTrue();
    }

    private static void hangDisk(SimulatedMachine machine) {
        for (ExecutorKind kind : List.of(ExecutorKind.LOG, ExecutorKind.METADATA, ExecutorKind.BACKGROUND)) {
            machine.stall(kind, 100_000 * MILLISECOND);
        }
    }

    @Test
    void returningSiteFetchesOneCopyOfTheState() {
        startCluster();
        DetailedSales sales = missSales(listSite("a"));

        scenario.startAll();
        scenario.checkProgress();

        long remoteBytes =
                listSite("a").stream().mapToLong(this::countRemoteBytes).sum();
        assertThat(remoteBytes).isBetween(sales.getLiveBytes(), sales.getLiveBytes() * 12 / 10);
        listSite("a").forEach(sales::checkDetails);
    }

    @Test
    void replicasThatBeginBeforeTheyHearEachOtherFetchOneCopyToo() {
        startCluster();
        DetailedSales sales = missSales(listSite("a"));
        scenario.network.setBulkBytesPerSecond(sales.getLiveBytes() / 2);
        setLinkState(listSite("a").getFirst(), listSite("a").getLast(), LinkState.DROPPING);
        scenario.startAll();
        scenario.waitUntil(
                () -> listSite("a").stream().allMatch(machine -> Scenario.hasReached(machine, "first_byte")));

        scenario.network.heal();
        scenario.checkProgress();

        long remoteBytes =
                listSite("a").stream().mapToLong(this::countRemoteBytes).sum();
        assertThat(remoteBytes).isBetween(sales.getLiveBytes(), sales.getLiveBytes() * 12 / 10);
        assertThat(countRemoteBytes(listSite("a").getLast())).isLessThan(sales.getLiveBytes() / 10);
        listSite("a").forEach(sales::checkDetails);
    }

    @Test
    void replicaFetchesFromOtherSitesWhenItsPeerDiesDuringTheWait() {
        startCluster();
        DetailedSales sales = missSales(listSite("a"));
        scenario.network.setBulkBlocked(true);
        scenario.startAll();
        scenario.runMillis(300);

        listSite("a").getFirst().kill();
        scenario.network.setBulkBlocked(false);
        scenario.runMillis(5000);

        assertThat(listSite("a").getLast().getStatus().isFullMember()).isTrue();
        sales.checkDetails(listSite("a").getLast());
    }

    @Test
    void rejoinUsesOnlyItsOwnSiteWhileThatIsFastEnough() {
        startCluster();
        SimulatedMachine subject = listSite("b").getFirst();
        DetailedSales sales = missSales(List.of(subject));

        subject.start();
        scenario.checkProgress();

        assertThat(countRemoteBytes(subject)).isLessThan(sales.getLiveBytes() / 10);
    }

    @Test
    void rejoinAddsOtherSitesWhenItFallsBehindItsSchedule() {
        startCluster();
        SimulatedMachine subject = listSite("b").getFirst();
        DetailedSales sales = missSales(List.of(subject));
        scenario.network.setDetailsDelayNanos(60 * MILLISECOND);
        scenario.network.setBulkBytesPerSecond(sales.getLiveBytes() / 15);

        subject.start();
        scenario.checkProgress();

        assertThat(countRemoteBytes(subject)).isGreaterThan(sales.getLiveBytes() / 4);
    }

    /** The near majority answers at once, and lacks what the far witness has seen. */
    @Test
    void restartedReplicaWaitsForAFarWitness() {
        scenario = new Scenario(
                5,
                new TestProfile(),
                1,
                network -> network.setSites(LAYOUT, name -> name.equals("c") ? 150 * MILLISECOND : 0));
        SimulatedMachine subject = listSite("b").getFirst();
        scenario.runMillis(2000);
        subject.kill();
        setLinkState(subject, listSite("c").getFirst(), LinkState.DROPPING);

        subject.start();
        scenario.runMillis(1500);

        assertThat(subject.getStatus().isVoting()).isFalse();
        scenario.waitUntil(() -> subject.getStatus().isVoting());
    }

    /** The first elections fail and back off, before the longer round trips have been measured. */
    @Test
    void backoffDoesNotMultiplyTheWaitsForDistance() {
        SiteLayout layout = new SiteLayout(List.of("b", "a", "c", "c", "a", "b", "a"), List.of("a"));
        scenario = new Scenario(7, new TestProfile(), 1, network -> network.setSites(layout, _ -> 2 * MILLISECOND));
        scenario.runMillis(1000);
        List<SimulatedMachine> followers = scenario.listFollowers();
        List<SimulatedMachine> restarted = List.of(scenario.getLeader(), followers.get(1), followers.get(2));
        scenario.network.setExtraLatencyNanos(250 * MILLISECOND);
        followers.getFirst().kill();
        restarted.forEach(SimulatedMachine::kill);
        scenario.runMillis(200);
        long lastIndex = scenario.getLastIndex();

        restarted.forEach(SimulatedMachine::start);
        scenario.runMillis(15_000);

        assertThat(scenario.getLastIndex()).isGreaterThan(lastIndex + 3);
    }

    /** The first election succeeds, so no backoff lengthens the leader's wait for its quorum. */
    @Test
    void leaderKeepsItsTermAtARoundTripOfAboutItsLocalTimeout() {
        scenario = new Scenario(
                5,
                new TestProfile(),
                1,
                network -> network.setSites(new SiteLayout(LAYOUT.names(), List.of()), _ -> 2 * MILLISECOND));
        scenario.network.setExtraLatencyNanos(487 * MILLISECOND);
        scenario.runMillis(30_000);
        scenario.getLeader().kill();
        long term = scenario.getLeader().getStatus().term();

        scenario.runMillis(30_000);

        assertThat(scenario.getLeader().getStatus().term()).isEqualTo(term);
    }

    @Test
    void statusWarnsOfASiteWithAMajority() {
        SiteLayout layout = new SiteLayout(List.of("a", "a", "b"), List.of());
        scenario = new Scenario(3, new TestProfile(), 1, network -> network.setSites(layout, _ -> MILLISECOND));

        ClusterHealth health = ClusterHealth.evaluate(
                scenario.getMachines().stream().map(SimulatedMachine::getStatus).toList(), 3, Instant.EPOCH);

        assertThat(health.warnings()).singleElement().asString().startsWith("Site a holds 2 of 3 replicas");
    }

    /** Round trips take 10 ms between a and b, and 30 ms to c. */
    @Test
    void distantReplicaFetchesSeveralBlocksOfEventsInARoundTrip() {
        startCluster();
        SimulatedMachine subject = listSite("c").getFirst();
        restartWithoutEvents(subject);
        scenario.waitUntil(() -> subject.isServing() && subject.getStatus().isVoting());
        long startNanos = scenario.context.events().getNanos();

        scenario.waitUntil(() -> subject.getStatus().isFullMember());

        long roundTripCount = (scenario.context.events().getNanos() - startNanos) / (25 * MILLISECOND);
        long blockCount = FeedScenarioTests.countEventBytes(subject)
                / subject.getProfile().getFeedSettings().blockBytes();
        assertThat(roundTripCount).isLessThan(blockCount);
    }

    @Test
    void replicaFetchesEventsFromItsOwnSiteThoughThatConnectsLast() {
        startCluster();
        SimulatedMachine subject = listSite("b").getFirst();
        SimulatedMachine neighbor = listSite("b").getLast();
        restartWithoutEvents(subject);
        subject.kill();
        subject.getDisk().erase();
        scenario.network.setBulkBlocked(true);
        setLinkState(subject, neighbor, LinkState.DROPPING);
        subject.start();
        scenario.runMillis(300);
        scenario.network.heal();
        scenario.network.setBulkBlocked(true);
        scenario.runMillis(1000);
        long startBytes = countBytesInto("b");

        scenario.network.setBulkBlocked(false);
        scenario.waitUntil(() -> subject.getStatus().isFullMember());

        assertThat(countBytesInto("b") - startBytes).isLessThan(FeedScenarioTests.countEventBytes(subject));
    }

    private void restartWithoutEvents(SimulatedMachine machine) {
        scenario.startLoad();
        scenario.runMillis(30_000);
        scenario.stopLoad();
        scenario.storeCheckpoint();
        machine.kill();
        FeedScenarioTests.deleteEvents(machine);
        machine.start();
    }

    private void startCluster() {
        scenario = new Scenario(
                5,
                new TestProfile().setRoute(RouteChoice.TRANSFER).setCacheKib(32),
                1,
                network -> network.setSites(LAYOUT, name -> (name.equals("c") ? 25 : 5) * MILLISECOND / 2));
        waitForLeaderIn("a");
        scenario.runMillis(1000);
    }

    private DetailedSales missSales(List<SimulatedMachine> machines) {
        machines.forEach(SimulatedMachine::kill);
        scenario.runMillis(1000);
        DetailedSales sales = new DetailedSales(scenario, 8000);
        sales.buySeats(COMMAND_COUNT);
        return sales;
    }

    /** Only the first purchase gets the seat, but the others are in the log too. */
    private void checkSales(SimulatedMachine origin, int detailsBytes) {
        List<Attempt> attempts = new ArrayList<>();
        while (attempts.size() < COMMAND_COUNT) {
            byte[] details = new byte[detailsBytes];
            scenario.context.random().nextBytes(details);
            Command.Buy purchase = new Command.Buy(scenario.createBookingId(), Scenario.createLines(0), details);
            attempts.add(scenario.send(origin, scenario.track(purchase)));
            scenario.runMillis(12);
        }
        scenario.runMillis(100);
        assertThat(attempts).allMatch(Attempt::hasResults);
    }

    private void setLinkState(SimulatedMachine first, SimulatedMachine second, LinkState state) {
        scenario.network.setLinkState(first.getId(), second.getId(), state);
        scenario.network.setLinkState(second.getId(), first.getId(), state);
    }

    private long countBytesInto(String siteName) {
        return scenario.listOthers(listSite(siteName)).stream()
                .flatMapToLong(sender -> listSite(siteName).stream()
                        .mapToLong(receiver -> scenario.network.getSentBytes(sender.getId(), receiver.getId())))
                .sum();
    }

    private long countRemoteBytes(SimulatedMachine machine) {
        List<Long> bytesByReplica = machine.getStatus().recovery().bytesByReplica();
        return scenario.listOthers(listSite(LAYOUT.getSite(machine.getId()).name())).stream()
                .mapToLong(source -> bytesByReplica.get(source.getId() - 1))
                .sum();
    }

    private void waitForLeaderIn(String siteName) {
        scenario.waitUntil(() -> listSite(siteName).contains(scenario.cluster.findLeader()));
    }

    private List<SimulatedMachine> listSite(String siteName) {
        return new ArrayList<>(scenario.cluster.listMachines(
                machine -> LAYOUT.getSite(machine.getId()).name().equals(siteName)));
    }
}
