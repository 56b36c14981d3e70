package io.cinnabar.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.examples.ledger.LedgerDemo;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExamplesTests {
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final PrintStream out = new PrintStream(output, true, UTF_8);

    @Test
    void bookingFlowSellsAndCancels(@TempDir Path directory) throws IOException {
        ClusterFormatter.format(directory, EmbeddedCluster.findFreeAddresses(3), false);
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create).startAll()) {
            BookingFlow.run(cluster.getClientPropertiesFile(), out);
        }
        assertThat(output.toString(UTF_8)).contains("Sold to Ada Lovelace, Charles Babbage", "NOT_FOUND");
    }

    @Test
    void ledgerConservesMoneyThroughAFailure(@TempDir Path directory) throws IOException {
        LedgerDemo.run(directory, out);
        assertThat(output.toString(UTF_8))
                .containsPattern("^[1-9]\\d{3} of 10000 transfers")
                .contains("The accounts hold 5000 in total");
    }
}
