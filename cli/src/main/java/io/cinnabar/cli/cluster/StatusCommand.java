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
import picocli.CommandLine.Option;

/** {@code cinnabar status}. */
@Command(
        name = "status",
        description = "Shows each replica's role, position, lag, digest and recovery. Exits with 1 without a leader.")
public final class StatusCommand extends AdminCommand {
    private static final Duration DEFAULT_WAIT_TIMEOUT = Duration.ofMinutes(10);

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

    @Option(
            names = "--wait",
            description = "Wait until every replica serves and votes. Exits with 1 after --timeout, or 10 minutes.")
    boolean shouldWait;

    @Override
    protected int run() throws IOException, InterruptedException {
        ClusterAdministrator administrator = createAdministrator(DEFAULT_WAIT_TIMEOUT);
        List<MemberStatus> members = shouldWait ? administrator.waitUntilHealthy() : administrator.getStatuses();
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
        boolean isSuccess = shouldWait ? ClusterAdministrator.isHealthy(members) : cluster.leaderId() != null;
        return isSuccess ? ExitCode.OK : ExitCode.SOFTWARE;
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
                "LATEST RECOVERY");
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
        for (ReplicaView replica : cluster.replicas()) {
            if (replica.error() != null) {
                out.printf("replica %d: %s%n", replica.replicaId(), Table.removeControlCharacters(replica.error()));
            }
        }
        out.printf(
                "%d of %d replicas serve%s%n",
                cluster.servingCount(),
                cluster.replicas().size(),
                cluster.leaderId() == null ? "; there is no leader" : "");
    }

    private static @Nullable String formatRecovery(RecoveryStatus recovery) {
        if (recovery.route().equals(RecoveryStatus.NONE.route())) {
            return null;
        }
        String text = "%s, %s received".formatted(recovery.route(), formatBytes(recovery.getBytesReceived()));
        int pendingCount = recovery.pendingSegmentCount();
        return pendingCount == 0 ? text : "%s, %d segments pending".formatted(text, pendingCount);
    }

    private static String formatBytes(long byteCount) {
        return String.format(Locale.ROOT, "%.1f MB", byteCount / 1e6);
    }
}
