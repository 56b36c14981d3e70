package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.cli.server.StartCommand;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.localcluster.Directories;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.localcluster.LocalCluster;
import io.cinnabar.server.Server;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.transport.RemovedReplicaException;
import io.cinnabar.transport.security.Predecessors;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The guards of {@code restore --keep-credentials}. The replicas' directories were moved to their machines. */
class KeptCredentialsTests {
    @TempDir
    static Path directory;

    @BeforeAll
    static void takeBackup() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory.resolve("original"), "--tls")) {
            cluster.run("status --wait").assertExitCode(0);
            cluster.run("backup %s %s".formatted(directory.resolve("original/replica-1"), directory.resolve("backup")))
                    .assertExitCode(0);
        }
        for (int replicaId = 1; replicaId <= 3; replicaId++) {
            Files.move(directory.resolve("original/replica-" + replicaId), directory.resolve("machine-" + replicaId));
        }
    }

    @Test
    void oneRunningReplicaRefusesTheRestoreWithoutAnyToken() throws IOException {
        Path former = copyOriginal("running");
        Files.delete(former.resolve("client.properties"));

        try (Server _ = startServer(directory.resolve("machine-2"))) {
            assertThat(restore("refused", former).assertExitCode(1).err()).contains("still answer");
        }
    }

    @Test
    void pausedReplicaRefusesTheRestore() throws IOException {
        Path former = copyOriginal("paused");
        int port =
                CredentialIssuer.open(former).getConfiguration().getAddress(3).port();

        try (ServerSocket _ = new ServerSocket(port, 50, InetAddress.getLoopbackAddress())) {
            assertThat(restore("refused", former).assertExitCode(1).err()).contains(":" + port);
        }
    }

    @Test
    void dataOfOneUnlistedReplicaRefusesTheRestore() {
        Path former = copyOriginal("stored");
        Directories.copy(directory.resolve("machine-1"), former.resolve("replica-4"));

        assertThat(restore("refused", former).assertExitCode(1).err()).contains("replica-4");
    }

    @Test
    void secondRestoreTakesTheCredentialsOfTheFirstAndRefusesTheOriginal() throws IOException {
        Path former = copyOriginal("adopted");
        restore("first", former).assertExitCode(0);
        Path first = directory.resolve("first");
        CredentialIssuer.open(first).revokeToken("sell");
        LocalCluster.deleteCluster(first.resolve("replica-1"));
        // Release 0.3 recorded no ancestors.
        Files.delete(first.resolve("ancestors"));

        assertThat(restore("refused", former).assertExitCode(1).err()).contains("adopted by", first.toString());
        assertThat(Invocation.run("token", "rotate", former.toString(), "sell")
                        .assertExitCode(1)
                        .err())
                .contains("adopted by");
        restore("second", first).assertExitCode(0);

        assertThat(CredentialIssuer.open(directory.resolve("second")).listTokens())
                .isNotEmpty()
                .noneMatch(token -> token.name().equals("sell"));
    }

    @Test
    void secondRestoreStillDialsTheOriginalCluster() throws IOException {
        Path former = copyOriginal("twice");
        List<ReplicaAddress> originalAddresses =
                CredentialIssuer.open(former).getConfiguration().addresses();
        restore("discarded", former).assertExitCode(0);
        Path discarded = directory.resolve("discarded");
        LocalCluster.deleteCluster(discarded.resolve("replica-1"));

        restore("kept", discarded).assertExitCode(0);

        assertThat(Predecessors.readAddresses(directory.resolve("kept/replica-1/security")))
                .containsAll(originalAddresses);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningReplicaIsRetiredForGood(boolean isPeerAddressReused) throws IOException {
        String name = "retiring-" + isPeerAddressReused;
        Path former = copyOriginal(name);
        Path returning = directory.resolve(name + "-machine");
        Directories.copy(directory.resolve("machine-2"), returning);
        ReplicaAddress address = isPeerAddressReused
                ? CredentialIssuer.open(former).getConfiguration().getAddress(1)
                : EmbeddedCluster.findFreeAddresses(1).getFirst();
        restore(name + "-restored", former, address).assertExitCode(0);
        Path restored = directory.resolve(name + "-restored/replica-1");
        if (isPeerAddressReused) {
            Files.delete(restored.resolve("security/former-addresses"));
        }

        try (Server successor = startServer(restored);
                Server predecessor = startServer(returning)) {
            assertThat(predecessor.getFailure())
                    .succeedsWithin(Duration.ofMinutes(1))
                    .isInstanceOf(RemovedReplicaException.class);
            assertThat(successor.getFailure()).isNotDone();
        }
        assertThatThrownBy(() -> startServer(returning)).hasMessageContaining("a restored cluster has taken over");
    }

    private static Server startServer(Path replicaDirectory) throws IOException {
        return CommandLine.populateCommand(new StartCommand(), replicaDirectory.toString(), "--workers", "1")
                .startServer();
    }

    private static Path copyOriginal(String name) {
        Directories.copy(directory.resolve("original"), directory.resolve(name));
        return directory.resolve(name);
    }

    private static Invocation restore(String name, Path former) {
        return restore(name, former, EmbeddedCluster.findFreeAddresses(1).getFirst());
    }

    private static Invocation restore(String name, Path former, ReplicaAddress address) {
        return Invocation.run(
                "restore",
                directory.resolve(name).toString(),
                "--replicas",
                address.toString(),
                "--from",
                directory.resolve("backup").toString(),
                "--keep-credentials",
                former.toString(),
                "--old-disks-erased");
    }
}
