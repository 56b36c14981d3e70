package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cinnabar.cli.support.ExitCodes;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.config.ReplicaReplacer;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.transport.security.TokenEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialCommandTests {
    private static final int OTHER_USER_ID = 7100;

    @TempDir
    Path root;

    private Path directory;

    @BeforeEach
    void formatCluster() throws IOException {
        directory = root.resolve("cluster");
        ClusterFormatter.format(directory, EmbeddedCluster.findFreeAddresses(3), true);
    }

    @Test
    void revokeSucceedsOnlyOnceEveryReplicaRefusesTheToken() throws IOException {
        Path moved = Files.move(directory.resolve("replica-2"), root.resolve("moved"));
        Path clientFile = Files.copy(directory.resolve("client.properties"), directory.resolve("copy.properties"));
        Path certificate = directory.resolve("ca.pem");
        Files.writeString(certificate, "\uFEFF" + Files.readString(certificate).replace("\n", "  \r\n"));
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create)) {
            cluster.start(1, directory.resolve("replica-1"));
            cluster.start(2, moved);

            Invocation incomplete = revokeToken("admin", "1s").assertExitCode(1);

            assertThat(incomplete.out()).isEmpty();
            assertThat(incomplete.err())
                    .containsPattern("replica 2 at .* still accepts it")
                    .containsPattern("replica 3 at .* did not answer");

            cluster.start(3, directory.resolve("replica-3"));
            Files.copy(
                    directory.resolve("replica-2/security/tokens"),
                    moved.resolve("security/tokens"),
                    StandardCopyOption.REPLACE_EXISTING);

            assertThat(revokeToken("admin", "60s").assertExitCode(0).out())
                    .contains("every replica and reader refuses it");
            assertThat(Invocation.run("status", "--client", clientFile.toString())
                            .assertExitCode(ExitCodes.NOT_APPLIED)
                            .err())
                    .contains("UNAUTHENTICATED");
            assertThat(revokeToken("amdin", "1s").assertExitCode(1).err()).contains("no token has name");
        }
    }

    @Test
    void finalizePublishesTheRevocationsOfAnEarlierRelease() throws IOException {
        CredentialIssuer issuer = CredentialIssuer.open(directory);
        String revokedHash = issuer.revokeToken("sell").getFirst().hash();
        List<Path> files = Stream.of("authority", "replica-1/security", "replica-2/security", "replica-3/security")
                .map(name -> directory.resolve(name).resolve("tokens"))
                .toList();
        for (Path file : files) {
            Files.writeString(file, TokenEntry.formatFile(issuer.listTokens()));
        }
        String[] arguments = {
            "upgrade",
            "finalize",
            "--client",
            directory.resolve("client.properties").toString()
        };
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create)) {
            for (int replicaId = 1; replicaId <= 3; replicaId++) {
                cluster.start(replicaId, directory.resolve("replica-" + replicaId));
            }

            assertThat(Invocation.run(arguments).assertExitCode(0).err()).contains("earlier revocations");
            assertThat(Invocation.run(arguments).assertExitCode(0).err()).isEmpty();
        }

        for (Path file : files) {
            String content = Files.readString(file);
            assertThat(TokenEntry.parseRevokedHashes(content)).containsExactly(revokedHash);
            // Release 0.3.0 accepts every hash in the file.
            assertThat(content).doesNotContain(revokedHash);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void revokeCoversReplicasThatTheClientFilesOmit(boolean hasClusterFile) throws IOException {
        truncateClientAddresses();
        if (!hasClusterFile) {
            Files.deleteIfExists(directory.resolve("cluster.properties"));
        }

        assertThat(revokeToken("sell", "1ms").assertExitCode(1).err()).contains("replica 2 at", "replica 3 at");
        assertThat(directory.resolve("replica-3/security/tokens")).content().doesNotContain("sell");
    }

    @Test
    void replaceIgnoresTheOrderOfAClientFile() throws IOException {
        ReplicaAddress address =
                CredentialIssuer.open(directory).getConfiguration().getAddress(3);
        Path settingsFile = directory.resolve("replica-1/cinnabar.properties");
        String settings = Files.readString(settingsFile);
        Files.delete(directory.resolve("cluster.properties"));
        Path clientFile = directory.resolve("client.properties");
        Files.writeString(clientFile, Files.readString(clientFile).replaceFirst("=([^,]+),([^,]+),", "=$2,$1,"));

        ReplicaReplacer.replace(directory, 3, address, root.resolve("successor"));

        assertThat(settingsFile).hasContent(settings);
    }

    @Test
    void revokeFailsIfNoFileListsEveryReplica() throws IOException {
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create)) {
            cluster.start(1, directory.resolve("replica-1"));
            truncateClientAddresses();
            Files.deleteIfExists(directory.resolve("cluster.properties"));
            for (int replicaId = 1; replicaId <= 3; replicaId++) {
                Files.delete(directory.resolve("replica-" + replicaId).resolve("cinnabar.properties"));
            }

            assertThat(revokeToken("sell", "2s").assertExitCode(1).err())
                    .contains("is replica 1 of 3", "cluster.properties");
        }
    }

    @Test
    void revokingTheLastClientFileKeepsTheMembership() throws IOException {
        for (String name : List.of("cluster", "client-sell", "client-read", "client-details")) {
            Files.deleteIfExists(directory.resolve(name + ".properties"));
        }
        for (int replicaId = 1; replicaId <= 3; replicaId++) {
            Files.move(directory.resolve("replica-" + replicaId), root.resolve("moved-" + replicaId));
        }
        revokeToken("admin", "1ms").assertExitCode(1);

        assertThat(revokeToken("admin", "1ms").err()).contains("replica 3 at");
        Invocation.run("token", "issue", directory.toString(), "admin", "--role", "admin")
                .assertExitCode(0);
    }

    @Test
    void predecessorCannotConfirmARevocationForItsSuccessor() throws IOException {
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create)) {
            for (int replicaId = 1; replicaId <= 3; replicaId++) {
                cluster.start(replicaId, directory.resolve("replica-" + replicaId));
            }
            ReplicaAddress address =
                    CredentialIssuer.open(directory).getConfiguration().getAddress(3);
            ReplicaReplacer.replace(directory, 3, address, root.resolve("successor"));

            assertThat(revokeToken("sell", "2s").assertExitCode(1).err())
                    .containsPattern("replica 3 at .* has a successor .* set generation=0 in ");

            Files.writeString(directory.resolve("generation-3.properties"), "generation=0");
            revokeToken("sell", "60s").assertExitCode(0);
        }
    }

    @Test
    void concurrentCommandsLoseNoToken() throws IOException {
        List<String> names =
                IntStream.range(0, 8).mapToObj(index -> "kiosk" + index).toList();
        try (ExecutorService executor = Executors.newFixedThreadPool(names.size())) {
            for (String name : names) {
                executor.execute(() -> Invocation.run("token", "issue", directory.toString(), name, "--role", "read"));
            }
        }

        assertThat(directory.resolve("replica-2/security/tokens")).content().contains(names);
    }

    @Test
    void revokedTokenIsNeverWrittenAgain() throws IOException {
        Path list = directory.resolve("authority/tokens");
        String formerContent = Files.readString(list);
        revokeToken("sell", "1ms").assertExitCode(1);
        Files.writeString(list, formerContent);

        Invocation.run("token", "issue", directory.toString(), "kiosk", "--role", "read")
                .assertExitCode(0);

        assertThat(directory.resolve("replica-1/security/tokens"))
                .content()
                .contains("kiosk")
                .doesNotContain("sell");
    }

    @Test
    void replaceNeverCreatesASuccessorWithoutTls() throws IOException {
        Files.move(directory.resolve("authority"), root.resolve("offline"));

        Invocation replace = Invocation.run(
                "replace",
                directory.toString(),
                "--replica=1",
                "--address=127.0.0.1:7100",
                "--output=" + root.resolve("successor"));

        assertThat(replace.assertExitCode(1).err()).contains("needs a certificate");
    }

    @Test
    void rootLeavesNoFileThatTheReplicaCannotRead() throws IOException {
        assumeTrue(Files.getAttribute(root, "unix:uid").equals(0), "only root can change an owner");
        Path replica = directory.resolve("replica-1");
        Files.setAttribute(replica.resolve("security/tokens"), "unix:uid", OTHER_USER_ID);
        Files.setAttribute(replica.resolve("data"), "unix:uid", OTHER_USER_ID);

        Invocation.run("token", "issue", directory.toString(), "kiosk", "--role", "read")
                .assertExitCode(0);
        Invocation forceVote = Invocation.run("force-vote", replica.toString(), "--accept-data-loss");

        assertThat(Files.getAttribute(replica.resolve("security/tokens"), "unix:uid"))
                .isEqualTo(OTHER_USER_ID);
        assertThat(forceVote.assertExitCode(1).err()).contains("run this command as user=");
    }

    private void truncateClientAddresses() throws IOException {
        for (String name : List.of("client", "client-sell", "client-read", "client-details")) {
            Path file = directory.resolve(name + ".properties");
            Files.writeString(file, Files.readString(file).replaceFirst(",.*", ""));
        }
    }

    private Invocation revokeToken(String name, String timeout) {
        return Invocation.run("token", "revoke", directory.toString(), name, "--timeout", timeout);
    }
}
