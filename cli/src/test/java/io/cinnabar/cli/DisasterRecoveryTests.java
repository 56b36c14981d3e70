package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cinnabar.backup.BackupReader;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.localcluster.Directories;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.server.config.ClusterFile;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.config.ReplicaReplacer;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.transport.security.FormerTokensMarker;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's procedures, on three replicas with TLS. */
class DisasterRecoveryTests {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path root;

    private Path directory;
    private EmbeddedCluster cluster;
    private CinnabarClient client;

    @BeforeEach
    void startCluster() throws IOException {
        directory = root.resolve("cluster");
        ClusterFormatter.format(directory, EmbeddedCluster.findFreeAddresses(3), true);
        cluster = new EmbeddedCluster(directory, InventoryStateMachine::create).startAll();
        client = CinnabarClient.connect(ClientSettings.load(cluster.getClientPropertiesFile()).toBuilder()
                .requestTimeout(TIMEOUT)
                .build());
        SoldSeats.sell(client, 0, 20);
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void restoreCreatesAnotherClusterWithTheBookingsOfTheBackup() throws IOException {
        Path backup = takeBackup();
        SoldSeats.sell(client, 20, 25);
        Path restored = root.resolve("restored");
        String addresses = EmbeddedCluster.findFreeAddresses(3).stream()
                .map(ReplicaAddress::toString)
                .collect(Collectors.joining(","));

        assertThat(execute("restore", restored, "--from", backup, "--replicas", addresses))
                .isZero();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
                .isEqualTo("rw-------");
        try (EmbeddedCluster newCluster = new EmbeddedCluster(restored, InventoryStateMachine::create).startAll();
                CinnabarClient newClient = newCluster.connect()) {
            assertThat(ClientSettings.load(newCluster.getClientPropertiesFile()).clusterId())
                    .isNotEqualTo(ClientSettings.load(cluster.getClientPropertiesFile())
                            .clusterId());
            assertThat(ClientSettings.load(newCluster.getClientPropertiesFile()).token())
                    .isNotNull();
            SoldSeats.assertSoldExactly(newClient, 20);
            SoldSeats.sell(newClient, 20, 22);
            SoldSeats.assertSoldExactly(newClient, 22);
        }
    }

    @Test
    void restoreOmitsTlsOnlyOnRequestOrIfTheSourceHadNone() throws IOException {
        Path plain = root.resolve("plain");
        assertThat(execute("restore", plain, "--from", takeBackup(), "--no-tls"))
                .isZero();
        assertThat(plain.resolve("replica-1/security").toFile().list()).containsExactly("had-tokens");
        Path successor = root.resolve("successor");
        ReplicaReplacer.replace(plain, 1, ClusterFile.read(plain).getAddress(1), successor);
        assertThat(FormerTokensMarker.isPresent(successor.resolve("security"))).isTrue();
        // Its keys belong to tokens, unless the operator declares that no request has had one.
        assertThat(restoreStoredState(plain, "second").resolve("replica-1/security/tokens"))
                .exists();

        Files.delete(plain.resolve("replica-1/security/had-tokens"));
        assertThat(restoreStoredState(plain, "third").resolve("replica-1/security"))
                .doesNotExist();
    }

    @Test
    void storedBackupRefusesTheDataOfAnotherCluster() {
        assertThat(execute("checkpoint", "--client", cluster.getClientPropertiesFile()))
                .isZero();
        Path otherCluster = restoreStoredState(directory, "other");
        Path backup = root.resolve("backup");

        Invocation stored = Invocation.run(
                        "backup",
                        otherCluster.resolve("replica-1").toString(),
                        backup.toString(),
                        "--stored",
                        "--data-directory",
                        directory.resolve("replica-1/data").toString())
                .assertExitCode(1);

        assertThat(stored.err()).contains("belongs to another replica");
        assertThat(backup).doesNotExist();
    }

    @Test
    void storedBackupNeedsNeitherToWriteNorToReadTheIdentity() throws IOException {
        cluster.close();
        Path identity = directory.resolve("replica-1/data/identity");
        Files.delete(identity);
        // Even root can neither open a directory for writing nor read it. The entry gives it a size.
        Files.createFile(Files.createDirectory(identity).resolve("entry-with-a-long-name"));
        Path backup = root.resolve("backup");

        assertThat(execute("backup", directory.resolve("replica-1"), backup, "--stored"))
                .isZero();

        assertThat(execute("verify", "backup", backup)).isZero();
    }

    private Path restoreStoredState(Path source, String name) {
        Path backup = root.resolve(name + ".backup");
        assertThat(execute("backup", source.resolve("replica-1"), backup, "--stored"))
                .isZero();
        assertThat(execute("restore", root.resolve(name), "--from", backup)).isZero();
        return root.resolve(name);
    }

    @Test
    void storedBackupSaysWhichSalesItLacksAndWritesNothingToTheDataDirectory() throws IOException {
        assertThat(execute("checkpoint", "--client", cluster.getClientPropertiesFile()))
                .isZero();
        SoldSeats.sell(client, 20, 25);
        cluster.close();
        Path replica = directory.resolve("replica-2");
        FileTime modificationTime = Files.getLastModifiedTime(replica.resolve("data"));
        Path backup = root.resolve("backup");

        Invocation stored = Invocation.run("backup", replica.toString(), backup.toString(), "--stored")
                .assertExitCode(0);

        Instant logTime = Instant.ofEpochMilli(
                BackupReader.verify(backup, (done, total) -> {}).completeLogTime());
        assertThat(stored.out()).contains("may lack any sale or other change from " + logTime);
        assertThat(stored.err()).contains("may lack any sale acknowledged from " + logTime);
        assertThat(Files.getLastModifiedTime(replica.resolve("data"))).isEqualTo(modificationTime);
    }

    @Test
    void everyChangedOrMissingByteOfABackupIsDetected() throws IOException {
        Path backup = takeBackup();
        assertThat(execute("verify", "backup", backup)).isZero();
        byte[] bytes = Files.readAllBytes(backup);
        for (int offset = 0; offset < bytes.length; offset++) {
            byte[] changed = bytes.clone();
            changed[offset] ^= (byte) (1 << (offset % 8));
            for (byte[] damaged : List.of(changed, Arrays.copyOf(bytes, offset))) {
                Files.write(backup, damaged);
                assertThatThrownBy(() -> BackupReader.verify(backup, (done, total) -> {}))
                        .as("offset=%d", offset)
                        .isInstanceOf(DamagedFileException.class);
            }
        }
        assertThat(execute("restore", root.resolve("restored"), "--from", backup))
                .isOne();
        assertThat(root.resolve("restored")).doesNotExist();
    }

    @Test
    void replacementAtANewAddressRecoversAndCompletesAMajority() throws IOException {
        cluster.stop(3);
        SoldSeats.sell(client, 20, 25);
        ReplicaAddress address = EmbeddedCluster.findFreeAddresses(1).getFirst();
        Path output = root.resolve("successor");

        assertThat(execute("replace", directory, "--replica", 3, "--address", address, "--output", output))
                .isZero();
        cluster.start(3, output);

        try (CinnabarClient newClient = cluster.connect()) {
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> newClient
                            .administer(3, AdminRequest.GET_STATUS)
                            .join()
                            .isVoting());
            assertThat(newClient.getMembers().join()).endsWith(address.toString());
        }
        cluster.stop(1);
        SoldSeats.sell(client, 25, 30);
        SoldSeats.assertSoldExactly(client, 30);
    }

    @Test
    void connectedClientLearnsTheAddressOfAReplacement() throws IOException {
        // Both handshakes must precede the replacement, or they would carry its address.
        client.administer(1, AdminRequest.GET_STATUS).join();
        client.administer(2, AdminRequest.GET_STATUS).join();
        cluster.stop(3);
        ReplicaAddress address = EmbeddedCluster.findFreeAddresses(1).getFirst();
        Path output = root.resolve("successor");
        assertThat(execute("replace", directory, "--replica", 3, "--address", address, "--output", output))
                .isZero();

        cluster.start(3, output);

        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() ->
                        client.administer(3, AdminRequest.GET_STATUS).join().isServing());
        await().atMost(TIMEOUT).until(() -> client.getMembers().join().contains(address.toString()));
    }

    @Test
    void forcedVoteResumesSalesFromTheOnlyRemainingDisk() throws IOException {
        assertThat(execute("checkpoint", "--client", cluster.getClientPropertiesFile()))
                .isZero();
        cluster.close();
        Directories.delete(directory.resolve("replica-2/data"));
        Directories.delete(directory.resolve("replica-3/data"));

        assertThat(execute("force-vote", directory.resolve("replica-2"))).isEqualTo(2);
        assertThat(execute("force-vote", directory.resolve("replica-2"), "--accept-data-loss"))
                .isZero();
        cluster.startAll();

        SoldSeats.assertSoldExactly(client, 20);
        SoldSeats.sell(client, 20, 22);
    }

    @Test
    void statusWaitSucceedsOnlyWhenEveryReplicaServesAndVotes() throws IOException {
        String clientFile = cluster.getClientPropertiesFile().toString();
        cluster.stop(3);
        SoldSeats.sell(client, 20, 22);
        Directories.delete(directory.resolve("replica-3/data"));

        Invocation degraded = Invocation.run("status", "--client", clientFile, "--wait", "--timeout", "3s");
        assertThat(degraded.assertExitCode(1).out())
                .contains("replica 3: ", "2 vote, 2 are complete copies", "Sales are running.");

        cluster.start(3, directory.resolve("replica-3"));
        Invocation healthy = Invocation.run("status", "--client", clientFile, "--wait", "--json");
        assertThat(Invocation.run("status", "--client", clientFile, "--wait", "--timeout", "30m")
                        .exitCode())
                .as("a timeout above the limit of one request")
                .isZero();
        assertThat(healthy.assertExitCode(0).getText("/replicas/2/state")).isEqualTo("serving");
        assertThat(healthy.getNode("/replicas/2/voting").asBoolean()).isTrue();
        assertThat(healthy.getNode("/replicas/2/complete").asBoolean()).isTrue();
        assertThat(healthy.getText("/replicas/2/version")).isEqualTo(SoftwareVersion.CURRENT);
        assertThat(healthy.getText("/sales")).isEqualTo("RUNNING");

        cluster.stop(2);
        cluster.stop(3);
        Polling.waitUntil(
                "the status reports a failure",
                () -> Invocation.run("status", "--client", clientFile).exitCode() == 1);
        assertThat(Invocation.run("status", "--client", clientFile).out()).contains("Sales have stopped");
    }

    @Test
    void clientOfAnotherClusterIsToldThatTheCertificateIsInvalid() throws IOException {
        Path otherDirectory = root.resolve("other");
        List<ReplicaAddress> addresses =
                client.getMembers().join().stream().map(ReplicaAddress::parse).toList();
        ClusterFormatter.format(otherDirectory, addresses, true);

        Invocation status = Invocation.run(
                "status",
                "--client",
                otherDirectory.resolve("client.properties").toString());

        assertThat(status.assertExitCode(4).err()).contains("ca.pem does not validate its certificate");
    }

    private Path takeBackup() {
        Path backup = root.resolve("backup");
        assertThat(execute(
                        "backup",
                        directory.resolve("replica-2"),
                        backup,
                        "--client",
                        cluster.getClientPropertiesFile()))
                .isZero();
        return backup;
    }

    private static int execute(Object... arguments) {
        String[] words = Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new);
        return Main.createCommandLine(words).execute(words);
    }
}
