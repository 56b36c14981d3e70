package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.backup.Archiver;
import io.cinnabar.cli.Invocation;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.feed.EventFeed;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.localcluster.LocalCluster;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An archive whose base precedes the finalized upgrade to the {@link NextRelease}, and whose log crosses it. */
@Tag("full")
@Timeout(300)
class ArchiveUpgradeIT {
    private static final int DELAY_MINUTES = 10;
    private static final DepartureId BEFORE = new DepartureId("before", LocalDate.of(2100, 1, 1));
    private static final DepartureId AFTER = new DepartureId("after", LocalDate.of(2100, 1, 1));

    @TempDir
    Path directory;

    @Test
    void theNextReleaseRestoresEachEntryByItsRulesAndThisOneRefuses() throws Exception {
        Installation.installLauncher();
        Path nextLauncher = NextRelease.installLauncher(directory.resolve("next"));
        Path archive = directory.resolve("archive");
        recordArchive(archive, nextLauncher);
        Path restored = directory.resolve("restored");
        String address = EmbeddedCluster.findFreeAddresses(1).getFirst().toString();
        String[] arguments = {"restore", restored.toString(), "--archive", archive.toString(), "--replicas", address};

        assertThat(Invocation.run(arguments).assertExitCode(1).err())
                .contains("formatVersion=" + NextRelease.FORMAT_VERSION);
        ProcessBuilder restore = new ProcessBuilder(nextLauncher.toString());
        restore.command().addAll(List.of(arguments));
        Path output = directory.resolve("restore.log");
        assertThat(restore.redirectErrorStream(true)
                        .redirectOutput(output.toFile())
                        .start()
                        .waitFor())
                .as(Files.readString(output))
                .isZero();

        Path replica = restored.resolve("replica-1");
        try (ReplicaProcess process = new ReplicaProcess(
                        List.of(nextLauncher.toString(), "start", replica.toString()),
                        replica.resolve("data"),
                        directory.resolve("replica.log"));
                CinnabarClient client = connectClient(restored.resolve("client.properties"))) {
            process.start();
            assertThat(client.submit(new Query.GetSummaries(List.of(BEFORE, AFTER)))
                            .join()
                            .getValue())
                    .extracting(summary -> summary.state().delayMinutes())
                    .containsExactly(DELAY_MINUTES, DELAY_MINUTES + 1);
        }
    }

    private static void recordArchive(Path archive, Path nextLauncher) throws Exception {
        try (LocalCluster cluster = LocalCluster.format(LocalClusterOptions.ofReplicaCount(1));
                CinnabarClient client = connectClient(cluster.getClientPropertiesFile());
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            cluster.getReplica(1).setLauncher(nextLauncher);
            cluster.getReplica(1).start();
            Archiver archiver = new Archiver(
                    ClientSettings.load(cluster.getClientPropertiesFile()),
                    archive,
                    new Archiver.Settings(Duration.ofDays(7), Duration.ofDays(1)));
            Future<?> run = executor.submit(() -> {
                archiver.run();
                return null;
            });
            try {
                Polling.waitUntil("the archive has a base", () -> archiver.getRestorableTime() > 0);
                createDelayedDeparture(client, BEFORE);
                assertThat(new ClusterAdministrator(client, Polling.PROGRESS_TIMEOUT).finalizeUpgrade())
                        .isEqualTo(NextRelease.FORMAT_VERSION);
                createDelayedDeparture(client, AFTER);
                long logTime = new EventFeed(client).findLatestCursor().join().logTime();
                Polling.waitUntil("the archive has both delays", () -> archiver.getRestorableTime() > logTime);
            } finally {
                archiver.stop();
            }
            run.get();
        }
    }

    private static void createDelayedDeparture(CinnabarClient client, DepartureId departure) {
        client.submit(new Command.LoadDeparture(new DepartureDefinition(
                        departure,
                        List.of(new Stop("A", ""), new Stop("B", "")),
                        List.of(Coach.createNumbered("1", "standard", 4)))))
                .join()
                .getValue();
        client.submit(new Command.SetDelay(departure, DELAY_MINUTES)).join().getValue();
    }

    private static CinnabarClient connectClient(Path clientFile) throws IOException {
        return CinnabarClient.connect(ClientSettings.load(clientFile).toBuilder()
                .requestTimeout(Polling.PROGRESS_TIMEOUT)
                .build());
    }
}
