package io.cinnabar.server.runtime;

import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.PeerListener;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.consensus.RaftMessageCodec;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import java.time.Duration;

/** Follows the leader's heartbeats in place of a replica that cannot start, and answers nothing. Thread-safe. */
public final class CommitWitness implements PeerListener {
    /** Far longer than a leader outlasts its majority, or than an earlier acknowledgement can take to commit. */
    private static final Duration WAIT = Duration.ofSeconds(18);

    private static final Duration OBSERVATION = Duration.ofSeconds(2);

    private long commitIndex;

    /** Blocks for 20 s, and returns whether entries were committed at the end of that time. */
    public boolean waitForCommits() {
        try {
            Thread.sleep(WAIT);
            long earlierIndex = getCommitIndex();
            Thread.sleep(OBSERVATION);
            return earlierIndex > 0 && getCommitIndex() > earlierIndex;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private synchronized long getCommitIndex() {
        return commitIndex;
    }

    @Override
    public synchronized void onControlMessage(int peerId, byte[] message) {
        ByteReader reader = new ByteReader(message);
        try {
            if (reader.readEnum(PeerMessageType.values()) != PeerMessageType.RAFT) {
                return;
            }
            Membership.decode(reader);
            if (RaftMessageCodec.decode(reader) instanceof AppendRequest request) {
                commitIndex = Math.max(commitIndex, request.commitIndex());
            }
        } catch (MalformedMessageException _) {
            // The next heartbeat carries the commit index too.
        }
    }

    @Override
    public void onConnected(int peerId) {}

    @Override
    public void onDisconnected(int peerId) {}

    @Override
    public void onBulkMessage(int peerId, byte[] message) {}
}
