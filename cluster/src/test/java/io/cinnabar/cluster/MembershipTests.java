package io.cinnabar.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MembershipTests {
    private static final Membership INITIAL = Membership.createInitial(3);

    @Test
    void quorumsOfSuccessiveMembershipsIntersect() {
        List<Membership> memberships = listChange(ReplicaSet.of(3, 4, 5, 6, 7));

        for (int index = 1; index < memberships.size(); index++) {
            for (int mask = 0; mask < 256; mask++) {
                int ids = mask;
                assertThat(memberships.get(index - 1).isQuorum(id -> (ids >> id & 1) == 1)
                                && memberships.get(index).isQuorum(id -> (ids >> id & 1) == 0))
                        .isFalse();
            }
            assertThat(memberships.get(index).isNewerThan(memberships.get(index - 1)))
                    .isTrue();
        }
    }

    @Test
    void onlyTheEndOfAChangeRemovesIds() {
        List<Membership> memberships = listChange(ReplicaSet.of(2, 3, 6));

        assertThat(memberships.subList(0, 4))
                .allMatch(membership -> membership.getRemovedIds().isEmpty());
        assertThat(memberships.getLast().getRemovedIds()).isEqualTo(ReplicaSet.of(1, 4, 5));
        assertThat(memberships.getLast().getChangeCount()).isEqualTo(1);
    }

    @Test
    void everyPhaseSurvivesItsEncodings() {
        for (Membership membership : listChange(ReplicaSet.of(1, 2, ReplicaSet.MAX_ID))) {
            assertThat(Membership.decode(
                            new ByteReader(membership.encode(new ByteWriter()).finish())))
                    .isEqualTo(membership);
            assertThat(Membership.fromStatus(membership.toStatus())).isEqualTo(membership);
        }
    }

    @Test
    void impossibleChangesAreRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> INITIAL.requestVoters(1, ReplicaSet.createRange(4)))
                .withMessageContaining("3, 5 or 7");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> INITIAL.requestVoters(1, ReplicaSet.of(1)))
                .withMessageContaining("3, 5 or 7");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Membership.createInitial(1).requestVoters(1, ReplicaSet.createRange(3)))
                .withMessageContaining("single replica");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> listChange(ReplicaSet.createRange(5)).get(2).requestVoters(1, INITIAL.getVoters()))
                .withMessageContaining("in progress");
    }

    @Test
    void settingsListRemovedAndAddedReplicas() {
        ClusterConfiguration cluster =
                ClusterConfiguration.parse(new UUID(1, 2), List.of("a:1", " - ", "c:1", "7=d:1"));

        assertThat(cluster.formattedCount()).isEqualTo(3);
        assertThat(cluster.getReplicaIds()).isEqualTo(ReplicaSet.of(1, 3, 7));
        assertThat(cluster.formatReplicas()).isEqualTo("a:1,-,c:1,7=d:1");
        assertThat(cluster.formatAddresses()).isEqualTo("a:1,c:1,d:1");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ClusterConfiguration.parse(new UUID(1, 2), List.of("a:1", "b:1", "c:1", "2=d:1")))
                .withMessageContaining("ascending ids");
    }

    private static List<Membership> listChange(ReplicaSet targetVoters) {
        List<Membership> memberships = new ArrayList<>(List.of(INITIAL, INITIAL.requestVoters(1, targetVoters)));
        while (memberships.size() < 5) {
            memberships.add(memberships.getLast().advance());
        }
        return memberships;
    }
}
