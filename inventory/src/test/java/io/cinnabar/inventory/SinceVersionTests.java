package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.SeatCriteria;
import io.cinnabar.protocol.inventory.Stop;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class SinceVersionTests {
    private static final DepartureId DEPARTURE = new DepartureId("T", LocalDate.of(2100, 1, 1));

    @Test
    void wrappedCommandNeedsTheLatestVersionOfItsOpcodes() {
        Command.SetDelay delay = new Command.SetDelay(DEPARTURE, 1);
        Command.Conditional conditional = new Command.Conditional(Precondition.NONE, delay);

        assertThat(getSinceVersion(delay)).isEqualTo(FormatVersion.V6);
        assertThat(getSinceVersion(conditional)).isEqualTo(FormatVersion.V7);
        assertThat(getSinceVersion(KeyedCommand.Request.forDeparture(1, true).createExecution(conditional)))
                .isEqualTo(FormatVersion.V7);
    }

    @Test
    void layoutAndOptionsNeedTheVersionThatAddedThem() {
        Coach plain = Coach.createNumbered("1", "first", 2);
        Coach compartment =
                new Coach("1", "first", Coach.Kind.SEATS, plain.seatLabels(), null, List.of(plain.seatLabels()));
        List<Stop> stops = InventoryTestBase.createStops(2);
        LineRequest line = new LineRequest.BestAvailable(DEPARTURE, 0, 1, 0, 1, 0, new SaleOptions("saver", false));

        assertThat(getSinceVersion(
                        new Command.LoadDeparture(new DepartureDefinition(DEPARTURE, stops, List.of(plain)))))
                .isEqualTo(FormatVersion.V1);
        assertThat(getSinceVersion(
                        new Command.LoadDeparture(new DepartureDefinition(DEPARTURE, stops, List.of(compartment)))))
                .isEqualTo(FormatVersion.V7);
        assertThat(getSinceVersion(new Command.Hold(new BookingId(1, 1), List.of(line))))
                .isEqualTo(FormatVersion.V7);
    }

    @Test
    void excludedCoachesNeedVersion8() {
        LineRequest plain = new LineRequest.BestAvailable(DEPARTURE, 0, 1, 0, 1, 0, new SaleOptions("saver", false));
        LineRequest excluding = new LineRequest.BestAvailable(
                DEPARTURE, 0, 1, 0, 1, 0, new SaleOptions(null, false, SeatCriteria.NONE, 1));

        assertThat(getSinceVersion(new Command.Hold(new BookingId(1, 1), List.of(plain, excluding))))
                .isEqualTo(FormatVersion.V8);
    }

    private static int getSinceVersion(Operation<?> operation) {
        ByteWriter envelope = new ByteWriter();
        operation.encode(envelope, 1, 2, 3);
        return InventoryStateMachine.create().getSinceVersion(envelope.finish(), 0, operation.isCommand());
    }
}
