package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cinnabar.backup.Archiver;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An archive of a cluster with tokens, and restores from it. */
@Timeout(180)
class ArchiveTests {
    private static final DepartureId DEPARTURE = new DepartureId("10", LocalDate.of(2096, 2, 1));

    @TempDir
    static Path directory;

    private static Path archive;
    private static String keptReference;
    private static String erasedReference;
    private static String retireTime;

    /** Sells, retires the departure by mistake, erases one booking's details, and loses the cluster. */
    @BeforeAll
    static void recordArchive() throws Exception {
        archive = directory.resolve("archive");
        try (InProcessCluster cluster = new InProcessCluster(directory.resolve("old"), "--tls")) {
            ClientSettings settings = ClientSettings.load(cluster.getClientFile()).toBuilder()
                    .requestTimeout(Duration.ofSeconds(60))
                    .build();
            try (CinnabarClient client = CinnabarClient.connect(settings)) {
                client.submit(new Command.LoadDeparture(new DepartureDefinition(
                                DEPARTURE,
                                List.of(new Stop("A", ""), new Stop("B", "")),
                                List.of(Coach.createNumbered("1", "second", 4)))))
                        .join();
            }
            erasedReference =
                    cluster.run("buy 10@2096-02-01 --details Ada --json").getText("/reference");
            runArchiver(settings, () -> {});
            keptReference =
                    cluster.run("buy 10@2096-02-01 --details Grace --json").getText("/reference");
            runArchiver(settings, () -> {
                cluster.run("close-sales 10@2096-02-01").assertExitCode(0);
                String cursor = cluster.run("export --json " + directory.resolve("export"))
                        .getText("/cursor");
                cluster.run("retire 10@2096-02-01 --delete-bookings 2").assertExitCode(0);
                retireTime = cluster.run("events --after " + cursor)
                        .out()
                        .lines()
                        .findFirst()
                        .map(line -> new Invocation(0, line, "").getText("/time"))
                        .orElseThrow();
                cluster.run("erase-details " + erasedReference).assertExitCode(0);
            });
            Invocation forbidden = cluster.runAs(
                    directory.resolve("old/client-sell.properties"), "archive " + directory.resolve("forbidden"));
            assertThat(forbidden.err()).contains("requires role=ADMIN");
        }
    }

    @Test
    void aRestoreUndoesARetirementButNoErasureAndKeepsTheCredentials() throws IOException {
        Path restored = directory.resolve("undone");
        try (InProcessCluster cluster = InProcessCluster.restore(
                restored,
                "--archive",
                archive.toString(),
                "--until",
                retireTime,
                "--keep-credentials",
                directory.resolve("old").toString(),
                "--old-disks-erased")) {
            Invocation kept =
                    cluster.run("booking --json --timeout 60s " + keptReference).assertExitCode(0);

            assertThat(kept.getText("/details"))
                    .isEqualTo(Base64.getEncoder().encodeToString("Grace".getBytes(StandardCharsets.UTF_8)));
            assertThat(kept.getText("/seller")).isEqualTo("admin");
            assertThat(cluster.run("booking --json " + erasedReference).getText("/details"))
                    .isEmpty();
            assertThat(restored.resolve("ca.pem")).hasSameTextualContentAs(directory.resolve("old/ca.pem"));
            ClientSettings former = ClientSettings.load(directory.resolve("old/client-sell.properties"));
            ClientSettings current = ClientSettings.load(restored.resolve("client-sell.properties"));
            assertThat(current.token()).isEqualTo(former.token());
            assertThat(current.clusterId()).isNotEqualTo(former.clusterId());
            assertThat(cluster.run("archive " + archive).assertExitCode(1).err())
                    .contains("use a new directory");
        }
    }

    @Test
    void aRestoreWithoutATimeReachesTheEnd() throws IOException {
        try (InProcessCluster cluster =
                InProcessCluster.restore(directory.resolve("latest"), "--archive", archive.toString())) {
            assertThat(cluster.run("departures --json --timeout 60s").getText("/status"))
                    .isEqualTo("RETIRED");
        }
    }

    @Test
    void theStatusHasTheMetricOfTheAlert() {
        assertThat(Path.of("../deploy/alerts.yaml")).content().contains("cinnabar_archive_time_seconds");
        assertThat(archive.resolve("archive.prom")).content().containsPattern("\\ncinnabar_archive_time_seconds [1-9]");
    }

    @Test
    void damageIsRefusedAlsoAfterTheRestoredTime() throws IOException {
        Path damaged = Files.createDirectory(directory.resolve("damaged"));
        Path lastSegment = damaged;
        try (Stream<Path> files = Files.list(archive)) {
            for (Path file : files.sorted().toList()) {
                Path copy = Files.copy(file, damaged.resolve(file.getFileName()));
                lastSegment = copy.getFileName().toString().startsWith("log-") ? copy : lastSegment;
            }
        }
        byte[] bytes = Files.readAllBytes(lastSegment);
        bytes[bytes.length - 1] ^= 1;
        Files.write(lastSegment, bytes);

        assertThat(restore("refused", damaged).assertExitCode(1).err()).contains("has a gap or is damaged");
        assertThat(restore("refused", damaged, "--until", retireTime)
                        .assertExitCode(1)
                        .err())
                .contains("--accept-gap");
        restore("accepted", damaged, "--until", retireTime, "--accept-gap").assertExitCode(0);
    }

    @Test
    void aTimeOutsideTheArchiveOrUnconfirmedCredentialsAreRefused() {
        assertThat(restore("early", archive, "--until", "2020-01-01T00:00:00Z")
                        .assertExitCode(1)
                        .err())
                .contains("oldest base");
        assertThat(restore("late", archive, "--until", "2099-01-01T00:00:00Z")
                        .assertExitCode(1)
                        .err())
                .contains("reaches only");
        restore(
                        "unconfirmed",
                        archive,
                        "--keep-credentials",
                        directory.resolve("old").toString())
                .assertExitCode(2);
    }

    private static Invocation restore(String name, Path source, String... flags) {
        return Invocation.run(Stream.concat(
                        Stream.of(
                                "restore",
                                directory.resolve(name).toString(),
                                "--replicas",
                                "127.0.0.1:7100",
                                "--archive",
                                source.toString()),
                        Stream.of(flags))
                .toArray(String[]::new));
    }

    /** Runs an archiver during {@code action}, and until it can restore the time after that. */
    private static void runArchiver(ClientSettings settings, Runnable action) throws Exception {
        Archiver archiver =
                new Archiver(settings, archive, new Archiver.Settings(Duration.ofDays(7), Duration.ofDays(1)));
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> run = executor.submit(() -> {
                archiver.run();
                return null;
            });
            try {
                action.run();
                long endTime = System.currentTimeMillis() + 300;
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> run.isDone() || archiver.getRestorableTime() > endTime);
            } finally {
                archiver.stop();
            }
            run.get();
        }
    }
}
