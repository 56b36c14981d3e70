package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.injection.FaultCluster;
import io.cinnabar.verification.faults.workload.CheckedLoad;
import io.cinnabar.verification.faults.workload.ClusterMonitor;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The fixture of a scenario: replica processes under checked load. A failed test keeps its directory. */
@Tag("full")
@Timeout(300)
abstract class ClusterUnderLoad {
    static final DepartureId DEPARTURE = new DepartureId("scenario", LocalDate.of(2100, 1, 1));

    private static final int REQUESTS_PER_SECOND = 500;
    private static final int SELLER_COUNT = 16;

    private final Findings findings = new Findings();
    private long purchaseCount;
    private volatile boolean isSelling;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    FaultCluster cluster;
    ClusterMonitor monitor;
    CheckedLoad load;
    CinnabarClient client;

    void startCluster(int replicaCount) throws IOException {
        startCluster(LocalClusterOptions.ofReplicaCount(replicaCount));
    }

    void startCluster(LocalClusterOptions options) throws IOException {
        Installation.installLauncher();
        cluster = new FaultCluster(
                options.withDirectory(directory.resolve("cluster"))
                        .withStartArguments(FaultCluster.SMALL_LOG_ARGUMENTS),
                findings,
                event -> System.out.println(Instant.now() + " " + event));
        monitor = cluster.getMonitor();
        cluster.recoverAll();
        client = CinnabarClient.connect(cluster.getClientSettings().toBuilder()
                .requestTimeout(Polling.PROGRESS_TIMEOUT)
                .build());
        client.submit(new Command.LoadDeparture(new DepartureDefinition(
                        DEPARTURE,
                        List.of(new Stop("A", ""), new Stop("B", "")),
                        List.of(
                                Coach.createNumbered("1", "standard", 256),
                                Coach.createNumbered("2", "standard", 256)))))
                .join()
                .getValue();
        load = new CheckedLoad(cluster.getClientSettings(), monitor, REQUESTS_PER_SECOND, 1, findings);
        load.waitForAcknowledgement();
    }

    @AfterEach
    void stopCluster() throws Exception {
        cluster.checkExitStatuses();
        for (AutoCloseable resource : new AutoCloseable[] {load, client, cluster}) {
            if (resource != null) {
                resource.close();
            }
        }
        assertViolations(findings.getViolations());
    }

    void assertViolations(List<Findings.Violation> violations) {
        assertThat(violations).isEmpty();
    }

    static List<LineRequest> createLines() {
        return List.of(new LineRequest.BestAvailable(DEPARTURE, 0, 1, 0, 1));
    }

    BookingReference purchaseSeat(int detailsLength) {
        return client.submit(new Command.Buy(new BookingId(0, ++purchaseCount), createLines(), new byte[detailsLength]))
                .join()
                .getValue()
                .reference();
    }

    void assertEveryReplicaHas(BookingReference reference) {
        for (int replicaId : monitor.listReplicaIds()) {
            Result<Booking> result = Polling.waitForResult(
                    "replica " + replicaId + " answers",
                    () -> client.submitTo(replicaId, new Query.GetBooking(reference)));
            assertThat(result.getValue().status()).isEqualTo(BookingStatus.PURCHASED);
        }
    }

    /** Returns all replica ids, starting with the leader's. */
    List<Integer> listReplicasFromLeader() {
        List<Integer> leader = List.of(monitor.waitForLeader().replicaId());
        return Stream.concat(leader.stream(), cluster.listOtherReplicas(leader).stream())
                .toList();
    }

    /** Requires that no request of {@code seller} fails or is rejected while {@code action} runs. */
    void sellWithoutFailureDuring(CinnabarClient seller, Runnable action) {
        isSelling = true;
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<CompletableFuture<Long>> sellers = LongStream.rangeClosed(1, SELLER_COUNT)
                    .mapToObj(sellerId ->
                            CompletableFuture.supplyAsync(() -> sellUntilStopped(seller, sellerId), executor))
                    .toList();
            try {
                action.run();
            } finally {
                isSelling = false;
            }
            assertThat(sellers)
                    .allSatisfy(bookingCount -> assertThat(bookingCount.join()).isPositive());
        }
    }

    /** Returns the number of bookings. Any failure or rejection throws. */
    private long sellUntilStopped(CinnabarClient seller, long sellerId) {
        long bookingCount = 0;
        while (isSelling) {
            Command.Buy purchase =
                    new Command.Buy(new BookingId(sellerId, ++bookingCount), createLines(), new byte[16]);
            BookingReference reference =
                    seller.submit(purchase).join().getValue().reference();
            assertThat(seller.submit(new Query.GetBooking(reference))
                            .join()
                            .getValue()
                            .status())
                    .isEqualTo(BookingStatus.PURCHASED);
            seller.submit(new Command.Cancel(reference, Command.ANY_VERSION, Command.ALL_LINES))
                    .join()
                    .getValue();
        }
        return bookingCount;
    }
}
