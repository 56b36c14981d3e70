package io.cinnabar.server.replica;

import io.cinnabar.consensus.Raft;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Carries an entry from any replica to the leader's log, at most once for each call of {@link #propose}. Confined to
 * the core thread.
 */
final class ProposalRouter {
    private static final int HEADER_BYTES = 2 + 3 * Long.BYTES + Integer.BYTES;
    private static final long MAX_QUEUED_BYTES = 64L << 20;
    private static final EntryType[] ENTRY_TYPES = EntryType.values();

    private record Proposal(int senderId, EntryType type, byte[] payload) {}

    private final int replicaId;
    private final int replicaCount;
    private final long incarnation;
    private final int sharedPayloadBytes;
    private final PayloadResolver payloads;
    private final Raft raft;
    private final PeerTransport transport;
    private final BatchPacer pacer;
    private long sentCount;

    // The leader's state, valid for one term.
    private final ArrayDeque<Proposal> queue = new ArrayDeque<>();
    private final Map<Long, Long> lastNumberByIncarnation = new HashMap<>();
    private final Set<PayloadId> queuedPayloadIds = new HashSet<>();
    private long queuedBytes;
    private long term;

    ProposalRouter(
            ReplicaEnvironment environment,
            RequestSettings settings,
            Raft raft,
            PayloadResolver payloads,
            LatencyMonitor latencyMonitor) {
        this.replicaId = environment.getReplicaId();
        this.replicaCount = environment.getReplicaCount();
        this.incarnation = environment.incarnation();
        this.transport = environment.transport();
        this.sharedPayloadBytes = settings.sharedPayloadBytes();
        this.raft = raft;
        this.payloads = payloads;
        this.pacer = new BatchPacer(settings.maxBatchIntervalNanos(), latencyMonitor);
    }

    /** Sends the entry to the current leader, which may lose it. Returns false if there is none. */
    boolean propose(EntryType type, byte[] payload) {
        int leaderId = raft.getLeaderId();
        if (leaderId == replicaId) {
            resetOnNewTerm();
            enqueue(new Proposal(replicaId, type, payload));
        } else if (leaderId != Raft.NO_REPLICA) {
            forward(leaderId, type, payload);
        }
        return leaderId != Raft.NO_REPLICA;
    }

    private void forward(int leaderId, EntryType type, byte[] payload) {
        boolean isShared = type == EntryType.COMMANDS && payload.length >= sharedPayloadBytes;
        byte[] header = new ByteWriter(HEADER_BYTES)
                .writeEnum(isShared ? PeerMessageType.SHARED_PROPOSAL : PeerMessageType.PROPOSAL)
                .writeLong(raft.getTerm())
                .writeLong(incarnation)
                .writeLong(++sentCount)
                .writeEnum(type)
                .writeInt(payload.length)
                .finish();
        if (isShared) {
            payloads.addSharedPayload(payload);
            for (int peerId = 1; peerId <= replicaCount; peerId++) {
                if (peerId != replicaId
                        && peerId != leaderId
                        && payloads.getRecipients().isRecipient(peerId)) {
                    transport.sendControlParts(peerId, header, payload);
                }
            }
        }
        transport.sendControlParts(leaderId, header, payload);
    }

    /** Decodes a peer's proposal on the calling thread, and returns the task that handles it on the core thread. */
    Runnable decode(int senderId, ByteReader message, boolean isShared) {
        long senderTerm = message.readLong();
        long senderIncarnation = message.readLong();
        long number = message.readLong();
        EntryType type = message.readEnum(ENTRY_TYPES);
        byte[] payload = message.readSizedBytes();
        if (payload.length > LogEntry.MAX_PAYLOAD_BYTES) {
            throw new MalformedMessageException("payload length=%d is too large".formatted(payload.length));
        }
        switch (type) {
            case COMMANDS -> CommandBatch.validate(payload);
            case CHECKPOINT, DIGEST, SNAPSHOT -> {}
            default -> throw new MalformedMessageException("a peer may not propose type=" + type);
        }
        return () -> {
            if (isShared && type == EntryType.COMMANDS) {
                payloads.addSharedPayload(payload);
            }
            resetOnNewTerm();
            if (senderTerm == term && number > lastNumberByIncarnation.getOrDefault(senderIncarnation, 0L)) {
                lastNumberByIncarnation.put(senderIncarnation, number);
                enqueue(new Proposal(senderId, type, payload));
            }
        };
    }

    /** Appends what Raft has room for. */
    void flush(long nowNanos) {
        resetOnNewTerm();
        if (queue.isEmpty() || !pacer.tryStartBatch(raft.getCommitIndex() < raft.getLastIndex(), nowNanos)) {
            return;
        }
        for (Proposal next; (next = queue.peek()) != null; ) {
            long index = raft.propose(next.type(), next.payload());
            if (index == Raft.REFUSED) {
                return;
            }
            if (next.senderId() != replicaId) {
                raft.expediteCommit(next.senderId(), index);
            }
            if (next.type() == EntryType.COMMANDS) {
                queuedPayloadIds.remove(new PayloadId(next.payload()));
            }
            queuedBytes -= LogEntry.HEADER_BYTES + queue.remove().payload().length;
        }
    }

    /** Origins resend a payload that waits here for long. Queuing those copies would keep the wait long for ever. */
    private void enqueue(Proposal proposal) {
        if (raft.getLeaderId() != replicaId || queuedBytes >= MAX_QUEUED_BYTES) {
            return;
        }
        if (proposal.type() != EntryType.COMMANDS || queuedPayloadIds.add(new PayloadId(proposal.payload()))) {
            queue.add(proposal);
            queuedBytes += LogEntry.HEADER_BYTES + proposal.payload().length;
        }
    }

    private void resetOnNewTerm() {
        if (term != raft.getTerm()) {
            term = raft.getTerm();
            queue.clear();
            queuedPayloadIds.clear();
            queuedBytes = 0;
            lastNumberByIncarnation.clear();
        }
    }
}
