package io.cinnabar.benchmark.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.benchmark.SimulatedSales;
import io.cinnabar.benchmark.workload.BookingSample;
import io.cinnabar.benchmark.workload.ManifestAudit;
import io.cinnabar.benchmark.workload.PlannedCommand;
import io.cinnabar.benchmark.workload.PlannedCommand.Kind;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Result;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test makes the state contradict the acknowledgements in one way. */
class StateVerifierTests {
    private final SimulatedSales sales = new SimulatedSales(WorkloadSettings.createStandard(1));
    private final SplittableRandom random = new SplittableRandom(1);

    @BeforeEach
    void sell() {
        sales.runCommands(5000);
    }

    @AfterEach
    void closeInventory() {
        sales.close();
    }

    @Test
    void acceptsRefusalsAndUnknownOutcomesWhetherAppliedOrNot() {
        for (int count = 0; count < 30_000; count++) {
            PlannedCommand planned = sales.planCommand();
            switch (random.nextInt(20)) {
                case 0 -> sales.getSeller().applyFailure(planned, false, sales.getNowNanos());
                case 1 -> sales.getSeller().applyFailure(planned, true, sales.getNowNanos());
                case 2 -> {
                    sales.execute(planned.command());
                    sales.getSeller().applyFailure(planned, true, sales.getNowNanos());
                }
                default -> sales.complete(planned);
            }
        }
        assertThat(verify()).isEmpty();
    }

    @Test
    void detectsAnAcknowledgedPurchaseThatWasLost() {
        acknowledgeWithoutExecuting(sales.runUntil(Kind.PURCHASE));
        assertThat(verify()).anyMatch(message -> message.contains("is in 0 of its"));
    }

    @Test
    void detectsAnAcknowledgedCancellationThatWasLost() {
        acknowledgeWithoutExecuting(sales.runUntil(Kind.CANCELLATION));
        assertThat(verify()).anyMatch(message -> message.contains("should not exist"));
    }

    @Test
    void detectsARefusedPurchaseThatWasApplied() {
        PlannedCommand purchase = sales.runUntil(Kind.PURCHASE);
        sales.execute(purchase.command());
        sales.getSeller().applyFailure(purchase, false, sales.getNowNanos());
        assertThat(verify()).singleElement().asString().contains("should not exist");
    }

    @Test
    void detectsALostBookingWhenItsCancellationIsRejected() {
        PlannedCommand cancellation = sales.runUntil(Kind.CANCELLATION);
        sales.execute(cancellation.command());
        sales.complete(cancellation);
        assertThat(getViolations()).singleElement().asString().contains("BOOKING_NOT_FOUND");
    }

    @Test
    void detectsABookingThatIsOnlyOnSomeOfItsTrains() {
        Booking booking = findBooking(candidate -> candidate.lines().size() == 2);
        sales.execute(new Command.Cancel(booking.reference(), Command.ANY_VERSION, Set.of(1)))
                .getValue();
        assertThat(verify()).anyMatch(message -> message.contains("is in 1 of its 2 manifests"));
    }

    @Test
    void detectsOtherLegsThanWereAcknowledged() {
        Booking booking = findBooking(candidate -> candidate.lines().size() == 1
                && candidate.lines().getFirst().toStop()
                        > candidate.lines().getFirst().fromStop() + 1);
        BookedLine line = booking.lines().getFirst();
        LineRequest shorter =
                new LineRequest.NamedSeats(line.departure(), line.fromStop(), line.toStop() - 1, line.seats());
        sales.execute(new Command.Exchange(
                        booking.reference(), Command.ANY_VERSION, Command.ALL_LINES, List.of(shorter), null))
                .getValue();
        assertThat(verify()).anyMatch(message -> message.contains("which were not acknowledged"));
    }

    @Test
    void detectsChangedDetails() {
        for (int count = 0; count < 20; count++) {
            Booking booking = findBooking(_ -> true);
            sales.execute(new Command.EraseDetails(booking.reference(), Command.ANY_VERSION))
                    .getValue();
        }
        assertThat(verify()).isNotEmpty().allMatch(message -> message.contains("other details"));
    }

    @Test
    void detectsASeatThatIsSoldTwice() {
        Query.GetManifest query = new Query.GetManifest(
                sales.getWorkload().getDepartures().getLast().id(), null, 1000, false);
        List<Booking> purchased = sales.execute(query).getValue().bookings().stream()
                .filter(booking -> booking.status() == BookingStatus.PURCHASED)
                .toList();
        Booking other = purchased.get(1);
        Booking overlapping = new Booking(
                other.reference(),
                other.status(),
                1,
                0,
                purchased.getFirst().lines(),
                new byte[0],
                other.sale(),
                List.of());

        new ManifestAudit(sales.getWorkload())
                .checkManifest(
                        sales.getWorkload().getDepartures().size() - 1, List.of(purchased.getFirst(), overlapping));

        assertThat(getViolations()).anyMatch(message -> message.contains("sold twice"));
    }

    @Test
    void detectsAStaleReadOfACancelledBooking() {
        BookingSample sample =
                BookingSample.drawRandom(sales.getWorkload(), random).orElseThrow();
        Result<Booking> staleResult = sales.execute(sample.createQuery());
        while (!sample.isCancelled()) {
            sales.runCommands(100);
        }
        sample.checkResult(sales.execute(sample.createQuery()), true);
        assertThat(getViolations()).isEmpty();

        sample.checkResult(staleResult, true);
        assertThat(getViolations()).singleElement().asString().contains("is cancelled");
    }

    private void acknowledgeWithoutExecuting(PlannedCommand planned) {
        Receipt receipt = new Receipt(
                ((Command.BookingUpdate) planned.command()).reference(), BookingStatus.PURCHASED, 2, 0, List.of());
        sales.getSeller().applyResult(planned, new Result.Accepted<>(receipt), sales.getNowNanos());
    }

    private Booking findBooking(Predicate<Booking> predicate) {
        return Stream.generate(() ->
                        BookingSample.drawRandom(sales.getWorkload(), random).orElseThrow())
                .map(sample -> sales.execute(sample.createQuery()).getValue())
                .filter(predicate)
                .findFirst()
                .orElseThrow();
    }

    private List<String> verify() {
        new StateVerifier(sales.getWorkload(), sales::openLateSession).verifyState();
        return getViolations();
    }

    private List<String> getViolations() {
        return sales.getWorkload().getViolations().getMessages();
    }
}
