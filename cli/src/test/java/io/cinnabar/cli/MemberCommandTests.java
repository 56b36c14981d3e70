package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.cli.server.StartCommand;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.server.AbstractServer;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.transport.RemovedReplicaException;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Changes the voters of a cluster of three with TLS, in this process. */
class MemberCommandTests {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    private final List<ReplicaAddress> addresses = EmbeddedCluster.findFreeAddresses(7);
    private final Map<Integer, AbstractServer> serversById = new HashMap<>();
    private CinnabarClient client;

    @BeforeEach
    void startCluster() throws IOException {
        ClusterFormatter.format(directory, addresses.subList(0, 3), true);
        startReplicas(1, 2, 3);
        client = CinnabarClient.connect(ClientSettings.load(directory.resolve("client.properties")).toBuilder()
                .requestTimeout(TIMEOUT)
                .build());
        SoldSeats.sell(client, 0, 5);
    }

    @AfterEach
    void stopCluster() {
        client.close();
        serversById.values().forEach(AbstractServer::close);
    }

    @Test
    void clientsReadersAndBackupsFollowTheMoveOfAllVoters() throws IOException {
        int readerId = ReaderIds.toMemberId(1);
        runMember("add", "--reader", formatAddress(7)).assertExitCode(0);
        serversById.put(readerId, parseStart("reader-1").startReader());
        runOnCluster("status", "--wait", "--readers=1").assertExitCode(0);

        runMember(
                        "add",
                        formatAddress(4),
                        formatAddress(5),
                        formatAddress(6),
                        "--replaces=1",
                        "--replaces=2",
                        "--replaces=3")
                .assertExitCode(0);
        startReplicas(4, 5, 6);
        assertThat(runMember("remove", "1", "2", "replica-3").assertExitCode(0).out())
                .contains("[4, 5, 6]");
        for (int replicaId = 1; replicaId <= 3; replicaId++) {
            assertThat(serversById.get(replicaId).getFailure())
                    .succeedsWithin(TIMEOUT)
                    .isInstanceOf(RemovedReplicaException.class);
            serversById.remove(replicaId).close();
        }

        SoldSeats.sell(client, 5, 10);
        SoldSeats.assertSoldExactly(client, 10);
        assertThat(client.getMembersById().join()).containsOnlyKeys(4, 5, 6);
        assertThat(Polling.waitForResult(
                                "the reader answers",
                                () -> client.submitTo(readerId, new Query.GetDeparture(SoldSeats.getDeparture(9))))
                        .isAccepted())
                .isTrue();
        assertThatThrownBy(() -> startReplicas(1)).hasMessageContaining("replicaId=1 was removed");
        assertThat(directory.resolve("replica-4/cinnabar.properties")).content().contains("replicas=-,-,-,4=");
        runOnCluster(
                        "backup",
                        directory.resolve("replica-5").toString(),
                        directory.resolve("moved.backup").toString())
                .assertExitCode(0);
        try (InProcessCluster restored = InProcessCluster.restore(
                        directory.resolve("restored"),
                        "--from",
                        directory.resolve("moved.backup").toString());
                CinnabarClient restoredClient = CinnabarClient.connect(ClientSettings.load(restored.getClientFile()))) {
            SoldSeats.assertSoldExactly(restoredClient, 10);
        }
    }

    @Test
    void changeThatWaitsCanBeRepeatedOrCancelled() throws IOException {
        runMember("add", formatAddress(4), formatAddress(5)).assertExitCode(0);
        assertThat(runMember("add", formatAddress(4), formatAddress(5))
                        .assertExitCode(0)
                        .out())
                .contains("replica-4", "replica-5");
        startReplicas(4);
        assertThat(runMember("add", formatAddress(6), formatAddress(7))
                        .assertExitCode(1)
                        .err())
                .contains("is in progress");
        assertThat(runOnCluster("status").out()).contains("changing to [1, 2, 3, 4, 5], in the phase learning");
        assertThat(runOnCluster("member", "list").out())
                .containsPattern("replica-5 +learner .*(not started|unreachable)");

        assertThat(runMember("cancel").assertExitCode(0).out()).contains("[1, 2, 3]");

        assertThat(serversById.get(4).getFailure()).succeedsWithin(TIMEOUT);
        assertThat(runMember("add", formatAddress(5), "--replaces=3")
                        .assertExitCode(0)
                        .out())
                .contains("replica-6");
    }

    @Test
    void learnersCountInNoMajorityOfAnArchiveOrOfAReadersRemoval() throws Exception {
        runMember("add", "--reader", formatAddress(7)).assertExitCode(0);
        runMember("add", formatAddress(4), formatAddress(5)).assertExitCode(0);
        startReplicas(4);
        Polling.waitUntil(
                "the learner is a member",
                () -> runOnCluster("status").out().contains(addresses.get(3).toString()));
        serversById.remove(4).close();
        serversById.remove(3).close();

        ArchiveTests.runArchiver(
                ClientSettings.load(directory.resolve("client.properties")), directory.resolve("archive"), () -> {});
        runMember("remove", "reader-1").assertExitCode(0);
    }

    @Test
    void archiverSkipsAReplicaThatLacksItsToken() throws Exception {
        serversById.remove(1).close();
        Path tokensFile = directory.resolve("replica-1/security/tokens");
        byte[] formerTokens = Files.readAllBytes(tokensFile);
        Path clientFile = CredentialIssuer.open(directory).issueToken("archiver", Role.ADMIN);
        Files.write(tokensFile, formerTokens);
        for (int replicaId = 2; replicaId <= 3; replicaId++) {
            serversById.remove(replicaId).close();
            startReplicas(replicaId);
        }
        SoldSeats.sell(client, 5, 6);
        startReplicas(1);

        ArchiveTests.runArchiver(ClientSettings.load(clientFile), directory.resolve("archive"), () -> {});
    }

    @Test
    void revocationDuringAChangeWaitsOnlyForTheUnstartedReplica() throws IOException {
        runMember("add", formatAddress(4), formatAddress(5)).assertExitCode(0);
        startReplicas(4);

        Invocation incomplete = Invocation.run("token", "revoke", directory.toString(), "read", "--timeout=1s");

        assertThat(incomplete.assertExitCode(1).err())
                .contains("replica 5 at %s did not answer".formatted(addresses.get(4)))
                .doesNotContain("cluster.properties");
        startReplicas(5);
        Invocation.run("token", "revoke", directory.toString(), "read", "--timeout=60s")
                .assertExitCode(0);
    }

    @Test
    void forcedVoteAfterAChangeNeedsTheVotersThatTheDiskKnows() throws IOException {
        runMember("add", formatAddress(4), "--replaces=3").assertExitCode(0);
        startReplicas(4);
        runMember("remove", "3").assertExitCode(0);
        serversById.remove(1).close();

        assertThat(runForceVote().assertExitCode(1).err()).contains("voters=[1, 2, 4]");
        runForceVote("--voters=1,2,3").assertExitCode(1);
        runForceVote("--voters=1,2,4").assertExitCode(0);
    }

    @Test
    void invalidChangesAreRefusedAndCreateNothing() {
        assertThat(runMember("add", formatAddress(4)).assertExitCode(1).err()).contains("3, 5 or 7 voters");
        assertThat(runMember("add", formatAddress(2), "--replaces=1")
                        .assertExitCode(1)
                        .err())
                .contains("distinct addresses");
        assertThat(runMember("add", formatAddress(4), "--replaces=9")
                        .assertExitCode(1)
                        .err())
                .contains("not among voters");
        assertThat(runMember("add", formatAddress(4), "--replaces=1", "--site=a")
                        .assertExitCode(1)
                        .err())
                .contains("needs the sites");
        assertThat(runMember("remove", "1", "2").assertExitCode(1).err()).contains("3, 5 or 7 voters");
        assertThat(runMember("remove", "9").assertExitCode(1).err()).contains("not among voters");
        assertThat(runMember("cancel").assertExitCode(1).err()).contains("no change is in progress");

        assertThat(directory.resolve("replica-4")).doesNotExist();
        runOnCluster("status", "--wait").assertExitCode(0);
    }

    private String formatAddress(int number) {
        return "--address=" + addresses.get(number - 1);
    }

    private void startReplicas(int... replicaIds) throws IOException {
        for (int replicaId : replicaIds) {
            serversById.put(replicaId, parseStart("replica-" + replicaId).startServer());
        }
    }

    private StartCommand parseStart(String name) {
        return CommandLine.populateCommand(
                new StartCommand(), directory.resolve(name).toString(), "--workers", "1");
    }

    private Invocation runMember(String name, String... options) {
        return runCommand(List.of("member", name, directory.toString()), List.of(options));
    }

    private Invocation runForceVote(String... options) {
        return runCommand(
                List.of("force-vote", directory.resolve("replica-1").toString(), "--accept-data-loss"),
                List.of(options));
    }

    private Invocation runOnCluster(String... arguments) {
        return runCommand(
                List.of(arguments),
                List.of("--client", directory.resolve("client.properties").toString()));
    }

    private static Invocation runCommand(List<String> arguments, List<String> options) {
        return Invocation.run(
                Stream.concat(arguments.stream(), options.stream()).toArray(String[]::new));
    }
}
