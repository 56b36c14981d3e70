package io.cinnabar.replica.request;

import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.consensus.Raft;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.EntryFormats;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.replica.PeerMessageRouter;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.payload.PathReport;
import io.cinnabar.replica.payload.PayloadId;
import io.cinnabar.replica.payload.PayloadResolver;
import io.cinnabar.replica.payload.Proposal;
import io.cinnabar.replica.payload.SharedProposal;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Carries an entry from any replica to the leader's log, at most once for each call of {@link #propose}. Confined to
 * the core thread.
 */
public final class ProposalRouter {
    private static final long MAX_QUEUED_BYTES = 64L << 20;

    /**
     * The leader shares payloads down to this fraction of the size from which origins do. It has to send them anyway,
     * and together they can exceed what one path carries.
     */
    private static final int LEADER_SHARING_DIVISOR = 8;

    /**
     * While a follower lags, or a remote site has several replicas, it shares payloads down to this length, which includes the probe of a keyed sale. The headers
     * of shorter ones would outweigh them.
     */
    private static final int MIN_RELAYED_BYTES = 96;

    private final int replicaId;

    private final long incarnation;
    private final int sharedPayloadBytes;
    private final PayloadResolver payloads;
    private final Raft raft;
    private final ClusterVersion version;
    private final PeerTransport transport;
    private final LongSupplier nanoClock;
    private final BatchPacer pacer;
    private final CatchUpThrottle throttle = new CatchUpThrottle();
    private final FollowerLagMonitor followerLag = new FollowerLagMonitor();

    /** The shared payloads that the network's thread has decoded, and that wait for the core thread. */
    private final AtomicLong unhandledBytes = new AtomicLong();

    private long sentCount;

    // The leader's state, valid for one term.
    private final ArrayDeque<Proposal> queue = new ArrayDeque<>();
    private final Map<Long, DuplicateFilter> filtersByIncarnation = new HashMap<>();
    private final Set<PayloadId> queuedPayloadIds = new HashSet<>();
    private final Set<Marker> queuedMarkers = new HashSet<>();
    private long queuedBytes;
    private boolean hasQueuedSweep;
    private long term;

    /** Identifies a proposal other than commands by its content. */
    private record Marker(EntryType type, ByteBuffer payload) {
        Marker(Proposal proposal) {
            this(proposal.type(), ByteBuffer.wrap(proposal.payload()));
        }
    }

    public ProposalRouter(
            ReplicaEnvironment environment,
            RequestSettings settings,
            Raft raft,
            PayloadResolver payloads,
            LatencyMonitor latencyMonitor) {
        this.replicaId = environment.getReplicaId();

        this.incarnation = environment.incarnation();
        this.transport = environment.transport();
        this.sharedPayloadBytes = settings.sharedPayloadBytes();
        this.nanoClock = environment.nanoClock();
        this.raft = raft;
        this.version = environment.version();
        this.payloads = payloads;
        this.pacer = new BatchPacer(settings.maxBatchIntervalNanos(), latencyMonitor);
    }

    public void register(PeerMessageRouter router) {
        router.registerDecoder(PeerMessageType.PROPOSAL, (peerId, body) -> decodeProposal(body));
        router.registerDecoder(PeerMessageType.SHARED_PROPOSAL, this::decodeSharedProposal);
        router.registerDecoder(PeerMessageType.PATH_REPORT, this::decodePathReport);
    }

    /** Returns the version that a new entry must name. The leader drops any other, so versions never fall along a log. */
    public int getFormatVersion() {
        return version.getCurrent();
    }

    /** Sends the entry to the current leader, which may lose it. Returns false if there is none. */
    public boolean propose(EntryType type, byte[] payload) {
        return sendProposal(type, payload, type == EntryType.COMMANDS && payload.length >= sharedPayloadBytes);
    }

    /** Is {@link #propose} for commands that have timed out. It uses no relay, since one may have lost them. */
    boolean proposeDirectly(byte[] payload) {
        return sendProposal(EntryType.COMMANDS, payload, /* isShared= */ false);
    }

    private boolean sendProposal(EntryType type, byte[] payload, boolean isShared) {
        int leaderId = raft.getLeaderId();
        if (leaderId == Raft.NO_REPLICA) {
            return false;
        }
        Proposal proposal = new Proposal(replicaId, raft.getTerm(), incarnation, ++sentCount, type, payload);
        if (isShared) {
            share(proposal);
        } else if (leaderId != replicaId) {
            ByteWriter header = proposal.encodeHeader(new ByteWriter().writeEnum(PeerMessageType.PROPOSAL));
            transport.sendControlParts(leaderId, header.finish(), payload);
        }
        enqueue(proposal);
        return true;
    }

    /** Returns the payloads of {@code origin} among the entries after {@code afterIndex} that Raft has in memory. */
    Set<PayloadId> listLoggedPayloadIds(long origin, long afterIndex) {
        Set<PayloadId> ids = new HashSet<>();
        long firstIndex = Math.max(afterIndex + 1, raft.getFirstCachedIndex());
        for (long index = firstIndex; index <= raft.getLastIndex(); index++) {
            LogEntry entry = Objects.requireNonNull(raft.getEntry(index));
            if (entry.type() == EntryType.COMMANDS && CommandBatch.getOrigin(entry.payload()) == origin) {
                ids.add(new PayloadId(entry.payload()));
            }
        }
        return ids;
    }

    /** Decodes a peer's proposal on the calling thread, and returns the task that handles it on the core thread. */
    public Runnable decodeProposal(ByteReader message) {
        Proposal proposal = Proposal.decode(message);
        return () -> enqueue(proposal);
    }

    /** Is {@link #decodeProposal} for a {@link SharedProposal}. */
    public Runnable decodeSharedProposal(int peerId, ByteReader message) {
        SharedProposal shared = SharedProposal.decode(message);
        Proposal proposal = shared.proposal();
        if (proposal.type() != EntryType.COMMANDS) {
            throw new MalformedMessageException("a peer may not share type=" + proposal.type());
        }
        // A wait for the core thread is no queue on the path.
        long arrivalNanos = nanoClock.getAsLong();
        int length = proposal.payload().length;
        if (unhandledBytes.addAndGet(length) > MAX_QUEUED_BYTES) {
            // The payload is fetched or sent again, as after a loss in the network.
            unhandledBytes.addAndGet(-length);
            return () -> {};
        }
        return () -> {
            unhandledBytes.addAndGet(-length);
            payloads.getDistributor().receive(peerId, shared, arrivalNanos);
            payloads.addSharedPayload(proposal.payload());
            enqueue(proposal);
        };
    }

    /** Is {@link #decodeProposal} for a {@link PathReport}. */
    public Runnable decodePathReport(int peerId, ByteReader message) {
        PathReport report = PathReport.decode(message);
        return () -> payloads.getDistributor().recordReport(peerId, report);
    }

    /** Returns whether a sweep waits for room in this leader's log, so that another would be dropped. */
    public boolean hasQueuedSweep() {
        return hasQueuedSweep;
    }

    public CatchUpThrottle getThrottle() {
        return throttle;
    }

    /** Appends what Raft has room for. */
    public void flush(long nowNanos) {
        resetOnNewTerm();
        if (queue.isEmpty() || !pacer.tryStartBatch(raft.getCommitIndex() < raft.getLastIndex(), nowNanos)) {
            return;
        }
        if (followerLag.isSampleDue(nowNanos)) {
            followerLag.recordSample(raft.getFollowerStatuses(), raft.getCommitIndex(), nowNanos);
        }
        int minSharedBytes = Math.min(
                sharedPayloadBytes / LEADER_SHARING_DIVISOR,
                followerLag.hasLaggedRecently() || payloads.getDistributor().hasSharedRemoteSite()
                        ? MIN_RELAYED_BYTES
                        : Integer.MAX_VALUE);
        for (Proposal next; (next = queue.peek()) != null && throttle.canAppend(nowNanos); ) {
            int entryVersion = EntryFormats.getVersion(next.type(), next.payload());
            if (entryVersion != EntryFormats.NO_VERSION && entryVersion != getFormatVersion()) {
                removeFirstProposal();
                continue;
            }
            long index = raft.propose(next.type(), next.payload());
            if (index == Raft.REFUSED) {
                return;
            }
            throttle.recordAppend(next.payload().length);
            if (next.originId() != replicaId) {
                raft.expediteCommit(next.originId(), index);
            }
            int length = next.payload().length;
            if (next.type() == EntryType.COMMANDS && length < sharedPayloadBytes && length >= minSharedBytes) {
                share(next);
            }
            removeFirstProposal();
        }
    }

    private void removeFirstProposal() {
        Proposal proposal = queue.remove();
        hasQueuedSweep &= proposal.type() != EntryType.SWEEP;
        if (proposal.type() == EntryType.COMMANDS) {
            queuedPayloadIds.remove(new PayloadId(proposal.payload()));
        } else {
            queuedMarkers.remove(new Marker(proposal));
        }
        queuedBytes -= LogEntry.HEADER_BYTES + proposal.payload().length;
    }

    private void share(Proposal proposal) {
        payloads.addSharedPayload(proposal.payload());
        payloads.getDistributor()
                .distribute(
                        proposal,
                        raft.getLeaderId(),
                        peerId -> peerId == raft.getLeaderId()
                                || payloads.getRecipients().isRecipient(peerId));
    }

    /** Origins resend a payload that waits here for long. Queuing those copies would keep the wait long for ever. */
    private void enqueue(Proposal proposal) {
        resetOnNewTerm();
        if (raft.getLeaderId() != replicaId || proposal.term() != term || queuedBytes >= MAX_QUEUED_BYTES) {
            return;
        }
        // Proposals take different paths, so they overtake each other, and one that bypassed a relay may arrive twice.
        if (!filtersByIncarnation
                .computeIfAbsent(proposal.incarnation(), _ -> new DuplicateFilter())
                .tryAccept(proposal.number())) {
            return;
        }
        if (proposal.type() == EntryType.SWEEP) {
            // Sweeps are proposed by the clock, so they would pile up behind a backlog and prolong it.
            if (hasQueuedSweep) {
                return;
            }
            hasQueuedSweep = true;
        }
        // An equal marker in the queue is appended after this proposal was made, so it serves both proposers.
        boolean isNew = proposal.type() == EntryType.COMMANDS
                ? queuedPayloadIds.add(new PayloadId(proposal.payload()))
                : queuedMarkers.add(new Marker(proposal));
        if (isNew) {
            queue.add(proposal);
            queuedBytes += LogEntry.HEADER_BYTES + proposal.payload().length;
        }
    }

    private void resetOnNewTerm() {
        if (term != raft.getTerm()) {
            term = raft.getTerm();
            queue.clear();
            queuedPayloadIds.clear();
            queuedMarkers.clear();
            queuedBytes = 0;
            hasQueuedSweep = false;
            filtersByIncarnation.clear();
        }
    }
}
