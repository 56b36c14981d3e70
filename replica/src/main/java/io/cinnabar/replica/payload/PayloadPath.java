package io.cinnabar.replica.payload;

import io.cinnabar.cluster.ReplicaSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The sender's account of the shared proposals on the path to one peer. Confined to the core thread. */
final class PayloadPath {
    /** The backlog of a path whose peer does not answer. */
    static final int UNREACHABLE = Integer.MAX_VALUE;

    static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    static final long INITIAL_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** A path without traffic gets no report, so it counts as unreachable only for this long after a timeout. */
    static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int ROUND_TRIP_SAMPLE_COUNT = 16;
    private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    final int peerId;

    /** Holds no more than the proposals of one timeout. */
    private final ArrayDeque<SharedProposal> inFlight = new ArrayDeque<>();

    /** By replica id: the peer's own backlogs as last reported, plus what it has been asked to relay since. */
    private final long[] relayBacklogs = new long[ReplicaSet.ID_LIMIT];

    /** By replica id: the queues on the peer's own paths, as last reported. */
    private final long[] relayQueueNanos = new long[ReplicaSet.ID_LIMIT];

    private PathWindow window = new PathWindow();
    private long sentOffset;
    private long settledOffset;
    /** A slow average, so that a path that begins to stall still times out. */
    private long roundTripNanos = INITIAL_ROUND_TRIP_NANOS;

    private boolean isResponsive = true;
    private long abandonNanos;
    private long reportDeadlineNanos = Long.MIN_VALUE;

    PayloadPath(int peerId) {
        this.peerId = peerId;
    }

    boolean isOpen() {
        return window.isOpen(sentOffset - settledOffset);
    }

    boolean isResponsive() {
        return isResponsive;
    }

    /** Returns the bytes in flight, or {@link #UNREACHABLE}. */
    int getBacklogBytes() {
        return isResponsive ? (int) Math.min(UNREACHABLE, sentOffset - settledOffset) : UNREACHABLE;
    }

    /** Returns the estimated backlog of the path from this peer to {@code targetId}. */
    long getRelayBacklogBytes(int targetId) {
        return relayBacklogs[targetId];
    }

    PathLoad getLoad(long nowNanos) {
        return new PathLoad(getBacklogBytes(), isResponsive ? window.getQueueNanos(nowNanos) : MAX_ROUND_TRIP_NANOS);
    }

    /** Returns the queue on the path from this peer to {@code targetId}. */
    long getRelayQueueNanos(int targetId) {
        return relayQueueNanos[targetId];
    }

    void addRelayBacklog(int targetId, int byteCount) {
        relayBacklogs[targetId] += byteCount;
    }

    /** Counts {@code proposal} as in flight, and returns the message for it. */
    SharedProposal addProposal(Proposal proposal, int relayMask, long nowNanos) {
        sentOffset += proposal.payload().length;
        inFlight.add(new SharedProposal(sentOffset, nowNanos, relayMask, proposal));
        return inFlight.getLast();
    }

    void recordReport(PathReport report, ReplicaSet members, long nowNanos) {
        if (report.endOffset() > sentOffset) {
            return; // The report is for an earlier process.
        }
        isResponsive = true;
        reportDeadlineNanos = nowNanos + getTimeoutNanos();
        long sampleNanos = Math.clamp(nowNanos - report.sendNanos(), 0, MAX_ROUND_TRIP_NANOS);
        roundTripNanos += (sampleNanos - roundTripNanos) / ROUND_TRIP_SAMPLE_COUNT;
        // During a change of membership the reporter may rank other members, which costs at most a needless relay.
        for (int rank = 0; rank < Math.min(members.size(), report.loads().size()); rank++) {
            relayBacklogs[members.getId(rank)] = report.loads().get(rank).backlogBytes();
            relayQueueNanos[members.getId(rank)] = report.loads().get(rank).queueNanos();
        }
        long deliveredBytes = Math.max(0, report.endOffset() - settledOffset);
        window.recordDelivery(sentOffset - settledOffset, deliveredBytes, report.minDelayNanos(), nowNanos);
        settledOffset += deliveredBytes;
        while (!inFlight.isEmpty() && inFlight.getFirst().endOffset() <= settledOffset) {
            inFlight.remove();
        }
    }

    /** Returns whether the oldest proposal in flight has timed out. */
    boolean tick(long nowNanos) {
        isResponsive |= inFlight.isEmpty() && nowNanos - abandonNanos > RETRY_DELAY_NANOS;
        return !inFlight.isEmpty() && nowNanos - inFlight.getFirst().sendNanos() > getTimeoutNanos();
    }

    /** Returns whether the peer keeps reporting deliveries, but the window is full. */
    boolean isCongested(long nowNanos) {
        return nowNanos <= reportDeadlineNanos && !isOpen();
    }

    private long getTimeoutNanos() {
        return MIN_TIMEOUT_NANOS + 2 * roundTripNanos;
    }

    boolean isQueueExcessive(long nowNanos) {
        return nowNanos - inFlight.getFirst().sendNanos() > MIN_TIMEOUT_NANOS + 2 * MAX_ROUND_TRIP_NANOS;
    }

    /** Closes the window until the peer answers again, and returns the proposals that it may not have received. */
    List<SharedProposal> abandonProposals(long nowNanos) {
        List<SharedProposal> abandoned = new ArrayList<>(inFlight);
        inFlight.clear();
        settledOffset = sentOffset;
        isResponsive = false;
        abandonNanos = nowNanos;
        window.close();
        return abandoned;
    }

    /** A new connection may lead to another clock. */
    void resetWindow() {
        window = new PathWindow();
    }
}
