package io.cinnabar.cli.cluster;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.cinnabar.cli.support.Table;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.StateDigest;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code cinnabar status}. */
@Command(
        name = "status",
        description = "Shows each replica's role, position, lag, digest and recovery. Exits with 1 without a leader.")
public final class StatusCommand extends AdminCommand {
    private record ClusterView(@Nullable Integer leaderId, int servingCount, List<ReplicaView> replicas) {}

    /** {@code lagCommands} is measured against the replica that is furthest ahead, which a cut-off one cannot know. */
    private record ReplicaView(
            int replicaId,
            String address,
            String state,
            @Nullable String error,
            @JsonUnwrapped @Nullable Progress progress) {}

    private record Progress(
            String role,
            long term,
            boolean voting,
            long commitIndex,
            long appliedIndex,
            long position,
            long lagCommands,
            long lagEntries,
            long checkpointIndex,
            long stateBytes,
            int segmentCount,
            int repairCount,
            Instant startTime,
            @Nullable String digest,
            @Nullable Long digestPosition,
            RecoveryStatus recovery) {}

    @Override
    protected int run() throws IOException {
        List<MemberStatus> members = createAdministrator(Duration.ZERO).getStatuses();
        List<ReplicaStatus> answers = members.stream()
                .map(MemberStatus::status)
                .filter(Objects::nonNull)
                .toList();
        long maxPosition =
                answers.stream().mapToLong(ReplicaStatus::position).max().orElse(0);
        ClusterView cluster = new ClusterView(
                ClusterAdministrator.findLeader(members)
                        .map(ReplicaStatus::replicaId)
                        .orElse(null),
                (int) answers.stream().filter(ReplicaStatus::isServing).count(),
                members.stream()
                        .map(member -> describeReplica(member, maxPosition))
                        .toList());
        printValue(cluster, StatusCommand::printCluster);
        return cluster.leaderId() == null ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private static ReplicaView describeReplica(MemberStatus member, long maxPosition) {
        ReplicaStatus status = member.status();
        if (status == null) {
            return new ReplicaView(member.replicaId(), member.address(), "unreachable", member.error(), null);
        }
        StateDigest digest =
                status.digests().isEmpty() ? null : status.digests().getLast();
        return new ReplicaView(
                member.replicaId(),
                member.address(),
                status.isServing() ? "serving" : "not serving",
                null,
                new Progress(
                        Table.formatConstant(status.role()),
                        status.term(),
                        status.isVoting(),
                        status.commitIndex(),
                        status.appliedIndex(),
                        status.position(),
                        maxPosition - status.position(),
                        status.lagEntries(),
                        status.checkpointIndex(),
                        status.stateBytes(),
                        status.segmentCount(),
                        status.repairCount(),
                        Instant.ofEpochMilli(status.startMillis()),
                        digest == null ? null : HexFormat.of().toHexDigits(digest.digest()),
                        digest == null ? null : digest.position(),
                        status.recovery()));
    }

    private static void printCluster(ClusterView cluster, PrintWriter out) {
        Table table = new Table(
                "REPLICA",
                "ADDRESS",
                "STATE",
                "ROLE",
                "TERM",
                "POSITION",
                "LAG",
                "SIZE",
                "DIGEST@POSITION",
                "RECOVERY");
        for (ReplicaView replica : cluster.replicas()) {
            Progress progress = replica.progress();
            if (progress == null) {
                table.addRow(replica.replicaId(), replica.address(), replica.state());
                continue;
            }
            table.addRow(
                    replica.replicaId(),
                    replica.address(),
                    replica.state(),
                    progress.role() + (progress.voting() ? "" : " (not voting)"),
                    progress.term(),
                    progress.position(),
                    progress.lagCommands(),
                    formatBytes(progress.stateBytes()),
                    progress.digest() == null ? null : progress.digest() + "@" + progress.digestPosition(),
                    formatRecovery(progress.recovery()));
        }
        table.print(out);
        out.printf(
                "%d of %d replicas serve%s%n",
                cluster.servingCount(),
                cluster.replicas().size(),
                cluster.leaderId() == null ? "; there is no leader" : "");
    }

    private static @Nullable String formatRecovery(RecoveryStatus recovery) {
        return recovery.route().equals(RecoveryStatus.NONE.route())
                ? null
                : "%s, %s received, %d segments pending"
                        .formatted(
                                recovery.route(),
                                formatBytes(recovery.getBytesReceived()),
                                recovery.pendingSegmentCount());
    }

    private static String formatBytes(long byteCount) {
        return String.format(Locale.ROOT, "%.1f MB", byteCount / 1e6);
    }
}
