package io.cinnabar.replica.maintenance;

import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaRegistry;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.request.RequestPath;
import io.cinnabar.replica.storage.DiskBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slows and then stops sales before the disks of a majority are full. Every replica stores what any of them admits, but
 * a minority of full disks must not stop the others. So the replicas exchange their usable space, and the least in the
 * best majority counts. Confined to the core thread.
 */
public final class DiskAdmission {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskAdmission.class);
    private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long WARNING_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The usable space must last for this many of the shortest checkpoint intervals, in which garbage is collected. */
    private static final int HORIZON_INTERVAL_COUNT = 2;

    /** At the lowest rate, the admitted commands pass this many times a second, so a cancellation waits little. */
    private static final int MIN_QUEUE_TURNOVER = 2;

    private record Report(long usableBytes, long arrivalNanos) {}

    private final ReplicaEnvironment environment;
    private final ReplicaSettings settings;
    private final RequestPath requests;
    private final Map<Integer, Report> reportsByReplicaId = new HashMap<>();
    private @Nullable String warning;
    private long warningNanos;
    private boolean isOwnDiskFull;

    public DiskAdmission(ReplicaEnvironment environment, ReplicaSettings settings, RequestPath requests) {
        this.environment = environment;
        this.settings = settings;
        this.requests = requests;
    }

    public void register(ReplicaRegistry registry) {
        registry.getPeerRouter().registerDecoder(PeerMessageType.DISK_SPACE, (peerId, body) -> {
            long usableBytes = body.readLong();
            return () -> recordReport(peerId, usableBytes);
        });
        registry.addStatusWarning(() -> warning);
    }

    /** Follows each measurement of the disk. Only a replica that {@code isVoting} can be part of a majority. */
    public void update(DiskBudget budget, boolean isLogOutOfSpace, boolean isVoting) {
        if (isVoting) {
            broadcastReport(isLogOutOfSpace ? Long.MIN_VALUE : budget.getUsableBytes());
        }
        isOwnDiskFull = budget.isFull() || isLogOutOfSpace;
        long majorityBytes = computeMajorityBytes();
        boolean isMajorityFull = majorityBytes < -budget.getLogMarginBytes();
        requests.setDiskState(budget.isFull() || isMajorityFull, isLogOutOfSpace);

        double horizonSeconds =
                HORIZON_INTERVAL_COUNT * Math.max(1, settings.maintenance().minCheckpointMillis()) / 1000.0;
        long bytesPerSecond = Math.max(
                (long) (majorityBytes / horizonSeconds),
                (long) MIN_QUEUE_TURNOVER * settings.requests().maxOutstandingBytes());
        requests.getThrottle().setRate(bytesPerSecond);

        if (isLogOutOfSpace) {
            setWarning("its log waits for disk space, so it does not count toward the majority.");
        } else if (isMajorityFull && !budget.isFull()) {
            setWarning("it refuses sales, because no majority of the replicas has disk space.");
        } else if (requests.getThrottle().pollDelay()) {
            setWarning("it slows commands, because no majority of the replicas has enough disk space.");
        } else if (environment.getNanos() - warningNanos > WARNING_NANOS) {
            warning = null;
        }
    }

    /** Unlike the refusal of sales, this does not depend on the voters' disks, which a move to new machines relieves. */
    public boolean isOwnDiskFull() {
        return isOwnDiskFull;
    }

    private void broadcastReport(long usableBytes) {
        recordReport(environment.getReplicaId(), usableBytes);
        ByteWriter message =
                new ByteWriter().writeEnum(PeerMessageType.DISK_SPACE).writeLong(usableBytes);
        environment.transport().broadcastControl(environment.membership(), message.finish());
    }

    private void recordReport(int replicaId, long usableBytes) {
        reportsByReplicaId.put(replicaId, new Report(usableBytes, environment.getNanos()));
    }

    /** Returns {@code Long.MAX_VALUE} until a majority has reported. */
    private long computeMajorityBytes() {
        long nowNanos = environment.getNanos();
        reportsByReplicaId.values().removeIf(report -> nowNanos - report.arrivalNanos() > REPORT_LIFETIME_NANOS);
        Membership membership = environment.membership().get();
        if (!membership.isQuorum(reportsByReplicaId::containsKey)) {
            return Long.MAX_VALUE;
        }
        return membership.getQuorumValue(id -> {
            Report report = reportsByReplicaId.get(id);
            return report == null ? Long.MIN_VALUE : report.usableBytes();
        });
    }

    private void setWarning(String newWarning) {
        if (!newWarning.equals(warning)) {
            LOGGER.warn("this replica is limited by disks: {}", newWarning);
        }
        warning = newWarning;
        warningNanos = environment.getNanos();
    }
}
