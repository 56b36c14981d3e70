package io.cinnabar.server.named;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** One inventory under a controlled log time, with two front ends that each have their own cache of definitions. */
abstract class NamedInventoryTestBase implements OperationSubmitter {
    static final LocalDate DATE = LocalDate.of(2090, 3, 1);
    static final byte[] DETAILS = "Ada Lovelace".getBytes(UTF_8);
    static final List<Coach> COACHES = List.of(createCoach("A", "first", 8), createCoach("B", "second", 12));

    private static final Duration RETENTION = Duration.ofMinutes(10);

    final NamedInventory first = new NamedInventory(this, NamedInventory.DEFAULT_CACHE_CAPACITY);
    final NamedInventory second = new NamedInventory(this, NamedInventory.DEFAULT_CACHE_CAPACITY);
    final SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create());
    long logTime = 1_800_000_000_000L;
    int definitionReadCount;
    boolean isMemoryFull;

    private final StateMachine validator = InventoryStateMachine.create();

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Override
    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
        UUID id = requestId == null ? UUID.randomUUID() : requestId;
        ByteWriter writer = new ByteWriter();
        operation.encode(
                writer, id.getMostSignificantBits(), id.getLeastSignificantBits(), logTime + RETENTION.toMillis());
        byte[] envelope = writer.finish();
        Envelope.validate(envelope, 0, envelope.length, operation.isCommand());
        validator.validate(envelope, 0, operation.isCommand());
        ByteWriter result = new ByteWriter();
        if (operation.isCommand()) {
            if (isMemoryFull) {
                Envelope.setDeadline(envelope, 0, Envelope.LOOKUP_ONLY);
            }
            engine.executeCommand(envelope, 0, logTime, result);
        } else {
            engine.executeRead(envelope, 0, logTime, result);
        }
        definitionReadCount += operation instanceof Query.GetDeparture ? 1 : 0;
        ByteReader reader = new ByteReader(result.finish());
        ResultCode code = ResultCode.read(reader);
        return code == ResultCode.EXECUTED
                ? completedFuture(operation.decodeResult(reader))
                : failedFuture(new IllegalStateException(code.name()));
    }

    void advanceTime(Duration duration) {
        logTime += duration.toMillis();
        engine.sweepAll(logTime);
    }

    void load(String train) {
        load(train, "Bern", COACHES);
    }

    void load(String train, String lastStopName, List<Coach> coaches) {
        List<Stop> stops = List.of(new Stop("ZH", "Zürich"), new Stop("OL", "Olten"), new Stop("BN", lastStopName));
        load(train, stops, coaches);
    }

    void load(String train, List<Stop> stops, List<Coach> coaches) {
        operate(new Command.LoadDeparture(
                new DepartureDefinition(new DepartureId(train, DATE), stops, coaches, null, null)));
    }

    void operate(Command.DepartureCommand command) {
        first.operate(command, null).join().requireValue();
    }

    NamedReceipt buy(NamedLineRequest... lines) {
        return buy(first, UUID.randomUUID(), lines).requireValue();
    }

    /** Derives the booking id from {@code key}, as the HTTP API and the command line do. */
    static NamedResult<NamedReceipt> buy(NamedInventory inventory, UUID key, NamedLineRequest... lines) {
        return inventory
                .buy(BookingId.parse(key.toString()), List.of(lines), DETAILS, key)
                .join();
    }

    static NamedResult<NamedReceipt> exchange(
            NamedInventory inventory, UUID key, NamedReceipt booking, NamedLineRequest... lines) {
        return inventory
                .exchange(parseReference(booking), booking.version(), Command.ALL_LINES, List.of(lines), null, key)
                .join();
    }

    void cancel(NamedReceipt booking) {
        first.update(new Command.Cancel(parseReference(booking)), null).join().requireValue();
    }

    int countBookings(String train) {
        return first.getManifest(new Query.GetManifest(new DepartureId(train, DATE), null, 100, false))
                .join()
                .requireValue()
                .bookings()
                .size();
    }

    static BookingReference parseReference(NamedReceipt receipt) {
        return BookingReference.parse(receipt.reference());
    }

    static NamedLineRequest createLine(String train) {
        return createLine(train, null, null);
    }

    static NamedLineRequest createLine(String train, String travelClass, Integer seatCount) {
        return new NamedLineRequest(train, DATE, "Zürich", "Bern", null, travelClass, seatCount);
    }

    static NamedLineRequest createRangeLine(String train, String from, String to) {
        return new NamedLineRequest(train, DATE, from, to, null, null, null);
    }

    static Coach createCoach(String label, String travelClass, int seatCount) {
        return new Coach(
                label,
                travelClass,
                Coach.Kind.values()[0],
                IntStream.rangeClosed(1, seatCount).mapToObj(Integer::toString).toList());
    }
}
