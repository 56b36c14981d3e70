package io.cinnabar.api.endpoint;

import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.SalesState;
import java.util.List;

/** Statuses of a follower of replica 2 with 200 segments and a checkpoint at index 1000. */
final class Statuses {
    private Statuses() {}

    static ReplicaHealth createHealth(SalesState sales, boolean isComplete, boolean isDiskStalled) {
        return new ReplicaHealth(
                sales,
                isComplete,
                isDiskStalled,
                ReplicaHealth.NO_CERTIFICATE,
                "1.0.0",
                0,
                false,
                false,
                0,
                List.of(),
                SoftwareVersion.FORMAT_VERSIONS,
                "",
                false,
                null);
    }

    static ReplicaStatus createStatus(int replicaId, boolean isVoting, ReplicaHealth health) {
        return createStatus(replicaId, isVoting, health, 5000, RecoveryStatus.NONE);
    }

    static ReplicaStatus createStatus(
            int replicaId, boolean isVoting, ReplicaHealth health, long appliedIndex, RecoveryStatus recovery) {
        return new ReplicaStatus(
                replicaId,
                ReplicaStatus.Role.FOLLOWER,
                1,
                2,
                health.sales().isOperational(),
                isVoting,
                appliedIndex,
                appliedIndex,
                0,
                0,
                0,
                1000,
                false,
                0,
                200,
                0,
                0,
                List.of(),
                recovery,
                health);
    }
}
