package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.protocol.wire.ServingState;
import io.cinnabar.protocol.wire.Welcome;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MembershipTests {
    private static final List<String> FORMATTED = List.of("a:1", "b:1", "c:1");

    private final Membership membership =
            new Membership(ClientSettings.builder().addresses(FORMATTED).build(), new Random(1));

    @Test
    void replicaFromBeforeAChangeIsRefused() {
        Endpoint endpoint = membership.getEndpoints().get(0);
        membership.recordWelcome(endpoint, createWelcome(createMovedList(1)));

        assertThatThrownBy(() -> membership.recordWelcome(endpoint, createWelcome(MemberList.createInitial(FORMATTED))))
                .hasMessageContaining("changeCount=1");
        membership.recordMembers(MemberList.createInitial(FORMATTED));

        assertThat(membership.getMembers()).containsOnlyKeys(1, 2, 4);
    }

    @Test
    void endpointsOfRemovedReplicasAreReused() {
        for (int changeCount = 1; changeCount <= 2 * Membership.MAX_ENDPOINT_COUNT; changeCount++) {
            membership.recordMembers(
                    MemberList.decode(createMovedList(changeCount).encode()));
            assertThat(membership.listCandidates(3 + changeCount)).anyMatch(endpoint -> endpoint.replicaId > 3);
            membership.getEndpoints().stream()
                    .filter(endpoint -> endpoint.isRetired)
                    .forEach(endpoint -> endpoint.enterState(Endpoint.State.DISCONNECTED, Endpoint.NEVER));
        }

        assertThat(membership.getEndpoints()).hasSize(5);
    }

    private static MemberList createMovedList(int changeCount) {
        return new MemberList(
                changeCount, new TreeMap<>(Map.of(1, "a:1", 2, "b:1", 3 + changeCount, "moved:" + changeCount)));
    }

    private static Welcome createWelcome(MemberList members) {
        return Welcome.decode(
                new Welcome(new UUID(1, 1), 1, Role.ADMIN, new ServingState(true, 1), members, "").encode());
    }
}
