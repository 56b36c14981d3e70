package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A second process waits for a replica's directory. */
class StandbyIT extends ClusterUnderLoad {
    @Test
    void standbyTakesOverOnlyOnceTheProcessHasEnded() throws IOException {
        startCluster(3);
        List<Integer> replicaIds = listReplicasFromLeader();
        int replicaId = replicaIds.getFirst();
        ReplicaProcess replica = cluster.getProcesses().getReplica(replicaId);
        replica.startStandby();
        Polling.waitUntil("the standby waits", () -> readLog(replica).contains("the standby waits"));
        BookingReference reference = purchaseSeat(100);

        cluster.pauseReplicas(List.of(replicaId));
        load.waitForAcknowledgement();
        Polling.sleepMillis(1000);
        assertThat(readLog(replica)).doesNotContain("has taken over");

        replica.killBesideStandby();
        monitor.waitUntilAllServeAndVote();
        assertThat(readLog(replica)).contains("has taken over");
        assertEveryReplicaHas(reference);
        // The majority now needs the former standby.
        cluster.killReplicas(List.of(replicaIds.getLast()));
        load.waitForAcknowledgement();
        cluster.recoverAll();
        load.stopAndAudit();
    }

    private static String readLog(ReplicaProcess replica) {
        try {
            return Files.readString(replica.getLogFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
