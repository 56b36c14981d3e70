package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.named.DepartureLister;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedRange;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Stop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The state, or the caller's arguments, change between the operations of one request by names. */
class ConcurrentChangeTests extends NamedInventoryTestBase {
    private final AtomicInteger editionNumber = new AtomicInteger();

    @BeforeEach
    void loadDepartures() {
        List.of("1", "2").forEach(this::load);
    }

    @Test
    void argumentsAreCopiedBeforeTheCallReturns() {
        NamedReceipt sold = buy(createLine("2"));
        NamedReceipt held = first.hold(List.of(createLine("1")), 60_000, UUID.randomUUID())
                .join()
                .requireValue();
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        NamedInventory deferred = new NamedInventory(
                new OperationSubmitter() {
                    @Override
                    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
                        return resumption.thenCompose(_ -> ConcurrentChangeTests.this.submit(operation, requestId));
                    }
                },
                NamedInventory.DEFAULT_CACHE_CAPACITY);
        List<NamedLineRequest> lines = new ArrayList<>(List.of(createLine("1")));
        List<NamedSeat> seats = new ArrayList<>(List.of(new NamedSeat("A", "8")));
        List<NamedRange> ranges = new ArrayList<>(List.of(new NamedRange("1", DATE, null, "OL")));
        byte[] details = DETAILS.clone();

        var sales = List.of(
                deferred.buy(lines, details, UUID.randomUUID()),
                deferred.exchange(parseReference(sold), 1, Command.ALL_LINES, lines, details, null),
                deferred.update(new Command.Purchase(parseReference(held), details), null));
        var hold = deferred.hold(lines, 60_000, UUID.randomUUID());
        var block = deferred.setSeatsBlocked(new DepartureId("1", DATE), seats, true, null);
        var search = deferred.getAvailability(ranges);
        lines.set(0, createLine("absent"));
        seats.set(0, new NamedSeat("A", "99"));
        ranges.set(0, new NamedRange("1", DATE, null, "BN"));
        Arrays.fill(details, (byte) 0);
        resumption.complete(null);

        for (var sale : sales) {
            assertThat(first.getBooking(parseReference(sale.join().requireValue()))
                            .join()
                            .requireValue()
                            .details())
                    .isEqualTo(DETAILS);
        }
        assertThat(hold.join().requireValue().addedLines().getFirst().train()).isEqualTo("1");
        assertThat(block.join().rejection()).isNull();
        assertThat(search.join().requireValue().getFirst().requireValue().to().code())
                .isEqualTo("OL");
    }

    @ParameterizedTest
    @CsvSource({"relief, Bern", "2, Brig"})
    void aSearchFindsWhatWasLoadedBeforeItsQuery(String train, String lastStopName) {
        NamedInventory inventory = createInventory(operation -> {
            if (operation instanceof Query.GetAvailability) {
                load(train, lastStopName, COACHES);
            }
        });
        assertThat(inventory
                        .getAvailability(List.of(
                                new NamedRange("1", DATE, null, null),
                                new NamedRange(train, DATE, null, lastStopName),
                                new NamedRange("absent", DATE, null, null)))
                        .join()
                        .requireValue())
                .map(result ->
                        result.rejection() == null ? null : result.rejection().cause())
                .containsExactly(null, null, Cause.DEPARTURE_NOT_FOUND);
    }

    @Test
    void aSearchNamesTheRejectionsOfADepartureWithoutASellableRange() {
        load("1", List.of(new Stop("A", "", null, null, false, true), new Stop("B", "")), COACHES);
        assertThat(first.getAvailability(
                                List.of(new NamedRange("1", DATE, null, null), new NamedRange("1", DATE, "X", null)))
                        .join()
                        .requireValue())
                .map(result -> result.rejection().cause())
                .containsExactly(Cause.PICKUP_NOT_ALLOWED, Cause.STOP_NOT_FOUND);
    }

    @Test
    void eachDepartureMayBeReplacedDuringOneRequest() {
        List<String> trains =
                IntStream.range(0, 8).mapToObj(index -> "T" + index).toList();
        trains.forEach(this::load);
        List<String> remainingTrains = new ArrayList<>(trains);
        NamedInventory inventory = createInventory(operation -> {
            if (!(operation instanceof Query.GetDeparture) && !remainingTrains.isEmpty()) {
                replaceDefinition(remainingTrains.removeFirst());
            }
        });
        assertThat(inventory
                        .getAvailability(trains.stream()
                                .map(train -> new NamedRange(train, DATE, null, null))
                                .toList())
                        .join()
                        .requireValue())
                .hasSize(8);
        remainingTrains.addAll(trains);
        assertThat(inventory
                        .buy(
                                trains.stream()
                                        .map(train -> createRangeLine(train, null, null))
                                        .toList(),
                                DETAILS,
                                UUID.randomUUID())
                        .join()
                        .requireValue()
                        .addedLines())
                .hasSize(8);
    }

    @Test
    void endlessReplacementIsAFailureAndNotAStoredRejection() {
        NamedInventory inventory = createInventory(operation -> {
            if (!(operation instanceof Query.GetDeparture)) {
                replaceDefinition("1");
            }
        });
        UUID key = UUID.randomUUID();
        NamedLineRequest line = createRangeLine("1", null, null);
        assertThatThrownBy(() -> buy(inventory, key, line)).hasMessageContaining("DEFINITION_CHANGED");
        assertThatThrownBy(() -> inventory
                        .getSeatMap(new NamedRange("1", DATE, null, null))
                        .join())
                .hasCauseInstanceOf(RejectedExecutionException.class);
        assertThat(buy(first, key, line).rejection()).isNull();
    }

    @Test
    void aTransientRejectionThatAnEarlierReleaseStoredStaysTheResult() {
        UUID key = UUID.randomUUID();
        NamedInventory inventory = createInventory(operation -> {
            if (operation instanceof KeyedCommand<?> attempt) {
                Rejection rejection = new Rejection(Cause.DEFINITION_CHANGED, 0, null, 0);
                ByteWriter writer = new ByteWriter();
                attempt.encode(writer, 0, 0, 0);
                byte[] envelope = writer.finish();
                int fingerprint = Bytes.getInt(
                        envelope, Envelope.getCommandBodyOffset(envelope, 0) + KeyedCommand.FINGERPRINT_OFFSET);
                submit(
                                KeyedCommand.Request.forBooking(
                                                new BookingId(0, 0), Integer.toUnsignedLong(fingerprint), true)
                                        .createRejection(rejection, "replaced"),
                                key)
                        .join();
            }
        });
        assertThat(buy(inventory, key, createLine("1")).rejection().cause()).isEqualTo(Cause.DEFINITION_CHANGED);
        assertThat(countBookings("1")).isZero();
    }

    @Test
    void aRejectedExchangeDoesNotApplyItsUncompletedLinesOnceTheVersionMatches() {
        BookingReference reference = parseReference(buy(createLine("1", "first", 2)));
        AtomicInteger commandCount = new AtomicInteger();
        NamedInventory inventory = createInventory(operation -> {
            if (operation.isCommand() && commandCount.getAndIncrement() == 0) {
                first.update(new Command.EraseDetails(reference, 1), null)
                        .join()
                        .requireValue();
            }
        });
        assertThat(inventory
                        .exchange(reference, 2, Command.ALL_LINES, List.of(createLine("1")), DETAILS, UUID.randomUUID())
                        .join()
                        .rejection()
                        .cause())
                .isEqualTo(Cause.VERSION_MISMATCH);
        assertThat(first.getBooking(reference).join().requireValue().version()).isEqualTo(2);
    }

    @Test
    void aShortPageOfDeparturesIsReadAtOneLogPosition() {
        assertPageHasOneLogPosition(Envelope.MAX_KEY_COUNT);
    }

    @Test
    void aLongPageOfDeparturesIsReadAtOneLogPosition() {
        assertPageHasOneLogPosition(Envelope.MAX_KEY_COUNT + 1);
    }

    @Test
    void aShortListOfDeparturesIsReadAtOneLogPosition() {
        assertListHasOneLogPosition(Envelope.MAX_KEY_COUNT);
    }

    @Test
    void aLongListOfDeparturesIsReadAtOneLogPosition() {
        assertListHasOneLogPosition(Envelope.MAX_KEY_COUNT + 1);
    }

    @Test
    void aListAtTheLimitIsReadAtOneLogPosition() {
        assertListHasOneLogPosition(DepartureLister.MAX_CONSISTENT_ROW_COUNT);
    }

    @Test
    void aListBeyondTheLimitIsReadAtOneLogPosition() {
        assertListHasOneLogPosition(DepartureLister.MAX_CONSISTENT_ROW_COUNT + 1);
    }

    private void assertPageHasOneLogPosition(int departureCount) {
        AtomicInteger readCount = new AtomicInteger();
        DepartureLister.Page page = createDelayingLister(departureCount + 1, readCount)
                .listPage(DepartureFilter.ALL, DeparturePage.FIRST_CURSOR, departureCount)
                .join();
        assertThat(page.nextCursor()).isNotNull();
        assertThat(page.departures()).hasSize(departureCount).allMatch(row -> row.delayMinutes() == readCount.get());
    }

    private void assertListHasOneLogPosition(int departureCount) {
        AtomicInteger readCount = new AtomicInteger();
        DepartureLister lister = createDelayingLister(departureCount, readCount);
        List<DepartureSummary> rows = lister.listAll(DepartureFilter.ALL).join();
        assertThat(readCount).hasValueGreaterThan(1);
        assertThat(rows).hasSize(departureCount).allMatch(row -> row.state().delayMinutes() == 1);
    }

    /** Loads departures whose delay is {@code readCount} whenever a read of the lister executes. */
    private DepartureLister createDelayingLister(int departureCount, AtomicInteger readCount) {
        List<DepartureId> departures = IntStream.rangeClosed(1, departureCount)
                .mapToObj(number -> new DepartureId(Integer.toString(number), DATE))
                .toList();
        departures.forEach(departure -> load(departure.getTrain()));
        return new DepartureLister(createSubmitter(_ -> {
            int delayMinutes = readCount.incrementAndGet();
            departures.forEach(departure -> operate(new Command.SetDelay(departure, delayMinutes)));
        }));
    }

    private void replaceDefinition(String train) {
        load(train, "Bern " + editionNumber.incrementAndGet(), COACHES);
    }

    private NamedInventory createInventory(Consumer<Operation<?>> beforeOperation) {
        return new NamedInventory(createSubmitter(beforeOperation), NamedInventory.DEFAULT_CACHE_CAPACITY);
    }

    private OperationSubmitter createSubmitter(Consumer<Operation<?>> beforeOperation) {
        return new OperationSubmitter() {
            @Override
            public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
                beforeOperation.accept(operation);
                return ConcurrentChangeTests.this.submit(operation, requestId);
            }

            @Override
            public <R> CompletableFuture<List<R>> submitTogether(List<? extends Operation<R>> reads) {
                beforeOperation.accept(reads.getFirst());
                return CompletableFuture.completedFuture(reads.stream()
                        .map(read ->
                                ConcurrentChangeTests.this.submit(read, null).join())
                        .toList());
            }
        };
    }
}
