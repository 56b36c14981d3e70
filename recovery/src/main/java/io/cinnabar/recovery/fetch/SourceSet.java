package io.cinnabar.recovery.fetch;

import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.message.Message.StatusResponse;
import java.util.ArrayList;
import java.util.List;

/** The peers of a replica, and the choice among them. Confined to the core thread. */
public final class SourceSet {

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

    /** Returns the sources that may take another request: the least utilized first, then those that have sent least. */
    List<Source> listCandidates(long nowNanos) {
        List<Source> candidates = new ArrayList<>();
        for (Source source : sources) {
            if (source.isAvailable(nowNanos) && source.getUtilization() < 1) {
                candidates.add(source);
            }
        }
        candidates.sort(SourceSet::compareLoad);
        return candidates;
    }

    private static int compareLoad(Source first, Source second) {
        int order = Double.compare(first.getUtilization(), second.getUtilization());
        return order != 0 ? order : Long.compare(first.getReceivedBytes(), second.getReceivedBytes());
    }
}
