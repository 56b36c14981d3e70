package io.cinnabar.protocol.admin;

import io.cinnabar.protocol.VersionRange;
import java.util.Collection;
import java.util.List;

/**
 * How far a rolling upgrade is, according to the replicas that answered. Without any, all versions are 0.
 *
 * @param clusterVersion the highest version that a replica writes, which the others adopt when they hear from it
 * @param commonVersion the highest version that all of their releases have
 */
public record UpgradeState(int clusterVersion, int commonVersion) {
    public static UpgradeState evaluate(Collection<ReplicaStatus> statuses) {
        List<VersionRange> ranges = statuses.stream()
                .map(status -> status.health().formatVersions())
                .toList();
        return new UpgradeState(
                ranges.stream().mapToInt(VersionRange::min).max().orElse(0),
                ranges.stream().mapToInt(VersionRange::max).min().orElse(0));
    }
}
