package io.cinnabar.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.consensus.Raft;
import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.consensus.RaftMetadata;
import io.cinnabar.consensus.RaftSettings;
import io.cinnabar.consensus.RestartState;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ProposalRouterTests implements PeerTransport {
    private static final int LEADER_ID = 1;
    private static final int ORIGIN_ID = 2;
    private static final int REPLICA_COUNT = 5;

    private final List<Integer> receiverIds = new ArrayList<>();

    @Test
    void largePayloadGoesToTheLeaderAndToTheRecipientsOnly() {
        PayloadResolver payloads = new PayloadResolver(Long.MAX_VALUE, this, (_, _) -> {});
        payloads.getRecipients().updateRecipients(REPLICA_COUNT, peerId -> peerId == LEADER_ID || peerId == 4);
        byte[] payload =
                Arrays.copyOf(new CommandBatch.Builder().build(7, 1), RequestSettings.DEFAULT.sharedPayloadBytes());

        createFollowerRouter(payloads).propose(EntryType.COMMANDS, payload);

        assertThat(receiverIds).containsExactly(3, 5, LEADER_ID);
    }

    @Override
    public void sendControl(int peerId, byte[] message) {
        receiverIds.add(peerId);
    }

    @Override
    public void sendBulk(int peerId, int streamIndex, byte[] message) {
        throw new AssertionError("unexpected bulk message");
    }

    /** Raft is never flushed, so it needs no output. */
    private ProposalRouter createFollowerRouter(PayloadResolver payloads) {
        RestartState state =
                new RestartState(RaftMetadata.createFormatted(REPLICA_COUNT), false, false, 0, 0, 0, List.of());
        Raft raft = new Raft(RaftSettings.DEFAULT, ORIGIN_ID, REPLICA_COUNT, 1, state, null, 1);
        raft.receive(LEADER_ID, new AppendRequest(1, 1, 0, 0, 0, 0, 0, 0, List.of()));
        DirectoryIdentity identity = new DirectoryIdentity(new UUID(1, 2), ORIGIN_ID, REPLICA_COUNT);
        ReplicaEnvironment environment =
                new ReplicaEnvironment(identity, null, null, this, null, () -> 0, () -> 0, 0, 1);
        return new ProposalRouter(environment, RequestSettings.DEFAULT, raft, payloads, new LatencyMonitor());
    }
}
