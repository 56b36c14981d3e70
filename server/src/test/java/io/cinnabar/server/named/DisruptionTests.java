package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.named.Disruptions;
import io.cinnabar.client.named.NamedBooking;
import io.cinnabar.client.named.NamedLine;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.ReaccommodationReport;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.Stop;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DisruptionTests extends NamedInventoryTestBase {
    private static final DepartureId SOURCE = new DepartureId("1", DATE);
    private static final DepartureId TARGET = new DepartureId("2", DATE);
    private static final DepartureId LATER_TARGET = new DepartureId("3", DATE);

    private final Disruptions disruptions = first.getDisruptions();

    /** Runs before each operation, and may fail it. */
    private Consumer<Operation<?>> interceptor = _ -> {};

    @Override
    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
        interceptor.accept(operation);
        return super.submit(operation, requestId);
    }

    @BeforeEach
    void loadDepartures() {
        Stream.of("1", "2", "3").forEach(this::load);
    }

    @Test
    void cancellationKeepsBookingsAndSurvivesOtherCommandsUntilReinstated() {
        NamedReceipt sale = buy(createLine("1"));
        NamedReceipt hold = first.hold(List.of(createLine("1")), 60_000, UUID.randomUUID())
                .join()
                .requireValue();
        setCancelled(null, true);
        load("1", "Berne", COACHES);
        DepartureSummary summary = submit(new Query.GetSummaries(List.of(SOURCE)), null)
                .join()
                .getValue()
                .getFirst();
        operate(new Command.ImportDeparture(
                submit(new Query.GetDeparture(SOURCE), null).join().getValue().definition(), "feed", summary.state()));
        Command.Purchase purchase = new Command.Purchase(parseReference(hold), DETAILS);

        assertThat(readBooking(sale).disruptedLineNumbers()).containsExactly(0);
        assertThat(first.update(purchase, null).join().rejection().cause()).isEqualTo(Cause.DEPARTURE_CANCELLED);
        assertThat(first.operate(new Command.SetSalesOpen(SOURCE, true), null)
                        .join()
                        .rejection()
                        .cause())
                .isEqualTo(Cause.DEPARTURE_CANCELLED);

        setCancelled(null, false);
        assertThat(readBooking(sale).disruptedLineNumbers()).isNull();
        assertThat(first.update(purchase, null).join().rejection()).isNull();
    }

    @Test
    void cancelledStopAffectsOnlyThoseWhoBoardOrAlightThere() {
        NamedReceipt passing = buy(createLine("1"));
        NamedReceipt alighting = buy(createRangeLine("1", "ZH", "OL"));
        setCancelled(List.of("Olten"), true);

        assertThat(buy(first, UUID.randomUUID(), createRangeLine("1", "OL", "BN"))
                        .rejection()
                        .cause())
                .isEqualTo(Cause.STOP_CANCELLED);
        assertThat(move(false, TARGET).moved())
                .extracting(ReaccommodationReport.Moved::id)
                .containsExactly(alighting.id());
        assertThat(readBooking(passing).version()).isEqualTo(1);
    }

    @Test
    void moveKeepsStationsClassesPartiesAndDetailsAsItsDryRunPredicts() {
        load("2", List.of(new Stop("OL", "Olten"), new Stop("BN", "Bern")), COACHES);
        load(
                "3",
                List.of(new Stop("WI", "Winterthur"), new Stop("ZH", "Zürich"), new Stop("BN", "Bern")),
                List.of(createCoach("X", "second", 5), createCoach("Y", "first", 1)));
        NamedReceipt single = buy(createLine("1", "second", 1));
        NamedReceipt family = buy(createLine("1", "second", 4));
        NamedReceipt couple = buy(createLine("1", "first", 2));
        NamedReceipt local = buy(createRangeLine("1", "OL", "BN"));
        operate(new Command.SetSalesOpen(LATER_TARGET, false));
        setCancelled(null, true);

        ReaccommodationReport forecast = move(true, TARGET, LATER_TARGET);
        assertThat(countBookings("1")).isEqualTo(4);
        ReaccommodationReport report = move(false, TARGET, LATER_TARGET);

        assertThat(report.unplaced())
                .isEqualTo(forecast.unplaced())
                .singleElement()
                .satisfies(unplaced -> {
                    assertThat(unplaced.id()).isEqualTo(couple.id());
                    assertThat(unplaced.causes()).containsExactly(Cause.STOP_NOT_FOUND, Cause.SOLD_OUT);
                });
        assertThat(listNewLines(report)).isEqualTo(listNewLines(forecast));
        assertThat(formatLine(family)).isEqualTo("3 ZH-BN X/1 X/2 X/3 X/4");
        assertThat(formatLine(single)).isEqualTo("3 ZH-BN X/5");
        assertThat(formatLine(local)).isEqualTo("2 OL-BN B/1");
        assertThat(formatLine(couple)).isEqualTo("1 ZH-BN A/1 A/2");
        assertThat(readBooking(family).details()).isEqualTo(DETAILS);
    }

    @Test
    void interruptedMoveResumesAndMovesEachBookingOnce() {
        List<NamedReceipt> sales =
                Stream.generate(() -> buy(createLine("1"))).limit(10).toList();
        setCancelled(null, true);
        interceptor = operation -> {
            if (operation instanceof Command.Reaccommodate && countBookings("2") == 4) {
                throw new RejectedExecutionException("connection lost");
            }
        };
        assertThatThrownBy(() -> move(false, TARGET))
                .cause()
                .isInstanceOfSatisfying(
                        CinnabarException.class,
                        failure -> assertThat(failure.isOutcomeUnknown()).isTrue());

        interceptor = _ -> {};
        assertThat(move(false, TARGET).moved()).hasSize(6);
        assertThat(move(false, TARGET).moved()).isEmpty();
        assertThat(sales)
                .allSatisfy(sale -> assertThat(readBooking(sale).version()).isEqualTo(2));
    }

    @Test
    void moveDoesNotOverwriteAConcurrentExchange() {
        NamedReceipt sale = buy(createLine("1"));
        setCancelled(null, true);
        runBefore(
                Command.Reaccommodate.class,
                () -> exchange(second, UUID.randomUUID(), sale, createLine("3")).requireValue());

        assertThat(move(false, TARGET)).isEqualTo(new ReaccommodationReport(true, List.of(), List.of()));
        assertThat(formatLine(sale)).isEqualTo("3 ZH-BN B/1");
    }

    @Test
    void swapReseatsPartiesAndAConcurrentSaleButNotTheOthers() {
        NamedReceipt kept = buy(createLine("1", "second", 2));
        NamedReceipt family = buy(createLine("1", "second", 3));
        NamedReceipt[] late = new NamedReceipt[1];
        runBefore(Command.Conditional.class, () -> late[0] = buy(createLine("1")));

        ReaccommodationReport report = swap(createCoach("B", "second", 3), createCoach("C", "second", 3));

        assertThat(report.applied()).isTrue();
        assertThat(report.moved()).hasSize(2);
        assertThat(formatLine(kept)).isEqualTo("1 ZH-BN B/1 B/2");
        assertThat(formatLine(family)).isEqualTo("1 ZH-BN C/1 C/2 C/3");
        assertThat(formatLine(late[0])).isEqualTo("1 ZH-BN B/3");
    }

    @Test
    void swapGivesNobodyABlockedSeat() {
        NamedReceipt couple = buy(createLine("1", "second", 2));
        operate(new Command.SetSeatsBlocked(SOURCE, List.of(new Seat(1, 0)), true));

        assertThat(swap(createCoach("B", "second", 1), createCoach("C", "second", 1))
                        .applied())
                .isFalse();
        assertThat(swap(createCoach("B", "second", 1), createCoach("C", "second", 2))
                        .applied())
                .isTrue();
        assertThat(formatLine(couple)).isEqualTo("1 ZH-BN C/1 C/2");
    }

    @Test
    void swapChangesNothingUntilTheUnplacedBookingsHaveMoved() {
        NamedReceipt family = buy(createLine("1", "second", 3));
        NamedReceipt couple = buy(createLine("1", "first", 2));
        operate(new Command.SetSalesOpen(SOURCE, false));
        Coach coach = createCoach("C", "second", 3);

        ReaccommodationReport report = swap(coach);
        assertThat(report.applied()).isFalse();
        assertThat(report.unplaced())
                .extracting(ReaccommodationReport.Unplaced::id)
                .containsExactly(couple.id());
        assertThat(formatLine(family)).isEqualTo("1 ZH-BN B/1 B/2 B/3");

        disruptions
                .movePassengers(SOURCE, List.of(TARGET), Set.of(BookingId.parse(couple.id())), false)
                .join();
        assertThat(swap(coach).applied()).isTrue();
        assertThat(formatLine(family)).isEqualTo("1 ZH-BN C/1 C/2 C/3");
        assertThat(formatLine(couple)).isEqualTo("2 ZH-BN A/1 A/2");
    }

    @Test
    void swapOfAFullCoachForOneOfEqualSizePlacesEveryBooking() {
        List<Stop> stops = IntStream.range(0, 8)
                .mapToObj(index -> new Stop("S" + index, "Stop " + index))
                .toList();
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            DepartureId departure = new DepartureId("full" + seed, DATE);
            load(departure.getTrain(), stops, List.of(createCoach("A", "second", 5), createCoach("B", "second", 9)));
            for (int count = 0; count < 80; count++) {
                int fromStop = random.nextInt(7);
                int toStop = random.nextInt(fromStop + 1, Math.min(fromStop + 4, 8));
                buy(
                        first,
                        UUID.randomUUID(),
                        new NamedLineRequest(
                                departure.getTrain(),
                                DATE,
                                "S" + fromStop,
                                "S" + toStop,
                                null,
                                null,
                                random.nextInt(1, 4)));
            }

            ReaccommodationReport report = disruptions
                    .swapCoaches(
                            departure, List.of(createCoach("A", "second", 5), createCoach("C", "second", 9)), false)
                    .join()
                    .requireValue();

            assertThat(report.unplaced()).as("seed=%d", seed).isEmpty();
            assertThat(report.moved()).as("seed=%d", seed).isNotEmpty();
        }
    }

    private void runBefore(Class<?> operationClass, Runnable action) {
        interceptor = operation -> {
            if (operationClass.isInstance(operation)) {
                interceptor = _ -> {};
                action.run();
            }
        };
    }

    private void setCancelled(List<String> stops, boolean cancelled) {
        assertThat(disruptions
                        .setCancelled(SOURCE, stops, cancelled, Precondition.NONE, null)
                        .join()
                        .requireValue())
                .isEqualTo(Change.UPDATED);
    }

    private ReaccommodationReport move(boolean isDryRun, DepartureId... targets) {
        return disruptions
                .movePassengers(SOURCE, List.of(targets), null, isDryRun)
                .join()
                .requireValue();
    }

    private ReaccommodationReport swap(Coach... coaches) {
        return disruptions.swapCoaches(SOURCE, List.of(coaches), false).join().requireValue();
    }

    private static List<List<NamedLine>> listNewLines(ReaccommodationReport report) {
        return report.moved().stream()
                .map(ReaccommodationReport.Moved::linesAfter)
                .toList();
    }

    private NamedBooking readBooking(NamedReceipt receipt) {
        return second.getBooking(parseReference(receipt)).join().requireValue();
    }

    private String formatLine(NamedReceipt receipt) {
        NamedLine line = readBooking(receipt).lines().getFirst();
        return "%s %s-%s %s"
                .formatted(
                        line.train(),
                        line.from().code(),
                        line.to().code(),
                        line.seats().stream()
                                .map(seat -> seat.coach() + "/" + seat.seat())
                                .collect(Collectors.joining(" ")));
    }
}
