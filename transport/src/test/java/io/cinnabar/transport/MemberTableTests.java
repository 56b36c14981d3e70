package io.cinnabar.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.cluster.ClaimKind;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.Member;
import io.cinnabar.protocol.wire.PeerHello;
import io.cinnabar.protocol.wire.ProcessClaim;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class MemberTableTests {
    private static final List<Member> FORMATTED =
            List.of(new Member(0, "a:1"), new Member(0, "b:1"), new Member(0, "c:1"));
    private static final List<Member> REPLACED =
            List.of(new Member(0, "a:1"), new Member(0, "b:1"), new Member(5, "d:1"));

    private static final ClusterConfiguration CLUSTER = new ClusterConfiguration(
            new UUID(1, 2),
            Stream.of("a:1", "b:1", "c:1").map(ReplicaAddress::parse).toList());

    private byte[] stored = {};
    private long lastProcessId;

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
    void addedReplicaAndItsClaimAreStoredBeforeAnyMembershipListsThem() {
        ProcessClaim claim = ProcessClaim.NONE.takeOver(7, 1_000);
        List<Member> grown = new ArrayList<>(FORMATTED);
        grown.addAll(List.of(Member.UNKNOWN, new Member(9, "e:1", claim)));
        openTable(1, 0, "a:1", "b:1", "c:1").mergeMembers(5, grown);

        MemberTable table = openTable(1, 0, "a:1", "b:1", "c:1");
        table.mergeMembers(2, FORMATTED);

        assertThat(table.getMembers()).isEqualTo(grown);
        assertThat(table.listMembers(Membership.createInitial(3)).listAddresses())
                .containsExactly("a:1", "b:1", "c:1");
    }

    @Test
    void tombstoneRefusesEveryGenerationAndStopsItsReplicaForEver() {
        MemberTable table = openTable(1, 0, "a:1", "b:1", "c:1");
        table.removeReplicas(ReplicaSet.of(3));
        assertThatThrownBy(() -> openTable(1, 0, "a:1", "b:1", "x:1").mergeMembers(3, REPLACED))
                .hasMessageContaining("replicaId=3 was removed");

        stored = new byte[0];
        assertThatThrownBy(() -> openTable(3, 0, "a:1", "b:1", "c:1").mergeMembers(1, table.getMembers()))
                .isInstanceOf(RemovedReplicaException.class);
        assertThatThrownBy(() -> openTable(3, 9, "a:1", "b:1", "c:1")).isInstanceOf(RemovedReplicaException.class);
    }

    @Test
    void helloWithEveryIdUsedFitsInAHandshake() {
        MemberTable table = openTable(1, 0, "a:1", "b:1", "c:1");
        table.removeReplicas(ReplicaSet.createRange(ReplicaSet.MAX_ID).without(1));

        byte[] hello = table.createHello(2, 0).encode();

        assertThat(hello).hasSizeLessThan(Frame.MAX_HANDSHAKE_BYTES / 8);
        assertThat(PeerHello.decode(hello).members()).isEqualTo(table.getMembers());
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

    @Test
    void claimIsAnnouncedOnlyOnceItIsStored() {
        List<Runnable> storeTasks = new ArrayList<>();
        MemberTable table = new MemberTable(CLUSTER, 2, 0, stored, _ -> {}, storeTasks::add);

        table.claimReplicaId(ClaimKind.RESUME);

        assertThat(table.isDurable()).isFalse();
        assertThat(table.createHello(1, 0).hasClaim()).isFalse();
        storeTasks.getFirst().run();
        assertThat(table.isDurable()).isTrue();
        assertThat(table.createHello(1, 0).hasClaim()).isTrue();
    }

    @Test
    void originalIsRefusedAfterARestartOfThePeerAndByAPeerThatNeverMetTheCopy() {
        Machine original = new Machine(2).start(ClaimKind.RESUME);
        Machine copy = original.copyDirectory().start(ClaimKind.TAKE_OVER);
        Machine first = new Machine(1).start(ClaimKind.RESUME);
        Machine third = new Machine(3).start(ClaimKind.RESUME);
        PeerHello originalHello = original.table.createHello(3, 0);
        third.table.acceptHello(originalHello);

        first.receiveHello(copy);
        third.receiveHello(first.start(ClaimKind.RESUME));

        assertThat(third.table.isFenced(originalHello)).isTrue();
        assertThatThrownBy(() -> third.receiveHello(original)).hasMessageContaining("superseded");
        assertThatThrownBy(() -> original.receiveHello(third)).hasMessageContaining("run only one of the two");
        assertThat(original.start(ClaimKind.RESUME).supersessionCount).isEqualTo(1);
        assertThat(original.table.createHello(3, 0).hasClaim()).isFalse();
    }

    @Test
    void rolledBackDirectoryIsSupersededAndThenTakesOver() {
        Machine machine = new Machine(2).start(ClaimKind.RESUME);
        Machine rolledBack = machine.copyDirectory();
        Machine peer = new Machine(1).start(ClaimKind.RESUME);
        peer.receiveHello(machine.start(ClaimKind.RESUME).start(ClaimKind.RESUME));

        rolledBack.start(ClaimKind.RESUME).receiveHello(peer);
        assertThat(rolledBack.supersessionCount).isEqualTo(1);
        rolledBack.table.claimReplicaId(ClaimKind.TAKE_OVER);

        peer.receiveHello(rolledBack);
        assertThat(peer.table.getMembers().get(1).claim().processId()).isEqualTo(rolledBack.processId);
    }

    @Test
    void ordinaryRestartOfAPeerIsAdmittedWithoutAWrite() {
        Machine machine = new Machine(2).start(ClaimKind.RESUME);
        Machine peer = new Machine(1).start(ClaimKind.RESUME);
        byte[] content = peer.content;

        for (int startCount = 0; startCount < 3; startCount++) {
            peer.receiveHello(machine.start(ClaimKind.RESUME));
            machine.receiveHello(peer);
            assertThat(machine.supersessionCount).isZero();
        }

        assertThat(peer.content).isSameAs(content);
    }

    @Test
    void alternatingAddressesOfAPeerHoldNoMessageAndShareOneWrite() {
        List<Runnable> storeTasks = new ArrayList<>();
        MemberTable table = new MemberTable(CLUSTER, 1, 0, stored, content -> stored = content, storeTasks::add);

        for (String address : List.of("x:1", "b:1", "x:1")) {
            table.mergeMembers(2, List.of(FORMATTED.get(0), new Member(0, address), FORMATTED.get(2)));
        }

        assertThat(table.isDurable()).isTrue();
        assertThat(storeTasks).hasSize(1);
        storeTasks.getFirst().run();
        assertThat(openTable(1, 0, "a:1", "b:1", "c:1").getMembers()).contains(new Member(0, "x:1"));
    }

    @Test
    void tableOfTheFirstVersionKeepsItsReplacement() {
        ByteWriter writer = new ByteWriter();
        for (int index = 0; index < REPLACED.size(); index++) {
            writer.writeLong(REPLACED.get(index).generation())
                    .writeString(REPLACED.get(index).address())
                    .writeString(FORMATTED.get(index).address());
        }
        stored = writer.finish();

        assertThat(openTable(1, 0, "a:1", "b:1", "c:1").getMembers()).isEqualTo(REPLACED);
    }

    /** A directory and its current process. Process ids fall and the clock stands, so neither orders the claims. */
    private final class Machine {
        final int replicaId;
        byte[] content = {};
        MemberTable table;
        long processId;
        int supersessionCount;

        Machine(int replicaId) {
            this.replicaId = replicaId;
        }

        Machine start(ClaimKind kind) {
            processId = --lastProcessId;
            supersessionCount = 0;
            table = new MemberTable(
                    CLUSTER,
                    replicaId,
                    0,
                    content,
                    bytes -> content = bytes,
                    Runnable::run,
                    processId,
                    () -> 0,
                    ClusterVersion.createUnstored());
            table.setListeners(() -> {}, () -> supersessionCount++);
            table.claimReplicaId(kind);
            return this;
        }

        Machine copyDirectory() {
            Machine copy = new Machine(replicaId);
            copy.content = content;
            return copy;
        }

        void receiveHello(Machine sender) {
            table.acceptHello(sender.table.createHello(replicaId, 0));
        }
    }

    private MemberTable openTable(int replicaId, long generation, String... addresses) {
        ClusterConfiguration cluster = new ClusterConfiguration(
                new UUID(1, 2), Stream.of(addresses).map(ReplicaAddress::parse).toList());
        return new MemberTable(cluster, replicaId, generation, stored, content -> stored = content, Runnable::run);
    }
}
