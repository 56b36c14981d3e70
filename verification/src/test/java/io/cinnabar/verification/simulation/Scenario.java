package io.cinnabar.verification.simulation;

import static io.cinnabar.verification.simulation.cluster.EventQueue.MILLISECOND;
import static io.cinnabar.verification.simulation.cluster.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.TrackedCommand;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.client.ProgressChecker;
import io.cinnabar.verification.simulation.client.SimulatedClient;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import io.cinnabar.verification.simulation.fault.RollingUpgrade;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A running simulated cluster for scripted tests. All invariants of the simulator are checked after every step. */
final class Scenario implements AutoCloseable {
    static final DepartureId DEPARTURE = Workload.createDepartureId("scripted");

    final SimulationContext context;
    final SimulatedCluster cluster;
    final SimulatedNetwork network;

    private final List<SimulatedClient> clients = new ArrayList<>();
    private int bookingCount;

    Scenario(int replicaCount) {
        this(replicaCount, new TestProfile());
    }

    Scenario(int replicaCount, TestProfile profile) {
        this(replicaCount, profile, 1);
    }

    Scenario(int replicaCount, TestProfile profile, long seed) {
        this(replicaCount, profile, seed, _ -> {});
    }

    static Scenario createWithReaderSupport(int replicaCount, TestProfile profile) {
        return new Scenario(profile, replicaCount, 1, SimulatedCluster::enableReaders);
    }

    /** Returns a cluster that runs {@link RollingUpgrade#OLD_RELEASE}. */
    static Scenario createWithOldRelease(int replicaCount, TestProfile profile) {
        return new Scenario(profile, replicaCount, 1, RollingUpgrade.OLD_RELEASE, _ -> {});
    }

    /** {@code networkSetup} precedes the first start. */
    Scenario(int replicaCount, TestProfile profile, long seed, Consumer<SimulatedNetwork> networkSetup) {
        this(profile, replicaCount, seed, created -> networkSetup.accept(created.getNetwork()));
    }

    private Scenario(TestProfile profile, int replicaCount, long seed, Consumer<SimulatedCluster> setup) {
        this(profile, replicaCount, seed, SoftwareVersion.FORMAT_VERSIONS, setup);
    }

    private Scenario(
            TestProfile profile, int replicaCount, long seed, VersionRange release, Consumer<SimulatedCluster> setup) {
        context = SimulationContext.create(seed, null);
        cluster = new SimulatedCluster(context, replicaCount, profile::build, release);
        network = cluster.getNetwork();
        setup.accept(cluster);
        startAll();
        checkProgress();
        execute(getLeader(), Workload.createLoadCommand(DEPARTURE));
    }

    /** Starts clients that send about 100 batches a second. */
    void startLoad() {
        startLoad(new Workload(context, 16, 400));
    }

    void startLoad(Workload workload) {
        for (int index = 0; index < 4; index++) {
            clients.add(new SimulatedClient(cluster, workload, 30 * MILLISECOND));
        }
    }

    void stopLoad() {
        clients.forEach(SimulatedClient::stop);
    }

    List<SimulatedMachine> getMachines() {
        return cluster.getMachines();
    }

    SimulatedMachine getLeader() {
        waitUntil(() -> cluster.findLeader() != null);
        return cluster.findLeader();
    }

    List<SimulatedMachine> listFollowers() {
        return listOthers(List.of(getLeader()));
    }

    /** Returns as many followers as may fail. */
    List<SimulatedMachine> listMinority() {
        return listFollowers().subList(0, cluster.getToleratedFaultCount());
    }

    List<SimulatedMachine> listOthers(List<SimulatedMachine> excluded) {
        return cluster.listMachines(machine -> !excluded.contains(machine));
    }

    long getCount(Counter counter) {
        return context.counters().get(counter);
    }

    long getLastIndex() {
        return context.oracle().getLastIndex();
    }

    void startAll() {
        getMachines().forEach(SimulatedMachine::start);
    }

    void runMillis(long millis) {
        context.events().runFor(millis * MILLISECOND);
    }

    void waitUntil(BooleanSupplier condition) {
        if (!context.events().runUntil(condition, ProgressChecker.TIMEOUT_NANOS)) {
            throw new AssertionError("the condition did not become true:" + cluster.describeReplicas());
        }
    }

    /** Checks that every running replica serves, votes and has the oracle's state. */
    void checkProgress() {
        ProgressChecker.checkProgress(cluster, cluster.listMachines(SimulatedMachine::isRunning));
    }

    /** Makes every running replica store a checkpoint at a new index. */
    void storeCheckpoint() {
        long startIndex = getLastIndex();
        getLeader().administer(AdminRequest.CHECKPOINT);
        for (SimulatedMachine machine : cluster.listMachines(SimulatedMachine::isRunning)) {
            waitUntil(() -> machine.getStatus().checkpointIndex() > startIndex);
        }
    }

    /** Sells until a checkpoint has let every replica discard its first log file, which needs a small retention. */
    void discardLogPrefix() {
        startLoad();
        runMillis(3000);
        stopLoad();
        runMillis(100);
        // A checkpoint that is still running would make a replica leave out the next.
        waitUntil(() ->
                getMachines().stream().noneMatch(machine -> machine.getStatus().isCheckpointing()));
        storeCheckpoint();
        waitUntil(() ->
                getMachines().stream().noneMatch(machine -> machine.getDisk().exists("log-0000000001")));
    }

    BookingId createBookingId() {
        return new BookingId(7, ++bookingCount);
    }

    /** Returns a purchase of one seat of {@link #DEPARTURE}, with recognisable details. */
    Command.Buy createPurchase(int seatIndex) {
        byte[] details = new byte[32];
        context.random().nextBytes(details);
        return new Command.Buy(createBookingId(), createLines(seatIndex), details);
    }

    static List<LineRequest> createLines(int seatIndex) {
        return List.of(new LineRequest.NamedSeats(DEPARTURE, 0, 1, List.of(new Seat(0, seatIndex))));
    }

    TrackedCommand track(Command<?> command) {
        return context.oracle().trackCommand(command, 300_000);
    }

    Attempt send(SimulatedMachine machine, TrackedCommand command) {
        return Attempt.sendCommands(context, machine, List.of(command));
    }

    /** Returns in the step in which the replica replies. */
    <T> Result<T> execute(SimulatedMachine machine, Command<T> command) {
        TrackedCommand tracked = track(command);
        return repeatUntilResults(machine, () -> send(machine, tracked)).decodeResult(0, command);
    }

    Command.Buy buySeat(SimulatedMachine machine, int seatIndex) {
        Command.Buy purchase = createPurchase(seatIndex);
        assertThat(execute(machine, purchase).isAccepted()).isTrue();
        return purchase;
    }

    Result<Booking> readBooking(SimulatedMachine machine, BookingId id) {
        Query.GetBooking query = new Query.GetBooking(id, DEPARTURE);
        return repeatUntilResults(machine, () -> Attempt.sendReads(context, machine, List.of(query)))
                .decodeResult(0, query);
    }

    /** Checks that every running replica is healthy and has the booking. */
    void checkPurchased(Command.Buy purchase) {
        checkProgress();
        for (SimulatedMachine machine : cluster.listMachines(SimulatedMachine::isRunning)) {
            assertThat(readBooking(machine, purchase.id()).getValue().details()).isEqualTo(purchase.details());
        }
    }

    /** Checks that for ten seconds nothing commits, and that none of {@code machines} answers a command or a read. */
    void checkUnavailable(List<SimulatedMachine> machines) {
        List<Attempt> attempts = new ArrayList<>();
        for (int second = 0; second < 10; second++) {
            for (SimulatedMachine machine : machines) {
                attempts.add(send(machine, track(Workload.createLoadCommand(DEPARTURE))));
                attempts.add(Attempt.sendReads(context, machine, List.of(new Query.GetDeparture(DEPARTURE))));
            }
            context.events().runFor(SECOND);
        }
        assertThat(attempts).noneMatch(Attempt::hasResults);
    }

    Attempt repeatUntilResults(SimulatedMachine machine, Supplier<Attempt> sender) {
        for (int attemptCount = 0; attemptCount < 100; attemptCount++) {
            waitUntil(machine::isServing);
            Attempt attempt = sender.get();
            waitUntil(attempt::isAnswered);
            if (attempt.hasResults()) {
                return attempt;
            }
            runMillis(100);
        }
        throw new AssertionError("replicaId=%d refused every attempt".formatted(machine.getId()));
    }

    static boolean hasReached(SimulatedMachine machine, String recoveryEvent) {
        return machine.isRunning()
                && machine.getStatus().recovery().timeline().stream()
                        .anyMatch(event -> event.name().equals(recoveryEvent));
    }

    @Override
    public void close() {
        cluster.close();
    }
}
