package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Stop;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which bytes count against a retailer's share of the memory. All others can grow until every caller is refused. */
class RetailerShareTests {
    private static final DepartureId DEPARTURE = new DepartureId("1", LocalDate.of(2090, 3, 1));
    private static final long START_TIME = 1_800_000_000_000L;
    private static final long DEADLINE = START_TIME + 60_000;
    private static final long ID_HIGH = TimedIds.createHigh(DEADLINE / 1000);
    private static final int SEAT_COUNT = 100;

    private final SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create());

    @BeforeEach
    void buyAllSeats() {
        DepartureDefinition definition = new DepartureDefinition(
                DEPARTURE,
                List.of(new Stop("A", "A"), new Stop("B", "B")),
                List.of(Coach.createNumbered("1", "second", SEAT_COUNT)));
        executeCommand(new Command.LoadDeparture(definition), 0);
        engine.setCallerName(CallerNames.formatRetailer("agency", 0).getBytes(StandardCharsets.US_ASCII));
        List<LineRequest> lines = List.of(new LineRequest.BestAvailable(DEPARTURE, 0, 1, 0, 1));
        for (int idLow = 1; idLow <= SEAT_COUNT; idLow++) {
            executeCommand(new Command.Buy(new BookingId(ID_HIGH, idLow), lines, new byte[0]), idLow);
        }
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void resultsOfPurchasesCount() {
        assertThat(measureRetailerBytes(START_TIME)).isPositive();
    }

    @Test
    @ExpectedToFail(value = "the ledger has only results and opaque ids", withExceptions = AssertionError.class)
    void purchasesCountAfterTheirResultsHaveExpired() {
        assertThat(measureRetailerBytes(START_TIME + Duration.ofDays(1).toMillis()))
                .isPositive();
    }

    private long measureRetailerBytes(long logTime) {
        engine.sweepAll(logTime);
        return engine.getState().getRetailerUsage().getBytesByNameHash().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private void executeCommand(Command<?> command, long idLow) {
        ByteWriter envelope = new ByteWriter();
        command.encode(envelope, ID_HIGH, idLow, DEADLINE);
        ByteWriter result = new ByteWriter();
        engine.executeCommand(envelope.finish(), 0, START_TIME, result);
        ByteReader reader = new ByteReader(result.finish());
        assertThat(ResultCode.read(reader)).isEqualTo(ResultCode.EXECUTED);
        assertThat(command.decodeResult(reader).isAccepted()).isTrue();
    }
}
