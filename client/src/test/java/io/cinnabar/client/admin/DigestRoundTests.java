package io.cinnabar.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.admin.ClusterAdministrator.DigestComparison;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.StateDigest;
import java.util.List;
import org.junit.jupiter.api.Test;

class DigestRoundTests {
    private static final long CHECKPOINT_INDEX = 11;
    private static final StateDigest REQUESTED = new StateDigest(12, 5, 100);
    private static final StateDigest LATER = new StateDigest(90, 5, 200);

    private final DigestRound round = new DigestRound(10, List.of(createMember(1, 0), createMember(2, 3)));

    @Test
    void repairThatErasesADigestFailsTheVerification() {
        round.addStatuses(List.of(createMember(1, 0, REQUESTED), createMember(2, 4)));
        assertThat(round.isFinished()).isTrue();
        round.addStatuses(List.of(createMember(1, 0, REQUESTED, LATER), createMember(2, 4, LATER)));

        DigestComparison comparison = round.findComparison().orElseThrow();

        assertThat(comparison.isVerified()).isFalse();
        assertThat(comparison.repairedReplicaIds()).containsExactly(2);
    }

    @Test
    void differenceOutlastsLaterDigestsThatAgree() {
        round.addStatuses(List.of(createMember(1, 0), createMember(2, 3, new StateDigest(12, 5, 101))));
        round.addStatuses(List.of(createMember(1, 0, REQUESTED, LATER), createMember(2, 3, LATER)));

        assertThat(round.findComparison().orElseThrow().hasMismatch()).isTrue();
    }

    @Test
    void equalDigestsOfACheckpointVerifyNothing() {
        StateDigest stored = new StateDigest(CHECKPOINT_INDEX, 5, 100);
        round.addStatuses(List.of(createMember(1, 0, stored), createMember(2, 3, stored)));
        assertThat(round.isFinished()).isFalse();

        round.addStatuses(List.of(createMember(1, 0, stored, REQUESTED), createMember(2, 3, stored, REQUESTED)));

        assertThat(round.findComparison().orElseThrow().isVerified()).isTrue();
    }

    private static MemberStatus createMember(int replicaId, int repairCount, StateDigest... digests) {
        ReplicaStatus status = new ReplicaStatus(
                replicaId,
                ReplicaStatus.Role.FOLLOWER,
                1,
                1,
                true,
                true,
                9,
                9,
                9,
                0,
                0,
                CHECKPOINT_INDEX,
                false,
                0,
                0,
                repairCount,
                0,
                List.of(digests),
                RecoveryStatus.NONE,
                ReplicaHealth.fromFlags(true, true, "0.4.0"));
        return new MemberStatus(replicaId, "a", status, null);
    }
}
