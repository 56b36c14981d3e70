package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code cinnabar events} and {@code cinnabar export}. */
@Timeout(120)
class FeedCommandTests {
    @TempDir
    Path directory;

    @Test
    void eventsContinueAnExport() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory.resolve("cluster"), "--tls")) {
            loadDeparture(cluster);
            String reference = cluster.run("buy 10@2096-02-01 --count 2 --json").getText("/reference");
            Path rows = directory.resolve("bookings.jsonl");
            String cursor =
                    cluster.run("export --json " + rows).assertExitCode(0).getText("/cursor");
            cluster.run("export --csv " + directory.resolve("bookings.csv")).assertExitCode(0);
            cluster.run("cancel " + reference).assertExitCode(0);

            Invocation events = cluster.run("events --after " + cursor).assertExitCode(0);

            assertThat(Files.readAllLines(rows)).singleElement().asString().contains(reference, "\"seller\":\"admin\"");
            assertThat(Files.readAllLines(directory.resolve("bookings.csv")))
                    .hasSize(3)
                    .last()
                    .asString()
                    .endsWith("\"admin\",\"\"");
            assertThat(events.out()).hasLineCount(1);
            assertThat(events.getText("/type")).isEqualTo("BOOKING_CANCELLED");
            assertThat(cluster.run("events").out()).hasLineCount(3);
            assertThat(cluster.run("events --follow --until " + events.getText("/time"))
                            .out())
                    .hasLineCount(2);
            assertThat(cluster.run("events --since " + events.getText("/time")).out())
                    .isEqualTo(events.out());
            cluster.run("events --until 2099-01-01T00:00:00Z").assertExitCode(1);
            cluster.run("events --after 7").assertExitCode(2);
            cluster.run("events --after 0000ffffffff-00000000-000000000001").assertExitCode(3);
            cluster.run("export " + rows).assertExitCode(1);
        }
    }

    private static void loadDeparture(InProcessCluster cluster) throws IOException {
        DepartureDefinition definition = new DepartureDefinition(
                new DepartureId("10", LocalDate.of(2096, 2, 1)),
                List.of(new Stop("A", "Alpha"), new Stop("B", "Bêta")),
                List.of(Coach.createNumbered("1", "second", 4)));
        try (CinnabarClient client = CinnabarClient.connect(ClientSettings.load(cluster.getClientFile()).toBuilder()
                .requestTimeout(Duration.ofSeconds(60))
                .build())) {
            client.submit(new Command.LoadDeparture(definition)).join();
        }
    }
}
