package io.cinnabar.cli.cluster;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.cinnabar.cli.support.Table;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.client.admin.ReaderAdministrator;
import io.cinnabar.protocol.admin.ClusterHealth;
import io.cinnabar.protocol.admin.ComparableDigests;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.protocol.admin.UpgradeState;
import io.cinnabar.protocol.wire.ReaderIds;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code cinnabar status}. */
@Command(
        name = "status",
        description = "Shows whether sales are running, and the state of each replica. Exits with 1 if they are not.")
public final class StatusCommand extends AdminCommand {
    private static final Duration DEFAULT_WAIT_TIMEOUT = Duration.ofMinutes(10);

    private record ClusterView(
            @Nullable Integer leaderId,
            int servingCount,
            @Nullable Integer clusterVersion,
            @JsonUnwrapped ClusterHealth health,
            @Nullable Long differingDigestIndex,
            List<ReplicaView> replicas,
            List<ReplicaView> readers,
            List<String> readerWarnings) {}

    /** {@code lagCommands} is measured against the replica that is furthest ahead, which a cut-off one cannot know. */
    private record ReplicaView(
            int replicaId,
            String name,
            String address,
            String state,
            @Nullable String error,
            @JsonUnwrapped @Nullable Progress progress) {}

    private record Progress(
            String role,
            long term,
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
            long lagCommands,
            long lagEntries,
            long checkpointIndex,
            long stateBytes,
            int segmentCount,
            int repairCount,
            Instant startTime,
            @Nullable String digest,
            @Nullable Long digestIndex,
            @Nullable Long digestPosition,
            RecoveryStatus recovery) {}

    @Option(
            names = "--wait",
            description =
                    "Wait until every replica serves, votes and is a complete copy. Exits with 1 after --timeout, or 10 minutes.")
    boolean shouldWait;

    @Option(
            names = "--readers",
            paramLabel = "N",
            description = "With --wait, also wait for at least N readers, all of which serve and are complete copies.")
    int minReaderCount;

    @Override
    protected int run() throws IOException, InterruptedException {
        ClusterAdministrator administrator = createAdministrator(DEFAULT_WAIT_TIMEOUT);
        List<MemberStatus> members = shouldWait ? administrator.waitUntilHealthy() : administrator.getStatuses();
        List<ReplicaStatus> answers = members.stream()
                .map(MemberStatus::status)
                .filter(Objects::nonNull)
                .toList();
        ReaderAdministrator readerAdministrator = new ReaderAdministrator(getClient());
        List<MemberStatus> readers = shouldWait && minReaderCount > 0
                ? readerAdministrator.waitUntilReady(
                        minReaderCount, Objects.requireNonNullElse(timeout, DEFAULT_WAIT_TIMEOUT))
                : readerAdministrator.getStatuses();
        long maxPosition =
                answers.stream().mapToLong(ReplicaStatus::position).max().orElse(0);
        ComparableDigests digests = ComparableDigests.selectFromStatuses(answers);
        ClusterView cluster = new ClusterView(
                ClusterAdministrator.findLeader(members)
                        .map(ReplicaStatus::replicaId)
                        .orElse(null),
                (int) answers.stream().filter(ReplicaStatus::isServing).count(),
                answers.isEmpty() ? null : UpgradeState.evaluate(answers).clusterVersion(),
                ClusterHealth.evaluate(answers, members.size(), Instant.now()),
                digests.hasDifference() ? digests.getIndex() : null,
                members.stream()
                        .map(member -> describeReplica(member, maxPosition, digests))
                        .toList(),
                readers.stream()
                        .map(reader -> describeReplica(reader, maxPosition, digests))
                        .toList(),
                listReaderWarnings(readers));
        printValue(cluster, StatusCommand::printCluster);
        // A rolling restart is how replicas get more memory or disk, so --wait does not require that sales run.
        boolean isSuccess = shouldWait
                ? ClusterAdministrator.isHealthy(members)
                        && (minReaderCount <= 0 || ReaderAdministrator.areReady(readers, minReaderCount))
                : cluster.health().sales() == SalesState.RUNNING;
        return isSuccess ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static List<String> listReaderWarnings(List<MemberStatus> readers) {
        List<String> warnings = new ArrayList<>();
        for (MemberStatus reader : readers) {
            String name = ReaderIds.formatName(reader.replicaId());
            ReplicaStatus status = reader.status();
            if (status == null) {
                warnings.add("%s does not answer: %s"
                        .formatted(name, Table.removeControlCharacters(String.valueOf(reader.error()))));
                continue;
            }
            status.health().warnings().forEach(warning -> warnings.add(name + ": " + warning));
            Instant expiryTime = status.health().getCertificateExpiryTime();
            if (expiryTime != null && ReplicaHealth.isCertificateExpiring(expiryTime, Instant.now())) {
                warnings.add("A certificate of %s is valid until %s.".formatted(name, expiryTime));
            }
        }
        return warnings;
    }

    private static ReplicaView describeReplica(MemberStatus member, long maxPosition, ComparableDigests digests) {
        ReplicaStatus status = member.status();
        if (status == null) {
            return new ReplicaView(
                    member.replicaId(),
                    ReaderIds.formatName(member.replicaId()),
                    member.address(),
                    "unreachable",
                    member.error(),
                    null);
        }
        ReplicaHealth health = status.health();
        StateDigest digest = status.role() == ReplicaStatus.Role.READER
                ? status.digests().stream()
                        .filter(own -> !digests.digestsByReplicaId().isEmpty() && own.index() == digests.getIndex())
                        .findAny()
                        .orElse(null)
                : digests.digestsByReplicaId().get(status.replicaId());
        return new ReplicaView(
                member.replicaId(),
                ReaderIds.formatName(member.replicaId()),
                member.address(),
                status.isServing() ? "serving" : "not serving",
                null,
                new Progress(
                        Table.formatConstant(status.role()),
                        status.term(),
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
                        Math.max(0, maxPosition - status.position()),
                        status.lagEntries(),
                        status.checkpointIndex(),
                        status.stateBytes(),
                        status.segmentCount(),
                        status.repairCount(),
                        Instant.ofEpochMilli(status.startMillis()),
                        digest == null ? null : HexFormat.of().toHexDigits(digest.digest()),
                        digest == null ? null : digest.index(),
                        digest == null ? null : digest.position(),
                        status.recovery()));
    }

    private static void printCluster(ClusterView cluster, PrintWriter out) {
        Table table = new Table(
                "REPLICA",
                "ADDRESS",
                "VERSION",
                "SALES",
                "ROLE",
                "COPY",
                "TERM",
                "POSITION",
                "LAG",
                "SIZE",
                "DIGEST@ENTRY",
                "LATEST RECOVERY");
        for (ReplicaView replica : Stream.concat(cluster.replicas().stream(), cluster.readers().stream())
                .toList()) {
            Progress progress = replica.progress();
            boolean isReader = ReaderIds.isReader(replica.replicaId());
            Object name = isReader ? replica.name() : replica.replicaId();
            if (progress == null) {
                table.addRow(name, replica.address(), null, replica.state());
                continue;
            }
            table.addRow(
                    name,
                    replica.address() + (progress.site() == null ? "" : " (" + progress.site() + ")"),
                    progress.version(),
                    isReader && progress.sales() == SalesState.RUNNING
                            ? "reads only"
                            : Table.formatConstant(progress.sales()).replace('_', ' '),
                    progress.role() + (progress.voting() || isReader ? "" : " (not voting)"),
                    progress.complete() ? "complete" : "incomplete",
                    progress.term(),
                    progress.position(),
                    progress.lagCommands(),
                    formatBytes(progress.stateBytes()),
                    progress.digest() == null ? null : progress.digest() + "@" + progress.digestIndex(),
                    formatRecovery(progress));
        }
        table.print(out);
        for (ReplicaView replica : cluster.replicas()) {
            if (replica.error() != null) {
                out.printf("replica %d: %s%n", replica.replicaId(), Table.removeControlCharacters(replica.error()));
            }
        }
        if (cluster.clusterVersion() != null) {
            out.printf("cluster version %d%n", cluster.clusterVersion());
        }
        ClusterHealth health = cluster.health();
        Stream.concat(health.warnings().stream(), cluster.readerWarnings().stream())
                .forEach(warning -> out.println("warning: " + warning));
        out.printf(
                "%d of %d replicas serve, %d vote, %d are complete copies%n",
                cluster.servingCount(), cluster.replicas().size(), health.votingCount(), health.completeCount());
        if (!cluster.readers().isEmpty()) {
            out.printf(
                    "%d of %d readers serve%n",
                    cluster.readers().stream()
                            .filter(reader -> reader.state().equals("serving"))
                            .count(),
                    cluster.readers().size());
        }
        out.println(health.summary());
    }

    private static @Nullable String formatRecovery(Progress progress) {
        RecoveryStatus recovery = progress.recovery();
        if (recovery.route().equals(RecoveryStatus.NONE.route())) {
            return null;
        }
        String text = "%s, %s received".formatted(recovery.route(), formatBytes(recovery.getBytesReceived()));
        RecoveryStatus.Remainder remainder = recovery.remainder();
        if (remainder != null) {
            text += ", %s left".formatted(formatBytes(remainder.missingBytes()))
                    + (remainder.seconds() == null ? "" : ", about %d s".formatted(remainder.seconds()));
        }
        if (recovery.pendingSegmentCount() > 0) {
            return "%s, %d partitions pending".formatted(text, recovery.pendingSegmentCount());
        }
        return progress.complete() || progress.diskStalled() || remainder != null ? text : text + ", unfinished";
    }

    private static String formatBytes(long byteCount) {
        return String.format(Locale.ROOT, "%.1f MB", byteCount / 1e6);
    }
}
