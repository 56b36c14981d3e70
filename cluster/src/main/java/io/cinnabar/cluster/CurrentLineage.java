package io.cinnabar.cluster;

import io.cinnabar.protocol.wire.HistoryReport;
import io.cinnabar.protocol.wire.HistoryReport.State;
import io.cinnabar.protocol.wire.Lineage;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The one history to which a replica belongs. The log extends it, and so does the hello of each peer that can supply data,
 * before any of that peer's messages is handled. So even an empty replica never takes data from both sides of a fork.
 * Thread-safe.
 */
public final class CurrentLineage {
    private volatile Lineage lineage;
    private volatile State state = State.STALE;
    private volatile long adoptionCount;
    private volatile boolean isPinned;

    private volatile boolean isAfterForce;

    // Guarded by this.
    /** The last committed entry that the local log has reached. */
    private Lineage.Point logEnd = Lineage.Point.ORIGIN;

    private final Map<Integer, Lineage> lineagesByPeerId = new HashMap<>();
    private final Map<Integer, HistoryReport> conflictsByPeerId = new TreeMap<>();

    /** See {@link #isPinned}. */
    public CurrentLineage(Lineage lineage, boolean isPinned) {
        this.lineage = lineage;
        this.isPinned = isPinned;
    }

    public Lineage get() {
        return lineage;
    }

    /** Returns how often a peer has extended the lineage, which may then contradict uncommitted entries. */
    public long getAdoptionCount() {
        return adoptionCount;
    }

    /**
     * Returns whether stored data other than the log may depend on the part of the lineage that the log has not reached.
     * Otherwise a restart forgets that part, which a forced vote may abandon.
     */
    public boolean isPinned() {
        return isPinned;
    }

    public boolean isStale() {
        return state == State.STALE;
    }

    public void setState(State newState) {
        state = newState;
        if (newState == State.COMMITTING) {
            isAfterForce = false;
        }
    }

    /**
     * Reports a forced vote, which may abandon entries of which this replica has only heard. Until it commits again, an
     * intact replica gives those up for a peer that continues its log.
     */
    public void recordForce() {
        isAfterForce = true;
    }

    public HistoryReport createReport() {
        return new HistoryReport(lineage, state);
    }

    /** Returns whether a peer that has received {@code report} lacks nothing but later entries of the same term. */
    @SuppressWarnings("ReferenceEquality") // Precedes every message, and each new term replaces the list.
    public boolean isCurrent(HistoryReport report) {
        return report.lineage().starts() == lineage.starts() && (report.state() == State.STALE) == isStale();
    }

    /** Adds entries that the local log has committed. They override what peers have reported. */
    public synchronized void recordCommit(Lineage committed) {
        lineage = (lineage.conflictsWith(committed) ? lineage.truncateAt(committed.end()) : lineage).merge(committed);
        logEnd = committed.end().index() > logEnd.index() ? committed.end() : logEnd;
        isPinned = isPinned && committed.end().index() < lineage.end().index();
    }

    /** Returns false if the peer is of another history, so that nothing else of its hello may be used. */
    public synchronized boolean tryAcceptReport(int peerId, HistoryReport report) {
        if (lineage.conflictsWith(report.lineage()) && !tryTruncateAfterForce(report)) {
            conflictsByPeerId.put(peerId, report);
            return false;
        }
        lineagesByPeerId.put(peerId, report.lineage());
        if (isStale()) {
            // It stores the peer's claims, and the progress of a transfer, ahead of its log.
            isPinned = adoptLineage(report.lineage()) || isPinned;
        } else if (report.state() != State.STALE) {
            adoptLineage(report.lineage());
        }
        return true;
    }

    private boolean tryTruncateAfterForce(HistoryReport report) {
        if (!isAfterForce || isStale() || report.state() == State.STALE) {
            return false;
        }
        Lineage truncated = lineage.truncateAt(logEnd);
        if (truncated.conflictsWith(report.lineage())) {
            return false;
        }
        lineage = truncated;
        return true;
    }

    /**
     * Binds this replica to the history of a peer whose membership or table of members it is about to adopt, and could
     * otherwise relay to the other side of a fork. Returns false if it already belongs to another history.
     */
    public synchronized boolean tryPinToPeer(int peerId) {
        Lineage peerLineage = lineagesByPeerId.getOrDefault(peerId, Lineage.EMPTY);
        if (lineage.conflictsWith(peerLineage)) {
            return false;
        }
        adoptLineage(peerLineage);
        isPinned = true;
        return true;
    }

    /** Returns the last report of each peer that was refused since the last call. */
    public synchronized Map<Integer, HistoryReport> pollConflicts() {
        if (conflictsByPeerId.isEmpty()) {
            return Map.of();
        }
        Map<Integer, HistoryReport> conflicts = new TreeMap<>(conflictsByPeerId);
        conflictsByPeerId.clear();
        return conflicts;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // The caller holds the lock.
    private boolean adoptLineage(Lineage other) {
        Lineage merged = lineage.merge(other);
        if (merged.equals(lineage)) {
            return false;
        }
        lineage = merged;
        adoptionCount++;
        return true;
    }
}
