package io.cinnabar.consensus;

import io.cinnabar.protocol.wire.HistoryReport;
import io.cinnabar.protocol.wire.HistoryReport.State;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the peers whose hellos are refused because they have another history, and decides whether the cluster has
 * abandoned that of this replica. Neither the length of a log nor its term decides that.
 */
final class ForkMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ForkMonitor.class);

    /** A refused peer is dialled again four times a second. */
    private static final long EXPIRY_MILLIS = 3000;

    /** In this time a peer of the same history connects, if another process has its id too. */
    private static final long MIN_COMMITTING_MILLIS = 1000;

    /** @param firstMillis the time of the first of the consecutive reports that have this state */
    private record Conflict(HistoryReport report, long firstMillis, long lastMillis) {}

    private final RaftContext context;
    private final boolean hasStartedEmpty;
    private final Map<Integer, Conflict> conflictsByPeerId = new TreeMap<>();

    ForkMonitor(RaftContext context, RestartState restartState) {
        hasStartedEmpty = restartState.metadata().length == 0
                && restartState.baseIndex() == 0
                && restartState.tail().isEmpty();
        this.context = context;
    }

    void tick() {
        context.lineage.getLineage().pollConflicts().forEach(this::recordConflict);
        if (!conflictsByPeerId.isEmpty()) {
            conflictsByPeerId
                    .values()
                    .removeIf(conflict -> context.getNowMillis() - conflict.lastMillis() > EXPIRY_MILLIS);
        }
    }

    private void recordConflict(int peerId, HistoryReport report) {
        long nowMillis = context.getNowMillis();
        Conflict previous = conflictsByPeerId.get(peerId);
        if (previous == null) {
            LOGGER.warn("replicaId={} refuses replicaId={}, which has another history", context.replicaId, peerId);
        }
        long firstMillis =
                previous != null && previous.report().state() == report.state() ? previous.firstMillis() : nowMillis;
        conflictsByPeerId.put(peerId, new Conflict(report, firstMillis, nowMillis));
    }

    /** A message shows that a process of this history has the id, so another one with that id proves nothing. */
    void recordMessage(int peerId) {
        if (!conflictsByPeerId.isEmpty()) {
            conflictsByPeerId.computeIfPresent(
                    peerId,
                    (_, conflict) -> new Conflict(HistoryReport.NONE, conflict.lastMillis(), conflict.lastMillis()));
        }
    }

    /**
     * Returns whether a voter that trusts its disk has a history with a later log time. It cannot answer a probe or a vote,
     * so this stands for its refusal. A history that abandons another begins after the other's end.
     */
    boolean isOpposedByLaterHistory() {
        long ownLogTime = context.lineage.getLineage().get().end().logTime();
        return conflictsByPeerId.entrySet().stream()
                .filter(entry -> context.isVoter(entry.getKey()))
                .map(entry -> entry.getValue().report())
                .anyMatch(report ->
                        report.state() != State.STALE && report.lineage().end().logTime() > ownLogTime);
    }

    /**
     * Returns whether a quorum of this replica's own membership commits in another history, so that its own cannot. An
     * empty disk has only the data and the membership of the first peer that it met, so it yields to any side that commits.
     */
    boolean isHistoryAbandoned() {
        if (conflictsByPeerId.isEmpty() || context.getRole().getLeaderId() != Raft.NO_REPLICA) {
            return false;
        }
        return (hasStartedEmpty && context.guard.getVotingState() == VotingState.STALE)
                ? conflictsByPeerId.keySet().stream().anyMatch(this::isCommittingElsewhere)
                : context.getMembership().isQuorum(this::isCommittingElsewhere);
    }

    private boolean isCommittingElsewhere(int peerId) {
        Conflict conflict = conflictsByPeerId.get(peerId);
        return conflict != null
                && conflict.report().state() == State.COMMITTING
                && conflict.lastMillis() - conflict.firstMillis() >= MIN_COMMITTING_MILLIS;
    }

    @Nullable
    String describeFork() {
        return conflictsByPeerId.isEmpty()
                ? null
                : ("It refuses replicaIds=%s, whose history has forked from its own after a forced vote or a rollback."
                                + " If that lasts, stop the replicas of the abandoned history and erase their data.")
                        .formatted(conflictsByPeerId.keySet());
    }
}
