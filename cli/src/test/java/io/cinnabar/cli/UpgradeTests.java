package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.admin.ClusterAdministrator.DigestComparison;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.localcluster.Directories;
import io.cinnabar.localcluster.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Converts and starts five replicas of release 0.1.2 that were killed. Replicas 1 to 3 have a checkpoint of 40 bookings and a log of
 * 50, replica 4 has a checkpoint of 20 and a log of 30, and replica 5 has only a log of 10.
 */
class UpgradeTests {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int REPLICA_COUNT = 5;
    private static final int BOOKING_COUNT = 50;
    private static final String[] ALL_REPLICAS = {"replica-5", "replica-4", "replica-3", "replica-2", "replica-1"};

    @TempDir
    Path directory;

    @BeforeEach
    void unpackCluster() throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/upgrade/five-replicas-0.1.2.zip"))) {
            Directories.copy(zip.getPath("/"), directory);
        }
        String addresses = formatFreeAddresses(REPLICA_COUNT);
        for (Path file : findFiles(".*\\.properties")) {
            Files.writeString(
                    file, Files.readString(file).replaceAll("(?m)^(addresses|replicas)=.*$", "$1=" + addresses));
        }
    }

    @Test
    void replicasAtDifferentCheckpointsEndWithOneDigest() throws IOException, InterruptedException {
        assertUpgrades(ALL_REPLICAS);
    }

    @Test
    void anEmptyReplicaCatchesUp() throws IOException, InterruptedException {
        Directories.clear(directory.resolve("replica-5/data"));

        assertUpgrades("replica-1", "replica-2", "replica-3", "replica-4");
    }

    /** The two data files have the heads and the details. */
    @ParameterizedTest
    @ValueSource(strings = {"checkpoint.manifest", "checkpoint-1.data", "checkpoint-2.data"})
    void aDamagedCheckpointIsRepairedFromPeers(String name) throws IOException, InterruptedException {
        Path file = directory.resolve("replica-4/data").resolve(name);
        byte[] bytes = Files.readAllBytes(file);
        bytes[25] ^= 1;
        Files.write(file, bytes);

        assertUpgrades(ALL_REPLICAS);
    }

    @Test
    void storedBackupConvertsADirectoryWithoutChangingIt(@TempDir Path outputDirectory) throws IOException {
        List<Path> files = findFiles(".*");
        Path backup = outputDirectory.resolve("backup");

        Invocation.run("backup", directory.resolve("replica-1").toString(), backup.toString(), "--stored")
                .assertExitCode(0);

        assertThat(findFiles(".*")).containsExactlyInAnyOrderElementsOf(files);
        assertThat(outputDirectory.toFile().list()).containsExactly("backup");
        Path restored = outputDirectory.resolve("restored");
        Invocation.run(
                        "restore",
                        restored.toString(),
                        "--from",
                        backup.toString(),
                        "--no-tls",
                        "--replicas",
                        formatFreeAddresses(1))
                .assertExitCode(0);
        try (EmbeddedCluster cluster = new EmbeddedCluster(restored, InventoryStateMachine::create).startAll();
                CinnabarClient client = connectClient(cluster)) {
            SoldSeats.assertSoldExactly(client, BOOKING_COUNT);
        }
    }

    @Test
    void aMajorityServesAlthoughOneOfItNeedsATransfer() throws IOException, InterruptedException {
        for (Path file : findFiles("log-000000000[12]")) {
            Files.delete(file);
        }
        eraseAndForceFirst(3, 4, 5);

        assertUpgrades("--accept-data-loss", "replica-1", "replica-2");
    }

    /** Only replica 1 has the last 20 bookings, and only replica 4 a state that its log continues. */
    @ParameterizedTest
    @ValueSource(strings = {"checkpoint.manifest", "checkpoint-3.data", "checkpoint-4.data"})
    void logWithoutAStateContinuesTheCheckpointOfAPeer(String lostName) throws IOException, InterruptedException {
        Files.delete(directory.resolve("replica-1/data").resolve(lostName));
        Files.delete(directory.resolve("replica-1/data/log-0000000001"));
        eraseAndForceFirst(2, 3, 5);

        assertUpgrades("--accept-data-loss", "replica-1", "replica-4");
    }

    private void eraseAndForceFirst(int... replicaIds) throws IOException {
        for (int replicaId : replicaIds) {
            Directories.clear(directory.resolve("replica-%d/data".formatted(replicaId)));
        }
        Invocation.run(
                        "force-vote",
                        directory.resolve("replica-" + replicaIds[0]).toString(),
                        "--accept-data-loss")
                .assertExitCode(0);
    }

    private static String formatFreeAddresses(int replicaCount) throws IOException {
        return EmbeddedCluster.findFreeAddresses(replicaCount).stream()
                .map(ReplicaAddress::toString)
                .collect(Collectors.joining(","));
    }

    private static CinnabarClient connectClient(EmbeddedCluster cluster) throws IOException {
        return CinnabarClient.connect(ClientSettings.load(cluster.getClientPropertiesFile()).toBuilder()
                .requestTimeout(TIMEOUT)
                .build());
    }

    private void assertUpgrades(String... namesAndFlags) throws IOException, InterruptedException {
        Stream<String> arguments = Stream.of(namesAndFlags)
                .map(word ->
                        word.startsWith("--") ? word : directory.resolve(word).toString());
        Invocation.run(Stream.concat(Stream.of("migrate", "--retries-ended"), arguments)
                        .toArray(String[]::new))
                .assertExitCode(0);
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create).startAll();
                CinnabarClient client = connectClient(cluster)) {
            SoldSeats.assertSoldExactly(client, BOOKING_COUNT);
            SoldSeats.sell(client, BOOKING_COUNT, BOOKING_COUNT + 4);
            ClusterAdministrator administrator = new ClusterAdministrator(client, TIMEOUT);
            administrator.waitUntilHealthy();

            DigestComparison comparison = administrator.compareDigests();

            assertThat(comparison.digests()).hasSize(REPLICA_COUNT);
            assertThat(comparison.hasMismatch()).isFalse();
            assertThat(administrator.storeCheckpoint()).isEmpty();
            // A mismatch would have been repaired too, so the replicas must have needed no repair.
            assertThat(administrator.getStatuses().stream().map(MemberStatus::status))
                    .allMatch(status -> status.repairCount() == 0);
        }
        assertThat(findFiles("checkpoint(\\.manifest|-[0-9]+\\.data)")).isEmpty();
    }

    private List<Path> findFiles(String namePattern) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.getFileName().toString().matches(namePattern))
                    .toList();
        }
    }
}
