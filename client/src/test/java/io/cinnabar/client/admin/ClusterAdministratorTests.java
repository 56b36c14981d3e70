package io.cinnabar.client.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.ReplicaStatus.Role;
import io.cinnabar.protocol.admin.SalesState;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterAdministratorTests {
    private static final MemberStatus LEADER = createMember(1, Role.LEADER, 4);
    private static final MemberStatus UNREACHABLE = new MemberStatus(3, "c", null, "no answer");

    @Test
    void leaderCountsOnlyWithAMajorityInItsTerm() {
        assertThat(ClusterAdministrator.findConfirmedLeader(
                        List.of(LEADER, createMember(2, Role.FOLLOWER, 4), UNREACHABLE)))
                .contains(LEADER.status());
        assertThat(ClusterAdministrator.findConfirmedLeader(
                        List.of(LEADER, createMember(2, Role.FOLLOWER, 5), UNREACHABLE)))
                .isEmpty();
    }

    @Test
    void upgradeIsNotFinalizedOnAFullDisk() {
        MemberStatus running = createUpgradedMember(1, SalesState.RUNNING);
        assertThat(ClusterAdministrator.chooseFinalVersion(
                        List.of(running, createUpgradedMember(2, SalesState.RUNNING))))
                .isEqualTo(8);
        assertThatThrownBy(() -> ClusterAdministrator.chooseFinalVersion(
                        List.of(running, createUpgradedMember(2, SalesState.DISK_FULL))))
                .hasMessageContaining("DISK_FULL");
    }

    @Test
    void waitForHealthOutlastsTheRequestTimeoutWhileNoReplicaAnswers() throws Exception {
        Duration waitTimeout = Duration.ofSeconds(2);
        try (ServerSocket silentReplica = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                CinnabarClient client = CinnabarClient.connect(ClientSettings.builder()
                        .addresses(List.of("127.0.0.1:" + silentReplica.getLocalPort()))
                        .requestTimeout(Duration.ofMillis(100))
                        .build())) {
            long startNanos = System.nanoTime();
            assertThatThrownBy(new ClusterAdministrator(client, waitTimeout)::waitUntilHealthy)
                    .cause()
                    .hasMessageContaining("TIMEOUT");
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(waitTimeout);
        }
    }

    @Test
    void everyVoterIdCanBeAdministered() throws Exception {
        try (ServerSocket silentReplica = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                CinnabarClient client = CinnabarClient.connect(ClientSettings.builder()
                        .addresses(List.of("127.0.0.1:" + silentReplica.getLocalPort()))
                        .build())) {
            assertThatCode(() -> client.administer(254, AdminRequest.GET_STATUS))
                    .doesNotThrowAnyException();
            assertThatThrownBy(() -> client.administer(255, AdminRequest.GET_STATUS))
                    .hasMessageContaining("outside 1..254");
        }
    }

    private static MemberStatus createUpgradedMember(int replicaId, SalesState sales) {
        return createMember(
                replicaId,
                Role.FOLLOWER,
                4,
                new ReplicaHealth(
                        sales,
                        true,
                        false,
                        ReplicaHealth.NO_CERTIFICATE,
                        "next",
                        0,
                        false,
                        false,
                        0,
                        List.of(),
                        new VersionRange(7, 8),
                        "",
                        false,
                        null));
    }

    private static MemberStatus createMember(int replicaId, Role role, long term) {
        return createMember(replicaId, role, term, ReplicaHealth.fromFlags(true, true, "0.2.0"));
    }

    private static MemberStatus createMember(int replicaId, Role role, long term, ReplicaHealth health) {
        ReplicaStatus status = new ReplicaStatus(
                replicaId,
                role,
                term,
                1,
                true,
                true,
                9,
                9,
                9,
                0,
                0,
                0,
                false,
                0,
                0,
                0,
                0,
                List.of(),
                RecoveryStatus.NONE,
                health);
        return new MemberStatus(replicaId, "a", status, null);
    }
}
