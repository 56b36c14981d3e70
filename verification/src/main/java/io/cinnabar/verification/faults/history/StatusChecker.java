package io.cinnabar.verification.faults.history;

import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.StateDigest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks the statuses that replicas report against each other. Thread-safe. */
public final class StatusChecker {
    private final Findings findings;
    private final Map<Long, Integer> leadersByTerm = new HashMap<>();
    private final Map<Long, Map<Integer, StateDigest>> digestsByIndex = new HashMap<>();
    private final Set<String> countedEvents = new HashSet<>();

    public StatusChecker(Findings findings) {
        this.findings = findings;
    }

    public synchronized void checkStatus(ReplicaStatus status) {
        int replicaId = status.replicaId();
        if (status.role() == ReplicaStatus.Role.LEADER) {
            countOnce("terms_with_leader", status.term());
            int leaderId = leadersByTerm.computeIfAbsent(status.term(), _ -> replicaId);
            if (leaderId != replicaId) {
                findings.reportViolation(
                        Promise.ONE_LEADER_PER_TERM,
                        "replicas %d and %d led term=%d".formatted(leaderId, replicaId, status.term()));
            }
        }
        for (StateDigest digest : status.digests()) {
            Map<Integer, StateDigest> digests = digestsByIndex.computeIfAbsent(digest.index(), _ -> new TreeMap<>());
            if (digests.values().stream().anyMatch(other -> !other.equals(digest))) {
                findings.reportViolation(
                        Promise.EQUAL_DIGESTS,
                        "replica %d has %s, but earlier reports are %s".formatted(replicaId, digest, digests));
            }
            if (digests.putIfAbsent(replicaId, digest) == null && digests.size() > 1) {
                findings.incrementCounter("digests_compared");
            }
        }
        // No fault of a run damages a file, so a repair means that self-repair is hiding a divergence.
        if (status.repairCount() > 0) {
            findings.reportViolation(
                    Promise.EQUAL_DIGESTS, "replica %d has repairCount=%d".formatted(replicaId, status.repairCount()));
        }
        if (status.checkpointIndex() > 0) {
            countOnce("checkpoints", status.checkpointIndex());
        }
        if (!status.recovery().route().equals("none")) {
            countOnce("recoveries_by_" + status.recovery().route(), replicaId + "@" + status.startMillis());
        }
    }

    /** Returns whether {@code replicaCount} replicas have reported a digest for one index above {@code minIndex}. */
    public synchronized boolean hasCommonDigest(long minIndex, int replicaCount) {
        return digestsByIndex.entrySet().stream()
                .anyMatch(entry -> entry.getKey() > minIndex && entry.getValue().size() == replicaCount);
    }

    private void countOnce(String counterName, Object event) {
        if (countedEvents.add(counterName + event)) {
            findings.incrementCounter(counterName);
        }
    }
}
