package io.cinnabar.protocol.admin;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/**
 * Whether a cluster sells, according to the replicas that an observer reaches.
 *
 * @param summary the verdict and its reason, as a sentence
 * @param failureTolerance the voting replicas beyond a majority; negative without one
 * @param warnings sentences on what needs an operator, whether or not sales run
 */
public record ClusterHealth(
        SalesState sales,
        String summary,
        int votingCount,
        int completeCount,
        int failureTolerance,
        List<String> warnings) {
    /** Ends the warning of a replica whose wall clock is far behind log time. One such clock is harmless. */
    public static final String LOG_TIME_AHEAD_ADVICE =
            "If that is right, log time is ahead: see \"Wrong clocks\" in docs/operations.md.";

    /** {@code statuses} are of those among the {@code listedCount} members that answered. */
    public static ClusterHealth evaluate(Collection<ReplicaStatus> statuses, int listedCount, Instant now) {
        MembershipStatus membership = MembershipStatus.findNewest(statuses, listedCount);
        int replicaCount = membership.listMemberIds().size();
        SalesState sales = statuses.stream()
                .map(status -> status.health().sales())
                .min(Comparator.naturalOrder())
                .filter(best ->
                        best.isOperational() || membership.isQuorum(listIds(statuses, status -> true)::contains))
                .orElse(SalesState.UNREACHABLE);
        List<Integer> votingIds = listIds(statuses, ReplicaStatus::isVoting);
        int spareCount = membership.countSpareVoters(votingIds::contains);
        List<String> warnings = new ArrayList<>();
        if (statuses.size() < replicaCount && sales != SalesState.UNREACHABLE) {
            warnings.add("Only %d of %d replicas answer.".formatted(statuses.size(), replicaCount));
        }
        if (membership.phase() != MembershipStatus.Phase.STABLE) {
            warnings.add("The voters are changing to %s, in the phase %s."
                    .formatted(
                            membership.listTargetIds(),
                            membership.phase().name().toLowerCase(Locale.ROOT)));
        }
        SiteWarnings.findWarning(
                        statuses.stream()
                                .filter(status -> membership.listTargetIds().contains(status.replicaId()))
                                .map(status -> status.health().site())
                                .toList(),
                        membership.listTargetIds().size())
                .ifPresent(warnings::add);
        List<Integer> staleIds =
                listIds(statuses, status -> status.health().isStale() && membership.isVoter(status.replicaId()));
        if (!membership.isQuorum(replicaId -> !staleIds.contains(replicaId)) && !sales.isOperational()) {
            warnings.add(
                    ("Replicas %s have lost data or run on copied directories, and the others are no majority. Start or"
                                    + " replace each replica that is down, since copies wait for all. If this then"
                                    + " persists, an operator must act: see \"After losing a majority of the disks\" in docs/operations.md.")
                            .formatted(staleIds));
        }
        int fullPartitionCount = statuses.stream()
                .mapToInt(status -> status.health().fullPartitionCount())
                .max()
                .orElse(0);
        if (fullPartitionCount > 0) {
            warnings.add(
                    ("Free blocks take the remaining memory, so %d of the partitions refuse sales with MEMORY_FULL:"
                                    + " see \"Free blocks\" in docs/operations.md.")
                            .formatted(fullPartitionCount));
        }
        UpgradeState upgrade = UpgradeState.evaluate(statuses);
        if (upgrade.commonVersion() < upgrade.clusterVersion()) {
            warnings.add("Replicas whose release lacks cluster version %d are refused: upgrade them."
                    .formatted(upgrade.clusterVersion()));
        } else if (upgrade.commonVersion() > upgrade.clusterVersion() && statuses.size() == replicaCount) {
            warnings.add("Every replica supports cluster version %d: run `cinnabar upgrade finalize`, or go back."
                    .formatted(upgrade.commonVersion()));
        }
        ComparableDigests digests = ComparableDigests.selectFromStatuses(statuses);
        if (digests.hasDifference()) {
            warnings.add("The digests differ at log entry %d.".formatted(digests.getIndex()));
        }
        statuses.stream()
                .sorted(Comparator.comparingInt(ReplicaStatus::replicaId))
                .forEach(status -> warnings.addAll(listWarnings(status, membership, sales, now)));
        String summary = formatSummary(sales, statuses.size(), replicaCount);
        boolean isLogTimeAhead = sales == SalesState.RUNNING
                && membership.isQuorum(listIds(statuses, ClusterHealth::isBehindLogTime)::contains);
        if (isLogTimeAhead) {
            summary = "Log time is ahead of most wall clocks, so sales may close and timed keys expire early.";
        } else if (sales == SalesState.RUNNING && fullPartitionCount > 0) {
            summary = "Sales are running, except on the departures of full partitions.";
        }
        return new ClusterHealth(
                isLogTimeAhead ? SalesState.CLOCK_UNSYNCHRONIZED : sales,
                summary,
                votingIds.size(),
                listIds(statuses, status -> status.health().isComplete()).size(),
                // Commits prove that a majority votes, even if the observer does not reach it.
                sales.isOperational() ? Math.max(spareCount, 0) : spareCount,
                List.copyOf(warnings));
    }

    private static boolean isBehindLogTime(ReplicaStatus status) {
        return status.health().warnings().stream().anyMatch(warning -> warning.endsWith(LOG_TIME_AHEAD_ADVICE));
    }

    private static String formatSummary(SalesState sales, int answerCount, int replicaCount) {
        return switch (sales) {
            case RUNNING -> "Sales are running.";
            // Open connections continue, and the JDK, unlike OpenSSL, ignores the expiry of a trusted authority.
            case CERTIFICATE_EXPIRED ->
                "Sales have stopped for some or all clients: %s.".formatted(sales.getDescription());
            case UNREACHABLE ->
                "Sales have stopped, unless the %d of %d replicas that do not answer here still reach each other."
                        .formatted(replicaCount - answerCount, replicaCount);
            default -> "Sales have stopped: %s.".formatted(sales.getDescription());
        };
    }

    private static List<String> listWarnings(
            ReplicaStatus status, MembershipStatus membership, SalesState clusterSales, Instant now) {
        ReplicaHealth health = status.health();
        List<String> warnings = new ArrayList<>();
        if (health.isDiskStalled()) {
            warnings.add("A sync hangs on replica %d, so it does not vote.".formatted(status.replicaId()));
        } else if (!status.isVoting() && membership.isVoter(status.replicaId()) && clusterSales.isOperational()) {
            warnings.add("Replica %d does not vote.".formatted(status.replicaId()));
        }
        // The status has no flag for a force, but damage that a start finds makes any other disk stale.
        if (status.repairCount() > 0
                && status.appliedIndex() == 0
                && !health.isStale()
                && !health.isComplete()
                && !clusterSales.isOperational()) {
            warnings.add(
                    ("Replica %d has damaged files and no state. Start each replica that is down. If its vote was forced"
                                    + " and no recovery then makes progress, stop all replicas and run `cinnabar salvage`, as docs/operations.md describes.")
                            .formatted(status.replicaId()));
        }
        if (health.isAtMemoryLimit()) {
            warnings.add(
                    "Replica %d is at its memory limit, so all replicas refuse to grow.".formatted(status.replicaId()));
        }
        if (health.sales() == SalesState.DISK_FULL) {
            warnings.add("Replica %d refuses sales for lack of disk space.".formatted(status.replicaId()));
        }
        health.warnings().forEach(warning -> warnings.add("Replica %d: %s".formatted(status.replicaId(), warning)));
        Instant expiryTime = Instant.ofEpochMilli(health.certificateExpiryMillis());
        if (ReplicaHealth.isCertificateExpiring(expiryTime, now)) {
            warnings.add("A certificate of replica %d %s at %s."
                    .formatted(status.replicaId(), expiryTime.isBefore(now) ? "expired" : "expires", expiryTime));
        }
        return warnings;
    }

    private static List<Integer> listIds(Collection<ReplicaStatus> statuses, Predicate<ReplicaStatus> condition) {
        return statuses.stream()
                .filter(condition)
                .map(ReplicaStatus::replicaId)
                .sorted()
                .toList();
    }
}
