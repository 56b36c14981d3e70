package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MajorityDownIT extends ClusterUnderLoad {
    @Test
    void anyThreeOfFiveKilledReplicasResumeSales() throws IOException {
        startCluster(5);
        // With the former leader, and without it.
        for (int firstIndex : List.of(0, 2)) {
            List<Integer> replicaIds = listReplicasFromLeader();
            BookingReference purchase = purchaseSeat(100);
            cluster.killReplicas(replicaIds);

            cluster.startReplicas(replicaIds.subList(firstIndex, firstIndex + 3));

            load.waitForAcknowledgement();
            assertThat(client.submit(new Query.GetBooking(purchase)).join().isAccepted())
                    .isTrue();
            cluster.recoverAll();
        }
        load.stopAndAudit();
    }

    @Test
    void nothingIsAcknowledgedUntilOneOfThreeReturns() throws IOException {
        startCluster(5);
        List<Integer> victims = listReplicasFromLeader().subList(2, 5);
        cluster.killReplicas(victims);
        long killNanos = System.nanoTime();
        CompletableFuture<Result<Receipt>> delayedPurchase =
                client.submit(new Command.Buy(new BookingId(1, 1), createLines(), new byte[0]));
        Polling.sleepMillis(4000);
        assertThat(load.hasAcknowledgementSince(killNanos)).isFalse();
        assertThat(delayedPurchase).isNotDone();

        cluster.startReplicas(victims.subList(0, 1));

        load.waitForAcknowledgement();
        assertThat(delayedPurchase.join().isAccepted()).isTrue();
        cluster.recoverAll();
        load.stopAndAudit();
    }
}
