package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Query;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas are stopped with SIGTERM and restarted, one at a time, while clients sell. */
class RollingRestartIT extends ClusterUnderLoad {
    private static final int SELLER_COUNT = 16;

    private volatile boolean isSelling = true;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void plannedStopsHandOverAndFailNoRequest(int replicaCount) throws IOException {
        startCluster(replicaCount);
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<CompletableFuture<Long>> sellers = LongStream.rangeClosed(1, SELLER_COUNT)
                    .mapToObj(sellerId -> CompletableFuture.supplyAsync(() -> sellUntilStopped(sellerId), executor))
                    .toList();
            try {
                for (int replicaId : listReplicasFromLeader()) {
                    restartReplica(replicaId);
                }
                restartReplica(monitor.waitForLeader().replicaId());
            } finally {
                isSelling = false;
            }
            assertThat(sellers).allSatisfy(seller -> assertThat(seller.join()).isPositive());
        }
        load.stopAndAudit();
    }

    private void restartReplica(int replicaId) {
        ReplicaProcess process = cluster.getProcesses().getReplica(replicaId);
        process.stop();
        assertThat(process.readLogTail()
                        .lines()
                        .filter(line -> line.contains("stopping:"))
                        .toList())
                .last()
                .asString()
                .endsWith("isDrained=true");
        cluster.recoverAll();
    }

    /** Returns the number of bookings. Any failure or rejection throws. */
    private long sellUntilStopped(long sellerId) {
        long bookingCount = 0;
        while (isSelling) {
            Command.Buy purchase =
                    new Command.Buy(new BookingId(sellerId, ++bookingCount), createLines(), new byte[16]);
            BookingReference reference =
                    client.submit(purchase).join().getValue().reference();
            assertThat(client.submit(new Query.GetBooking(reference))
                            .join()
                            .getValue()
                            .status())
                    .isEqualTo(BookingStatus.PURCHASED);
            client.submit(new Command.Cancel(reference, Command.ANY_VERSION, Command.ALL_LINES))
                    .join()
                    .getValue();
        }
        return bookingCount;
    }
}
