package io.cinnabar.recovery.fetch;

import static io.cinnabar.recovery.RecoverySettings.MAX_STALL_NANOS;
import static io.cinnabar.recovery.RecoverySettings.RESPONSE_TIMEOUT_NANOS;

import io.cinnabar.cluster.PeerMap;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.cluster.Topology;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The peers of a replica, and the choice among them. Confined to the core thread. */
public final class SourceSet {
    /** A request times out at this multiple of the fastest source's response time. */
    private static final int TIMEOUT_FACTOR = 4;

    /** Sources of this site that have had no request for this long cannot serve the work that is left. */
    private static final long MAX_LOCAL_IDLE_NANOS = 200_000_000;

    private final Topology topology;
    private final PeerMap<Source> sources;
    private @Nullable FetchSchedule schedule;
    private long localWorkNanos;
    private long highestTerm;
    private long entryBytes = LogEntry.HEADER_BYTES;

    public SourceSet(Topology topology) {
        this.topology = topology;
        sources = new PeerMap<>(topology.getMembership(), Source::new);
    }

    /** Lets remote sources help whenever those of this site are too slow for {@code expectedBytes}. */
    public void startSchedule(long expectedBytes, long nowNanos) {
        schedule = new FetchSchedule(nowNanos, countReceivedBytes(), expectedBytes);
        localWorkNanos = nowNanos;
    }

    private long countReceivedBytes() {
        return getAll().stream().mapToLong(Source::getReceivedBytes).sum();
    }

    public List<Source> getAll() {
        return sources.listValues();
    }

    public Source get(int peerId) {
        return sources.get(peerId);
    }

    public void setStatus(int peerId, StatusResponse status, long nowNanos) {
        get(peerId).setStatus(status, nowNanos);
        observeTerm(status.term());
        if (status.logEntryCount() > 0) {
            entryBytes = Math.max(LogEntry.HEADER_BYTES, status.logBytes() / status.logEntryCount());
        }
    }

    /** Returns the mean size of the missed entries, by the latest status that counted any. */
    public long getEntryBytes() {
        return entryBytes;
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
        for (Source source : getAll()) {
            commitIndex = Math.max(commitIndex, source.getCommitIndex());
        }
        return commitIndex;
    }

    public boolean hasEntry(long index) {
        for (Source source : getAll()) {
            if (source.hasEntry(index)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a source can serve its state, and has committed {@code minIndex}. */
    public boolean canServeSnapshot(long minIndex) {
        for (Source source : getAll()) {
            StatusResponse status = source.getStatus();
            if (status != null && status.canServeSnapshot() && source.getCommitIndex() >= minIndex) {
                return true;
            }
        }
        return false;
    }

    /** Returns the sources without a gap or known damage that have synced and committed an entry after {@code index}. */
    public ReplicaSet findCompleteCopiesAfter(long index) {
        return topology.getMembership().getMembers().filter(id -> {
            // The commit index of a later fetch response does not say whether the source has skipped since.
            StatusResponse status = get(id).getStatus();
            return status != null && status.isCompleteCopy() && status.commitIndex() > index;
        });
    }

    /** Returns the time without progress after which a transfer or a pull is abandoned. It grows on slow links. */
    public long getMaxStallNanos() {
        return Math.max(MAX_STALL_NANOS, getRequestTimeoutNanos());
    }

    long getRequestTimeoutNanos() {
        return Math.max(RESPONSE_TIMEOUT_NANOS, TIMEOUT_FACTOR * getBestLatencyNanos());
    }

    /** Returns the response time of the fastest connected source, or 0 if none has responded. */
    private long getBestLatencyNanos() {
        long bestNanos = 0;
        for (Source source : getAll()) {
            long latencyNanos = source.getLatencyNanos();
            if (source.getStatus() != null && latencyNanos > 0 && (bestNanos == 0 || latencyNanos < bestNanos)) {
                bestNanos = latencyNanos;
            }
        }
        return bestNanos;
    }

    /**
     * Returns the sources that may take another request: those of this site first, then the least utilized, then those that
     * have sent least. Remote ones are omitted while this site works and keeps the schedule.
     */
    List<Source> listCandidates(long nowNanos) {
        List<Source> candidates = new ArrayList<>();
        boolean hasLocalSource = false;
        for (Source source : getAll()) {
            if (source.isAvailable(nowNanos)) {
                hasLocalSource |= !isRemote(source);
                localWorkNanos = !isRemote(source) && source.getUtilization() > 0 ? nowNanos : localWorkNanos;
                if (source.getUtilization() < 1) {
                    candidates.add(source);
                }
            }
        }
        if (hasLocalSource
                && schedule != null
                && nowNanos - localWorkNanos < MAX_LOCAL_IDLE_NANOS
                && candidates.stream().anyMatch(this::isRemote)
                && !schedule.isBehind(countReceivedBytes(), nowNanos)) {
            candidates.removeIf(this::isRemote);
        }
        candidates.sort(this::compareSources);
        return candidates;
    }

    private boolean isRemote(Source source) {
        return topology.isRemote(source.getPeerId());
    }

    private int compareSources(Source first, Source second) {
        if (isRemote(first) != isRemote(second)) {
            return isRemote(first) ? 1 : -1;
        }
        int order = Double.compare(first.getUtilization(), second.getUtilization());
        return order != 0 ? order : Long.compare(first.getReceivedBytes(), second.getReceivedBytes());
    }
}
