package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cinnabar.cli.support.ExitCodes;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

            assertThat(revokeToken("admin", "60s").assertExitCode(0).out()).contains("every replica refuses it");
            assertThat(Invocation.run("status", "--client", clientFile.toString())
                            .assertExitCode(ExitCodes.NOT_APPLIED)
                            .err())
                    .contains("UNAUTHENTICATED");
            assertThat(revokeToken("amdin", "1s").assertExitCode(1).err()).contains("no token has name");
        }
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

    private Invocation revokeToken(String name, String timeout) {
        return Invocation.run("token", "revoke", directory.toString(), name, "--timeout", timeout);
    }
}
