package io.cinnabar.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.ReplicaStatus.Role;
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

    private static MemberStatus createMember(int replicaId, Role role, long term) {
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
                ReplicaHealth.fromFlags(true, true, "0.2.0"));
        return new MemberStatus(replicaId, "a", status, null);
    }
}
