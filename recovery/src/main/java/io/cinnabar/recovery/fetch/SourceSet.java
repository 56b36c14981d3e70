package io.cinnabar.recovery.fetch;

import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.message.Message.StatusResponse;
import java.util.ArrayList;
import java.util.List;

/** The peers of a replica, and the choice among them. Confined to the core thread. */
public final class SourceSet {
    /** Below the target of 40%, because requests in flight are only estimated. */
    private static final double MAX_SHARE = 0.385;

    private static final int MIN_SOURCES_FOR_SHARE_LIMIT = 3;

    /** The others do not wait for a source that is this many times slower than the fastest. */
    private static final int SLOW_FACTOR = 8;

    private final int replicaId;
    private final List<Source> sources = new ArrayList<>();
    private long highestTerm;

    public SourceSet(int replicaId, int replicaCount, RecoverySettings settings) {
        this.replicaId = replicaId;
        for (int peerId = 1; peerId <= replicaCount; peerId++) {
            if (peerId != replicaId) {
                sources.add(new Source(peerId, settings));
            }
        }
    }

    public List<Source> getAll() {
        return sources;
    }

    public Source get(int peerId) {
        return sources.get(peerId < replicaId ? peerId - 1 : peerId - 2);
    }

    /** Returns the highest current term that any source has reported. */
    public long getHighestTerm() {
        return highestTerm;
    }

    public void observeTerm(long term) {
        highestTerm = Math.max(highestTerm, term);
    }

    public long getHighestCommitIndex() {
        long commitIndex = 0;
        for (Source source : sources) {
            commitIndex = Math.max(commitIndex, source.getCommitIndex());
        }
        return commitIndex;
    }

    public boolean hasEntry(long index) {
        for (Source source : sources) {
            if (source.hasEntry(index)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a source can serve its state, and has committed {@code minIndex}. */
    public boolean canServeSnapshot(long minIndex) {
        for (Source source : sources) {
            StatusResponse status = source.getStatus();
            if (status != null && status.canServeSnapshot() && source.getCommitIndex() >= minIndex) {
                return true;
            }
        }
        return false;
    }

    /** Returns the mean size of the peers' entries from {@code nextIndex}, which their statuses were asked for. */
    public double estimateEntryBytes(long nextIndex) {
        double entryBytes = 0;
        for (Source source : sources) {
            StatusResponse status = source.getStatus();
            if (status != null) {
                long entryCount = status.commitIndex() + 1 - Math.max(nextIndex, status.firstIndex());
                entryBytes = Math.max(entryBytes, (double) status.logBytes() / (double) Math.max(1, entryCount));
            }
        }
        return entryBytes;
    }

    public void clearStatuses() {
        sources.forEach(Source::clearStatus);
    }

    /** Returns the bytes received from each replica, this one included; element 0 is replica 1. */
    public List<Long> getReceivedBytesByReplica() {
        List<Long> byteCounts = new ArrayList<>();
        sources.forEach(source -> byteCounts.add(source.getReceivedBytes()));
        byteCounts.add(replicaId - 1, 0L);
        return byteCounts;
    }

    public void resetReceivedBytes() {
        sources.forEach(Source::resetReceivedBytes);
    }

    /** Returns the response time of the fastest connected source, or 0 if none has responded. */
    long getBestLatencyNanos() {
        long bestNanos = 0;
        for (Source source : sources) {
            long latencyNanos = source.getLatencyNanos();
            if (source.getStatus() != null && latencyNanos > 0 && (bestNanos == 0 || latencyNanos < bestNanos)) {
                bestNanos = latencyNanos;
            }
        }
        return bestNanos;
    }

    /** Returns the sources that may take another request, the least utilized first. */
    List<Source> listCandidates(long nowNanos, int leaderId) {
        long maxBytes = getMaxAssignedBytes(nowNanos);
        List<Source> candidates = new ArrayList<>();
        for (Source source : sources) {
            if (source.isAvailable(nowNanos)
                    && source.getUtilization(leaderId) < 1
                    && source.getAssignedBytes() <= maxBytes) {
                candidates.add(source);
            }
        }
        candidates.sort((first, second) -> compareLoad(first, second, leaderId));
        return candidates;
    }

    private static int compareLoad(Source first, Source second, int leaderId) {
        int order = Double.compare(first.getUtilization(leaderId), second.getUtilization(leaderId));
        return order != 0 ? order : Long.compare(getWeightedBytes(first, leaderId), getWeightedBytes(second, leaderId));
    }

    private static long getWeightedBytes(Source source, int leaderId) {
        return source.getAssignedBytes() * (source.getPeerId() == leaderId ? 2 : 1);
    }

    /** The share limit holds only while enough comparable sources exist and one below the limit is taking work. */
    private long getMaxAssignedBytes(long nowNanos) {
        long totalBytes = 0;
        for (Source source : sources) {
            totalBytes += source.getAssignedBytes();
        }
        long maxBytes = (long) (MAX_SHARE * (double) totalBytes);
        long maxLatencyNanos = SLOW_FACTOR * getBestLatencyNanos();
        int usableCount = 0;
        boolean isOtherSourceBusy = false;
        for (Source source : sources) {
            if (source.isAvailable(nowNanos) && source.getLatencyNanos() <= maxLatencyNanos) {
                usableCount++;
                isOtherSourceBusy |= source.isBusy() && source.getAssignedBytes() <= maxBytes;
            }
        }
        return usableCount >= MIN_SOURCES_FOR_SHARE_LIMIT && isOtherSourceBusy ? maxBytes : Long.MAX_VALUE;
    }
}
