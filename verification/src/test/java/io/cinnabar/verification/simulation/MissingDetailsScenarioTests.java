package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** A minority serves from its images, while details that take several seconds are still arriving. */
class MissingDetailsScenarioTests {
    private static final int BOOKINGS_PER_DEPARTURE = 3;
    private static final int DETAILS_BYTES = 12_000;

    private static final List<DepartureId> DEPARTURES = IntStream.range(0, 48)
            .mapToObj(index -> Workload.createDepartureId("H" + index))
            .toList();

    private record Sale(BookingReference reference, byte[] details) {}

    private final List<Sale> sales = new ArrayList<>();
    private Scenario scenario;
    private SimulatedMachine subject;

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @ForEachClusterSize
    void readFetchesItsDetailsAheadOfTheOthers(int replicaCount) {
        serveFromImages(replicaCount);

        checkDetails(sales.getLast());
        assertThat(Scenario.hasReached(subject, "read_demanded_details")).isTrue();
        checkDetailsAreIncomplete();
        checkAllDetails();
    }

    @ForEachClusterSize
    void newEntriesReachTheLogWithoutABreakInServing(int replicaCount) {
        serveFromImages(replicaCount);

        for (DepartureId departure : DEPARTURES) {
            buySeat(subject, departure, BOOKINGS_PER_DEPARTURE);
        }
        scenario.waitUntil(() -> subject.getStatus().isFullMember() || !subject.isServing());

        assertThat(subject.isServing()).isTrue();

        subject.losePower();
        subject.start();
        checkAllDetails();
    }

    @ForEachClusterSize
    void commandsMoveABookingWhoseDetailsHaveNotArrived(int replicaCount) {
        serveFromImages(replicaCount);

        Sale sale = sales.removeLast();
        for (int index = 2; index <= 4; index++) {
            DepartureId departure = DEPARTURES.get(DEPARTURES.size() - index);
            List<LineRequest> lines = createLines(departure, BOOKINGS_PER_DEPARTURE);
            Command.Exchange exchange =
                    new Command.Exchange(sale.reference(), Command.ANY_VERSION, Command.ALL_LINES, lines, null);
            sale = new Sale(scenario.execute(subject, exchange).getValue().reference(), sale.details());
        }
        sales.add(sale);
        checkDetails(sale);

        assertThat(Scenario.hasReached(subject, "read_demanded_details")).isTrue();
        checkDetailsAreIncomplete();
        checkAllDetails();
    }

    @ForEachClusterSize
    void readIsRefusedIfItsDetailsNeverArrive(int replicaCount) {
        serveFromImages(replicaCount);

        scenario.network.setDetailsDelayNanos(3600 * EventQueue.SECOND);
        Attempt read = sendRead(sales.getLast());
        scenario.waitUntil(read::isAnswered);

        assertThat(Scenario.hasReached(subject, "read_demanded_details")).isTrue();
        assertThat(read.hasResults()).isFalse();
        scenario.network.setDetailsDelayNanos(0);
        checkAllDetails();
    }

    @ForEachClusterSize
    void lossOfAllSourcesEndsServing(int replicaCount) {
        serveFromImages(replicaCount);

        Attempt read = sendRead(sales.getLast());
        scenario.waitUntil(() -> Scenario.hasReached(subject, "read_demanded_details"));
        scenario.listOthers(List.of(subject)).forEach(SimulatedMachine::kill);
        scenario.runMillis(1000);

        assertThat(subject.isServing()).isFalse();
        assertThat(read.isAnswered()).isTrue();
        assertThat(read.hasResults()).isFalse();
        scenario.startAll();
        checkAllDetails();
    }

    @ForEachClusterSize
    void saleOfTheServingReplicaSurvivesAPowerLossOfAll(int replicaCount) {
        serveFromImages(replicaCount);

        buySeat(subject, DEPARTURES.getLast(), BOOKINGS_PER_DEPARTURE);
        checkDetailsAreIncomplete();
        scenario.getMachines().forEach(SimulatedMachine::losePower);
        scenario.startAll();

        checkAllDetails();
    }

    @ForEachClusterSize
    void secondCrashKeepsTheSavedDetails(int replicaCount) {
        serveFromImages(replicaCount);
        long detailsBytes = (long) sales.size() * DETAILS_BYTES;

        scenario.waitUntil(() -> subject.getStatus().recovery().changedBytes() > 2 * detailsBytes / 3);
        scenario.runMillis(100); // Responses arrive in bursts, and progress is saved every 20 ms.
        checkDetailsAreIncomplete();
        subject.losePower();
        subject.start();
        scenario.waitUntil(() -> Scenario.hasReached(subject, "checkpoint_committed"));

        assertThat(subject.getStatus().recovery().changedBytes()).isLessThan(detailsBytes / 2);
        checkAllDetails();
    }

    @ForEachClusterSize
    void fullDiskEndsServingUntilThereIsRoom(int replicaCount) {
        serveFromImages(replicaCount);

        subject.getDisk().setCapacityBytes(subject.getDisk().getUsedBytes() + 200_000);
        scenario.waitUntil(() -> !subject.isServing());
        subject.getDisk().setCapacityBytes(Long.MAX_VALUE);
        subject.start();

        checkAllDetails();
    }

    @ForEachClusterSize
    void erasedReplicaDoesNotServeBeforeItsStateIsDurable(int replicaCount) {
        serveFromImages(replicaCount);

        subject.kill();
        subject.getDisk().erase();
        subject.start();
        scenario.waitUntil(subject::isServing);

        assertThat(Scenario.hasReached(subject, "checkpoint_committed")).isTrue();
        checkAllDetails();
    }

    private void serveFromImages(int replicaCount) {
        scenario = new Scenario(replicaCount, new TestProfile().setRoute(RouteChoice.TRANSFER));
        List<SimulatedMachine> minority = scenario.listMinority();
        subject = minority.getFirst();
        minority.forEach(SimulatedMachine::kill);
        for (DepartureId departure : DEPARTURES) {
            scenario.execute(scenario.getLeader(), Workload.createLoadCommand(departure));
            for (int seatIndex = 0; seatIndex < BOOKINGS_PER_DEPARTURE; seatIndex++) {
                buySeat(scenario.getLeader(), departure, seatIndex);
            }
        }
        scenario.network.setDetailsDelayNanos(250 * EventQueue.MILLISECOND);
        scenario.startAll();
        scenario.waitUntil(subject::isServing);
        checkDetailsAreIncomplete();
    }

    private void buySeat(SimulatedMachine machine, DepartureId departure, int seatIndex) {
        byte[] details = new byte[DETAILS_BYTES];
        scenario.context.random().nextBytes(details);
        Command.Buy purchase = new Command.Buy(scenario.createBookingId(), createLines(departure, seatIndex), details);
        sales.add(new Sale(scenario.execute(machine, purchase).getValue().reference(), details));
    }

    private static List<LineRequest> createLines(DepartureId departure, int seatIndex) {
        return List.of(new LineRequest.NamedSeats(departure, 0, 1, List.of(new Seat(0, seatIndex))));
    }

    private Attempt sendRead(Sale sale) {
        return Attempt.sendReads(scenario.context, subject, List.of(new Query.GetBooking(sale.reference())));
    }

    private void checkDetailsAreIncomplete() {
        assertThat(Scenario.hasReached(subject, "details_received")).isFalse();
        assertThat(subject.getStatus().isVoting()).isTrue();
        assertThat(subject.getStatus().health().isComplete()).isFalse();
    }

    private void checkDetails(Sale sale) {
        Attempt read = sendRead(sale);
        scenario.waitUntil(read::isAnswered);
        assertThat(read.hasResults()).isTrue();
        assertThat(read.decodeResult(0, new Query.GetBooking(sale.reference()))
                        .getValue()
                        .details())
                .isEqualTo(sale.details());
    }

    private void checkAllDetails() {
        scenario.checkProgress();
        sales.forEach(this::checkDetails);
    }
}
