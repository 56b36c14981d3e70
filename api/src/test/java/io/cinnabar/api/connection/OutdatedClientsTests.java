package io.cinnabar.api.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.InvalidRequest;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutdatedClientsTests {
    @Test
    void onlyTheHelloOfRelease020IsOutdated() {
        assertThat(List.of(0, ClientHello.ACCEPTS_LOAD, ClientHello.ACCEPTS_LOAD | ClientHello.ACCEPTS_READERS))
                .map(OutdatedClients::isOutdated)
                .containsExactly(false, true, false);
    }

    @Test
    void exchangesAndLoadsAreRefusedFromVersion8() {
        DepartureId departure = new DepartureId("1", LocalDate.of(2090, 1, 1));
        BookingId id = new BookingId(1, 2);
        List<LineRequest> lines = List.of(new LineRequest.BestAvailable(departure, 0, 1, 0, 1));
        Command.Buy buy = new Command.Buy(id, lines, new byte[0]);
        Command.Exchange exchange =
                new Command.Exchange(new BookingReference(id, departure), 1, Command.ALL_LINES, lines, null);
        Command.LoadDeparture load = new Command.LoadDeparture(new DepartureDefinition(
                departure,
                List.of(new Stop("A", "A"), new Stop("B", "B")),
                List.of(Coach.createNumbered("1", "first", 2))));
        KeyedCommand.Request<?> request = KeyedCommand.Request.forBooking(id, 1, true);
        ByteWriter envelopes = new ByteWriter();
        List.of(
                        buy,
                        exchange,
                        load,
                        request.createExecution(buy),
                        request.createExecution(exchange),
                        request.createProbe(exchange))
                .forEach(operation -> operation.encode(envelopes, 1, 2, 3));
        byte[] frame = envelopes.finish();

        assertThat(OutdatedClients.findRefusedCommands(frame, FormatVersion.V8))
                .map(InvalidRequest::index)
                .containsExactly(1, 2, 4);
        assertThat(OutdatedClients.findRefusedCommands(frame, FormatVersion.V7)).isEmpty();
    }
}
