package io.cinnabar.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.AdminRequest.Action;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaRegistryTests {
    private final List<Runnable> coreTasks = new ArrayList<>();
    private final ReplicaRegistry registry = new ReplicaRegistry(coreTasks::add, null, null, null, () -> false);
    private final PeerMessageRouter router = registry.getPeerRouter();
    private final List<String> events = new ArrayList<>();

    @Test
    void messageIsDecodedAtOnceAndHandledOnTheCoreThread() {
        router.registerDecoder(PeerMessageType.COMMIT_INDEX, (peerId, body) -> {
            long index = body.readLong();
            events.add("decoded");
            return () -> events.add(peerId + ":" + index);
        });
        router.onControlMessage(
                2,
                new ByteWriter()
                        .writeEnum(PeerMessageType.COMMIT_INDEX)
                        .writeLong(7)
                        .finish());
        assertThat(events).containsExactly("decoded");
        coreTasks.forEach(Runnable::run);
        assertThat(events).containsExactly("decoded", "2:7");
    }

    @Test
    void messageWithoutAReceiverIsDropped() {
        router.onControlMessage(
                2, new ByteWriter().writeEnum(PeerMessageType.DIGESTS).finish());
        assertThat(coreTasks).isEmpty();
    }

    @Test
    void secondRegistrationIsRefused() {
        router.registerReceiver(PeerMessageType.RAFT, (peerId, body) -> {});
        registry.registerAdminAction(Action.CHECKPOINT, _ -> {});
        assertThatThrownBy(() -> router.registerReceiver(PeerMessageType.RAFT, (peerId, body) -> {}))
                .hasMessageContaining("type=RAFT");
        assertThatThrownBy(() -> registry.registerAdminAction(Action.CHECKPOINT, _ -> {}))
                .hasMessageContaining("action=CHECKPOINT");
    }

    @Test
    void adminActionReachesOnlyItsHandler() {
        registry.registerAdminAction(Action.TRANSFER_LEADERSHIP, argument -> events.add("to " + argument));
        registry.startAdminAction(AdminRequest.GET_STATUS, () -> {});
        registry.startAdminAction(new AdminRequest(Action.TRANSFER_LEADERSHIP, 3), () -> {});
        assertThat(events).containsExactly("to 3");
    }

    @Test
    void statusListsOnlyCurrentWarnings() {
        registry.addStatusWarning(() -> null);
        registry.addStatusWarning(() -> "The link is slow.");
        assertThat(registry.listStatusWarnings()).containsExactly("The link is slow.");
    }
}
