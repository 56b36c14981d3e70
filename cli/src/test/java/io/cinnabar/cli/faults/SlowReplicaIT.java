package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One follower is far behind the others. */
class SlowReplicaIT extends ClusterUnderLoad {
    /** Over twice the log retention, which is the most that peers keep. */
    private static final int MISSED_BYTES = 17 << 20;

    private static final int LINK_BYTES_PER_SECOND = 2 << 20;
    private static final int LARGE_COMMANDS_IN_FLIGHT = 16;

    @Test
    void transferThatSpansCheckpointsIsNotRepeated() throws IOException {
        startCluster(3);
        List<Integer> replicaIds = listReplicasFromLeader();
        int followerId = replicaIds.get(1);
        int sourceId = replicaIds.get(2);
        missTruncatedLog(followerId);

        cluster.getNetwork().limitBandwidth(followerId, LINK_BYTES_PER_SECOND);
        cluster.startReplicas(List.of(followerId));
        ReplicaStatus first = monitor.waitForStatus(
                followerId, "receives state", status -> status.recovery().getBytesReceived() > 0);
        Set<Long> checkpointIndexes = new HashSet<>();
        List<Long> receivedBytes = new ArrayList<>();
        ReplicaStatus last = monitor.waitForStatus(followerId, "serves as a complete copy", status -> {
            monitor.sendRequest(sourceId, AdminRequest.CHECKPOINT)
                    .join()
                    .ifPresent(source -> checkpointIndexes.add(source.checkpointIndex()));
            receivedBytes.add(status.recovery().getBytesReceived());
            Polling.sleepMillis(250);
            return status.isServing() && status.health().isComplete();
        });

        assertThat(checkpointIndexes).hasSizeGreaterThan(3);
        assertThat(last.recovery().route()).isEqualTo("transfer");
        assertThat(last.recovery().timeline()).containsAll(first.recovery().timeline());
        assertThat(receivedBytes).isSorted();
        assertThat(last.recovery().getBytesReceived()).isBetween((long) MISSED_BYTES, 2L * MISSED_BYTES);
        cluster.recoverAll();
        load.stopAndAudit();

        BookingReference purchase = missTruncatedLog(followerId);
        cluster.recoverAll();
        assertThat(monitor.waitForStatus(followerId, "answers", _ -> true)
                        .recovery()
                        .route())
                .isEqualTo("transfer");
        assertEveryReplicaHas(purchase);
        monitor.compareDigests();
    }

    @Test
    void pausedOrKilledFollowerExhaustsNoMemory() throws IOException {
        startCluster(3);
        List<Consumer<List<Integer>>> faults = List.of(cluster::pauseReplicas, cluster::killReplicas);
        for (Consumer<List<Integer>> fault : faults) {
            BookingReference purchase = purchaseSeat(0);
            fault.accept(listReplicasFromLeader().subList(1, 2));

            Command.Exchange exchange = new Command.Exchange(
                    purchase,
                    Command.ANY_VERSION,
                    Command.ALL_LINES,
                    createLines(),
                    new byte[Limits.MAX_DETAILS_BYTES]);
            int commandCount = 3 * (Installation.REPLICA_HEAP_BYTES / Limits.MAX_DETAILS_BYTES);
            for (int sentCount = 0; sentCount < commandCount; sentCount += LARGE_COMMANDS_IN_FLIGHT) {
                Stream.generate(() -> client.submit(exchange))
                        .limit(LARGE_COMMANDS_IN_FLIGHT)
                        .toList()
                        .forEach(result -> result.join().getValue());
            }

            cluster.recoverAll();
            assertThat(client.submit(new Query.GetBooking(purchase))
                            .join()
                            .getValue()
                            .version())
                    .isEqualTo(1 + commandCount);
        }
        load.stopAndAudit();
    }

    /** Kills the follower, and returns the last purchase once the others have a checkpoint above it. */
    private BookingReference missTruncatedLog(int followerId) {
        cluster.killReplicas(List.of(followerId));
        List<BookingReference> purchases = Stream.generate(() -> purchaseSeat(Limits.MAX_DETAILS_BYTES))
                .limit(MISSED_BYTES / Limits.MAX_DETAILS_BYTES)
                .toList();
        long commitIndex = monitor.waitForLeader().commitIndex();
        for (int replicaId : cluster.listOtherReplicas(List.of(followerId))) {
            Polling.waitUntil(
                    "replica " + replicaId + " has a checkpoint",
                    () -> monitor.sendRequest(replicaId, AdminRequest.CHECKPOINT)
                            .join()
                            .filter(status -> status.checkpointIndex() > commitIndex)
                            .isPresent());
        }
        return purchases.getLast();
    }
}
