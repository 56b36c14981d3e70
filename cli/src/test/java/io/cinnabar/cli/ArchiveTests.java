package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cinnabar.backup.Archiver;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.localcluster.Directories;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.metadata.DataDirectory;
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
    private static String exportCursor;

    /** The former cluster's directory without the replicas' ones, as on an operator's machine. */
    private static Path credentials;

    private static Invocation restoreBesideRunningCluster;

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
            runArchiver(settings, archive, () -> {});
            keptReference =
                    cluster.run("buy 10@2096-02-01 --details Grace --json").getText("/reference");
            runArchiver(settings, archive, () -> {
                cluster.run("close-sales 10@2096-02-01").assertExitCode(0);
                exportCursor = cluster.run("export --json " + directory.resolve("export"))
                        .getText("/cursor");
                cluster.run("retire 10@2096-02-01 --delete-bookings 2").assertExitCode(0);
                retireTime = cluster.run("events --after " + exportCursor)
                        .out()
                        .lines()
                        .findFirst()
                        .map(line -> new Invocation(0, line, "").getText("/time"))
                        .orElseThrow();
                cluster.run("erase-details " + erasedReference).assertExitCode(0);
            });
            credentials = Files.createDirectory(directory.resolve("credentials"));
            for (Path path : listFiles(directory.resolve("old"), "(?!replica-).*")) {
                Directories.copy(path, credentials.resolve(path.getFileName()));
            }
            restoreBesideRunningCluster = restoreWithCredentials(credentials);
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
                credentials.toString(),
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
            try (CinnabarClient client = CinnabarClient.connect(
                    current.toBuilder().clusterId(former.clusterId()).build())) {
                assertThatThrownBy(client.submit(new Query.GetDeparture(DEPARTURE))::join)
                        .hasStackTraceContaining("expected clusterId=" + former.clusterId());
            }
            assertThat(cluster.run("archive " + archive).assertExitCode(1).err())
                    .contains("use a new directory");
        }
    }

    @Test
    void credentialsAreNotKeptWhileAFormerMajorityAnswersOrHasData() {
        assertThat(restoreBesideRunningCluster.assertExitCode(1).err()).contains("could sell the same seats");
        assertThat(restoreWithCredentials(directory.resolve("old"))
                        .assertExitCode(1)
                        .err())
                .contains("could sell the same seats");
    }

    @Test
    void aRestoredClusterKnowsTheStartOfItsFeedWhileAReplicaIsDown() throws IOException {
        Path restored = directory.resolve("degraded");
        try (InProcessCluster cluster = InProcessCluster.restore(restored, "--archive", archive.toString())) {
            cluster.run("status --wait").assertExitCode(0);
            cluster.close();
            // As after a loss of its disk, its own lack of the events before the restore proves nothing.
            Path marker = restored.resolve("replica-2/data/events-incomplete");
            Files.write(marker, new byte[0]);

            cluster.startReplicas(2);

            cluster.run("events --timeout 60s").assertExitCode(0);
            assertThat(cluster.run("events --timeout 60s --after " + exportCursor)
                            .assertExitCode(3)
                            .err())
                    .contains("no longer retained");
            await().atMost(Duration.ofMinutes(1)).until(() -> Files.notExists(marker));
        }
    }

    @Test
    void aFileOfAnotherClustersArchiveIsRefused() throws Exception {
        Path otherArchive = directory.resolve("other-archive");
        try (InProcessCluster cluster =
                InProcessCluster.restore(directory.resolve("other"), "--archive", archive.toString())) {
            runArchiver(ClientSettings.load(cluster.getClientFile()), otherArchive, () -> {});
        }
        for (String prefix : List.of("base", "log")) {
            Path mixed = copyArchive("mixed-" + prefix);
            Path foreign = listFiles(otherArchive, prefix + "-.*").getFirst();
            Files.copy(foreign, mixed.resolve(foreign.getFileName()));

            assertThat(restore("refused", mixed).assertExitCode(1).err())
                    .contains(foreign.getFileName() + " is of clusterId=");
        }
    }

    @Test
    void aReorderedOrMissingSegmentIsRefused() throws IOException {
        Path reordered = copyArchive("reordered");
        Files.delete(reordered.resolve("archive.prom"));
        Path last = listFiles(reordered, "log-.*").getLast();
        Files.move(last, last.resolveSibling(last.getFileName().toString().replaceFirst("\\d{10}", "0000000000")));
        Path shortened = copyArchive("shortened");
        Files.delete(listFiles(shortened, "log-.*").getLast());

        assertThat(restore("refused", reordered).assertExitCode(1).err())
                .contains("was written as name=" + last.getFileName());
        assertThat(restore("refused", shortened).assertExitCode(1).err()).contains("has a gap or is damaged");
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
    void aRestoredDirectoryThatLosesItsCheckpointIsDamaged() throws IOException {
        restore("incomplete", archive).assertExitCode(0);
        Path replicaDirectory = directory.resolve("incomplete/replica-1");
        for (Path file : listFiles(replicaDirectory.resolve("data"), "checkpoint.*")) {
            Files.delete(file);
        }
        DiskFileSystem files = new DiskFileSystem(replicaDirectory.resolve("data"));
        ReplicaSettings settings =
                ReplicaSettings.create(EngineSettings.DEFAULT.scheduler(), 1, RouteChoice.AUTO, 1 << 20, 1 << 30);

        try (ReplicaStorage storage = ReplicaStorage.open(
                files, DataDirectory.readIdentity(files), settings, InventoryStateMachine::create, Runnable::run)) {
            assertThat(storage.isCheckpointLost(0)).isTrue();
        }
    }

    @Test
    void eachBaseBeginsASegment() throws IOException {
        // The first segment ended before the only base, and so was deleted.
        assertThat(listFiles(archive, "log-.*").getFirst().getFileName().toString())
                .startsWith("log-0000000002-");
    }

    @Test
    void theStatusHasTheMetricOfTheAlert() {
        assertThat(Path.of("../deploy/alerts.yaml")).content().contains("cinnabar_archive_time_seconds");
        assertThat(archive.resolve("archive.prom")).content().containsPattern("\\ncinnabar_archive_time_seconds [1-9]");
    }

    @Test
    void damageIsRefusedAlsoAfterTheRestoredTime() throws IOException {
        Path damaged = copyArchive("damaged");
        Path lastSegment = listFiles(damaged, "log-.*").getLast();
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

    private static Path copyArchive(String name) {
        Directories.copy(archive, directory.resolve(name));
        return directory.resolve(name);
    }

    private static List<Path> listFiles(Path parent, String namePattern) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.filter(file -> file.getFileName().toString().matches(namePattern))
                    .sorted()
                    .toList();
        }
    }

    private static Invocation restoreWithCredentials(Path formerDirectory) {
        return restore("refused", archive, "--keep-credentials", formerDirectory.toString(), "--old-disks-erased");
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
    static void runArchiver(ClientSettings settings, Path target, Runnable action) throws Exception {
        Archiver archiver =
                new Archiver(settings, target, new Archiver.Settings(Duration.ofDays(7), Duration.ofDays(1)));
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
