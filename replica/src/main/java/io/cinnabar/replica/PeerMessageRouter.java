package io.cinnabar.replica;

import io.cinnabar.cluster.PeerListener;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.consensus.RaftMessage;
import io.cinnabar.consensus.RaftMessageCodec;
import io.cinnabar.engine.PayloadCodec;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.recovery.Recovery;
import io.cinnabar.replica.maintenance.MemoryMonitor;
import io.cinnabar.replica.maintenance.MemoryPressure;
import io.cinnabar.replica.maintenance.PartitionPressures;
import io.cinnabar.replica.request.ProposalRouter;
import io.cinnabar.replica.state.DigestMonitor;
import io.cinnabar.replica.status.PeerCommitMonitor;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes peers' messages on the network's threads, and passes each to its component on the core thread. */
record PeerMessageRouter(
        Executor core,
        RaftEffects raftEffects,
        Recovery recovery,
        ProposalRouter proposals,
        DigestMonitor digests,
        MemoryMonitor memory,
        PeerCommitMonitor peerCommits,
        IntConsumer connectionListener,
        BiConsumer<Integer, ByteReader> monitor)
        implements PeerListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerMessageRouter.class);
    private static final PeerMessageType[] TYPES = PeerMessageType.values();

    @Override
    public void onConnected(int peerId) {
        core.execute(() -> {
            raftEffects.getPayloadResolver().onPeerConnected(peerId);
            raftEffects.getRaft().onPeerConnected(peerId);
            recovery.onPeerConnected();
            connectionListener.accept(peerId);
        });
    }

    @Override
    public void onDisconnected(int peerId) {
        core.execute(() -> {
            raftEffects.getPayloadResolver().onPeerDisconnected(peerId);
            raftEffects.getRaft().onPeerDisconnected(peerId);
            recovery.onPeerDisconnected(peerId);
        });
    }

    @Override
    public void onSuperseded() {
        core.execute(() -> raftEffects.getRaft().onSuperseded());
    }

    @Override
    public void onControlMessage(int peerId, byte[] message) {
        ByteReader reader = new ByteReader(message);
        try {
            switch (reader.readEnum(TYPES)) {
                case RAFT -> {
                    RaftMessage raftMessage = RaftMessageCodec.decode(reader);
                    core.execute(() -> raftEffects.receive(peerId, raftMessage));
                }
                case RECOVERY -> recovery.receive(peerId, reader.readBytes(reader.getRemaining()));
                case PROPOSAL -> core.execute(proposals.decodeProposal(reader));
                case SHARED_PROPOSAL -> core.execute(proposals.decodeSharedProposal(peerId, reader));
                case PATH_REPORT -> core.execute(proposals.decodePathReport(peerId, reader));
                case PAYLOAD_REQUEST -> {
                    long index = reader.readLong();
                    core.execute(() -> raftEffects.sendPayload(peerId, index));
                }
                case PAYLOAD -> {
                    byte[] payload = reader.readBytes(reader.getRemaining());
                    PayloadCodec.validate(payload);
                    core.execute(() -> raftEffects.getPayloadResolver().addPayload(payload));
                }
                case MEMORY_PRESSURE -> {
                    MemoryPressure pressure = reader.readEnum(MemoryPressure.values());
                    PartitionPressures partitions = PartitionPressures.read(reader);
                    core.execute(() -> memory.recordPeerPressure(peerId, pressure, partitions));
                }
                case COMMIT_INDEX -> {
                    long commitIndex = reader.readLong();
                    core.execute(() -> peerCommits.recordCommitIndex(peerId, commitIndex));
                }
                case MONITORING -> monitor.accept(peerId, reader);
                case DIGESTS -> {
                    List<StateDigest> peerDigests = reader.readList(StateDigest::decode);
                    core.execute(() -> digests.setPeerDigests(peerId, peerDigests));
                }
            }
        } catch (MalformedMessageException e) {
            LOGGER.warn("dropped a malformed message from peerId={}: {}", peerId, e.getMessage());
        }
    }

    @Override
    public void onBulkMessage(int peerId, byte[] message) {
        recovery.receive(peerId, message);
    }
}
