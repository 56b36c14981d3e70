package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Precondition;
import java.time.LocalDate;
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

    private static int getSinceVersion(Operation<?> operation) {
        ByteWriter envelope = new ByteWriter();
        operation.encode(envelope, 1, 2, 3);
        return InventoryStateMachine.create().getSinceVersion(envelope.finish(), 0, operation.isCommand());
    }
}
