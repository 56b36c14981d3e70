package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.verification.faults.injection.RestoreMethod;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica returns with an empty or old data directory, among replicas that never had the latest purchase. */
class LostDataIT extends ClusterUnderLoad {
    /** Several election timeouts and grace periods. */
    private static final Duration ELECTION_WINDOW = Duration.ofSeconds(3);

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void replicaThatLostPurchaseHelpsToElectNoLeader(int replicaCount) throws IOException {
        startCluster(replicaCount);
        loseDataWhileOthersAreDown(cluster::eraseData);
        loseDataWhileOthersAreDown(replicaId -> cluster.restoreData(replicaId, RestoreMethod.REPLACING_DIRECTORY));
        load.stopAndAudit();
    }

    @Test
    void replicaRestoredUnderRunningLeaderCatchesUp() throws IOException {
        startCluster(3);
        int followerId = listReplicasFromLeader().get(1);
        cluster.copyData(followerId);
        BookingReference purchase = purchaseSeat(100);
        assertEveryReplicaHas(purchase);

        cluster.restoreData(followerId, RestoreMethod.REPLACING_DIRECTORY);
        cluster.recoverAll();

        assertEveryReplicaHas(purchase);
        load.stopAndAudit();
    }

    @Test
    void replicaRestoredAmongTwoThatWereCutOffLosesNoPurchase() throws IOException {
        startCluster(5);
        for (RestoreMethod method : RestoreMethod.values()) {
            List<Integer> replicaIds = listReplicasFromLeader();
            int restoredId = replicaIds.get(2);
            cluster.isolateReplicas(replicaIds.subList(3, 5));
            cluster.copyData(restoredId);
            BookingReference purchase = purchaseSeat(100);

            cluster.killReplicas(replicaIds.subList(0, 2));
            cluster.restoreData(restoredId, method);
            cluster.getNetwork().healAll();
            cluster.startReplicas(List.of(restoredId));
            assertNoLeaderIsElected(restoredId, replicaIds.subList(2, 5));

            cluster.recoverAll();
            assertEveryReplicaHas(purchase);
        }
        load.stopAndAudit();
    }

    private void loseDataWhileOthersAreDown(Consumer<Integer> dataLoss) {
        List<Integer> replicaIds = listReplicasFromLeader();
        int victimIndex = replicaIds.size() / 2;
        int victimId = replicaIds.get(victimIndex);
        cluster.killReplicas(replicaIds.subList(victimIndex + 1, replicaIds.size()));
        cluster.copyData(victimId);
        BookingReference purchase = purchaseSeat(100);

        cluster.killReplicas(replicaIds);
        dataLoss.accept(victimId);
        List<Integer> majorityWithoutPurchase = replicaIds.subList(victimIndex, replicaIds.size());
        cluster.startReplicas(majorityWithoutPurchase);
        assertNoLeaderIsElected(victimId, majorityWithoutPurchase);

        cluster.recoverAll();
        assertEveryReplicaHas(purchase);
    }

    private void assertNoLeaderIsElected(int victimId, List<Integer> runningIds) {
        runningIds.forEach(replicaId -> monitor.waitForStatus(replicaId, "answers", _ -> true));
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < ELECTION_WINDOW.toNanos()) {
            for (int replicaId : runningIds) {
                ReplicaStatus status = monitor.waitForStatus(replicaId, "answers", _ -> true);
                assertThat(status.role()).as("%s", status).isNotEqualTo(ReplicaStatus.Role.LEADER);
                assertThat(replicaId == victimId && status.isVoting())
                        .as("%s", status)
                        .isFalse();
            }
            Polling.sleepMillis(20);
        }
        assertThat(load.hasAcknowledgementSince(startNanos)).isFalse();
    }
}
