package io.cinnabar.server.replica;

import io.cinnabar.consensus.Raft;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.recovery.RecoveryHost;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of {@link RecoveryHost} that is Raft and the network, which recovery does not depend on directly. */
abstract class RaftRecoveryHost implements RecoveryHost {
    private final Raft raft;
    private final PeerTransport transport;
    private final ProposalRouter proposals;

    RaftRecoveryHost(Raft raft, PeerTransport transport, ProposalRouter proposals) {
        this.raft = raft;
        this.transport = transport;
        this.proposals = proposals;
    }

    @Override
    public void sendControl(int peerId, byte[] message) {
        ByteWriter writer = new ByteWriter(1 + message.length).writeEnum(PeerMessageType.RECOVERY);
        transport.sendControl(peerId, writer.writeBytes(message).finish());
    }

    @Override
    public void sendBulk(int peerId, int streamIndex, byte[] message) {
        transport.sendBulk(peerId, streamIndex, message);
    }

    @Override
    public boolean arePeersOnThisMachine() {
        return transport.arePeersOnThisMachine();
    }

    @Override
    public void proposeSnapshotMarker(byte[] payload) {
        proposals.propose(EntryType.SNAPSHOT, payload);
    }

    @Override
    public long getTerm() {
        return raft.getTerm();
    }

    @Override
    public int getLeaderId() {
        return raft.getLeaderId();
    }

    @Override
    public long getCommitIndex() {
        return raft.getCommitIndex();
    }

    @Override
    public long getLeaderCommitIndex() {
        return raft.getLeaderCommitIndex();
    }

    @Override
    public boolean isBehindLeaderTail() {
        return raft.isBehindLeaderTail();
    }

    @Override
    public @Nullable LogEntry getCachedEntry(long index) {
        return raft.getEntry(index);
    }

    @Override
    public long getSyncedIndex() {
        return raft.getSyncedIndex();
    }

    @Override
    public void observeTerm(long term) {
        raft.observeTerm(term);
    }

    @Override
    public boolean appendCommitted(long sourceTerm, List<LogEntry> entries) {
        return raft.appendCommitted(sourceTerm, entries);
    }

    @Override
    public void installSnapshot(long sourceTerm, LogPoint point) {
        raft.installSnapshot(sourceTerm, point);
    }

    @Override
    public void setCatchingUp(boolean isCatchingUp) {
        raft.setCatchingUp(isCatchingUp);
    }
}
