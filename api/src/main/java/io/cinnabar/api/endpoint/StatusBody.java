package io.cinnabar.api.endpoint;

import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.SalesState;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link ReplicaStatus} as JSON. A digest is text, because many JSON parsers round a 64-bit number. */
record StatusBody(
        int replicaId,
        ReplicaStatus.Role role,
        long term,
        @Nullable Integer leaderId,
        boolean serving,
        boolean voting,
        boolean complete,
        SalesState sales,
        boolean diskStalled,
        String version,
        int clusterVersion,
        int maxClusterVersion,
        @Nullable String site,
        @Nullable Instant certificateExpiryTime,
        long commitIndex,
        long appliedIndex,
        long position,
        long lagEntries,
        long checkpointIndex,
        boolean checkpointing,
        long stateBytes,
        int segmentCount,
        int repairCount,
        Instant startTime,
        List<Digest> digests,
        RecoveryStatus recovery) {
    record Digest(long index, long position, String digest) {}

    static StatusBody from(ReplicaStatus status) {
        ReplicaHealth health = status.health();
        return new StatusBody(
                status.replicaId(),
                status.role(),
                status.term(),
                status.leaderId() == 0 ? null : status.leaderId(),
                status.isServing(),
                status.isVoting(),
                health.isComplete(),
                health.sales(),
                health.isDiskStalled(),
                health.version(),
                health.formatVersions().min(),
                health.formatVersions().max(),
                health.site().isEmpty() ? null : health.site(),
                health.getCertificateExpiryTime(),
                status.commitIndex(),
                status.appliedIndex(),
                status.position(),
                status.lagEntries(),
                status.checkpointIndex(),
                status.isCheckpointing(),
                status.stateBytes(),
                status.segmentCount(),
                status.repairCount(),
                Instant.ofEpochMilli(status.startMillis()),
                status.digests().stream()
                        .map(digest -> new Digest(
                                digest.index(),
                                digest.position(),
                                HexFormat.of().toHexDigits(digest.digest())))
                        .toList(),
                status.recovery());
    }
}
