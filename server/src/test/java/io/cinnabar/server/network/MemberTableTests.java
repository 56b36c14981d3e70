package io.cinnabar.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.wire.Member;
import io.cinnabar.server.config.ClusterConfiguration;
import io.cinnabar.server.config.ReplicaAddress;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class MemberTableTests {
    private static final List<Member> FORMATTED =
            List.of(new Member(0, "a:1"), new Member(0, "b:1"), new Member(0, "c:1"));
    private static final List<Member> REPLACED =
            List.of(new Member(0, "a:1"), new Member(0, "b:1"), new Member(5, "d:1"));

    private byte[] stored = {};

    @Test
    void outdatedPeerDoesNotUndoAReplacement() {
        MemberTable table = openTable(1, 0, "a:1", "b:1", "c:1");
        table.mergeMembers(2, REPLACED);
        table.mergeMembers(2, FORMATTED);

        assertThat(table.getMembers()).isEqualTo(REPLACED);
        assertThatThrownBy(() -> openTable(1, 0, "a:1", "b:1", "c:1").mergeMembers(3, FORMATTED))
                .hasMessageContaining("replaced by the machine at address=d:1");
    }

    @Test
    void editedConfigurationOverridesTheStoredAddressButNotTheGeneration() {
        openTable(1, 0, "a:1", "b:1", "c:1").mergeMembers(3, REPLACED);

        assertThat(openTable(1, 0, "x:1", "y:1", "z:1").getMembers())
                .containsExactly(new Member(0, "x:1"), new Member(0, "y:1"), new Member(5, "z:1"));
    }

    @Test
    void successorMayUseTheDataDirectoryOfItsPredecessor() {
        assertThatThrownBy(() -> openTable(3, 0, "a:1", "b:1", "c:1").mergeMembers(1, REPLACED))
                .hasMessageContaining("cannot run again");

        assertThat(openTable(3, 5, "a:1", "b:1", "d:1").getMembers()).isEqualTo(REPLACED);
    }

    private MemberTable openTable(int replicaId, long generation, String... addresses) {
        ClusterConfiguration cluster = new ClusterConfiguration(
                new UUID(1, 2), Stream.of(addresses).map(ReplicaAddress::parse).toList());
        return new MemberTable(cluster, replicaId, generation, stored, content -> stored = content, Runnable::run);
    }
}
