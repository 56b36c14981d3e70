package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.history.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All replicas return to older copies, and one is then restored from the history that they have abandoned. */
class AbandonedHistoryIT extends ClusterUnderLoad {
    private static final List<Integer> REPLICA_IDS = List.of(1, 2, 3);

    /** The monitor sees both histories, which use the same terms and indexes. */
    @Override
    void assertViolations(List<Findings.Violation> violations) {
        assertThat(violations)
                .extracting(Findings.Violation::promise)
                .isSubsetOf(Promise.ONE_LEADER_PER_TERM, Promise.EQUAL_DIGESTS);
    }

    @Test
    void replicaMovesItsDataAwayAndRejoinsInTheSameProcess() throws IOException {
        startCluster(3);
        load.stopAndAudit();
        cluster.killReplicas(REPLICA_IDS);
        REPLICA_IDS.forEach(id -> cluster.getProcesses().getReplica(id).copyData(directory.resolve("older-" + id)));
        cluster.recoverAll();
        assertEveryReplicaHas(purchaseSeat(16));
        cluster.killReplicas(REPLICA_IDS);
        ReplicaProcess restored = cluster.getProcesses().getReplica(3);
        Path abandoned = directory.resolve("abandoned");
        restored.copyData(abandoned);
        for (int id : REPLICA_IDS) {
            cluster.getProcesses().getReplica(id).replaceData(directory.resolve("older-" + id));
            cluster.getProcesses().getReplica(id).eraseRuntimeFiles();
        }
        cluster.recoverAll();
        BookingReference reference = purchaseSeat(16);
        cluster.killReplicas(List.of(3));

        restored.replaceData(abandoned);
        cluster.startReplicas(List.of(3));

        assertEveryReplicaHas(reference);
        assertThat(restored.getDataDirectory()).isDirectoryContaining("glob:**/abandoned-*");
    }
}
