package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.ApiClient.formatLine;
import static io.cinnabar.server.network.Failures.assertNotApplied;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.cinnabar.api.connection.ClientListener;
import io.cinnabar.api.connection.ClientListenerSettings;
import io.cinnabar.api.http.FreePorts;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.ResultCallback;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.admin.ClusterHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.replica.maintenance.MemoryLimit;
import io.cinnabar.replica.maintenance.MemoryPressure;
import io.cinnabar.transport.security.ServerSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Fills running replicas to each limit, and checks what is refused and what still works. */
class CapacityLimitTests {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final byte[] LARGE_DETAILS = new byte[Limits.MAX_DETAILS_BYTES - Integer.BYTES];
    private static final DepartureId TRAIN = createDepartureId("1");

    @TempDir
    Path directory;

    private final Iterator<BookingId> idsOfOnePart = LongStream.iterate(1, low -> low + 1)
            .filter(low -> Parts.getBookingPart(0, low) == Parts.FIRST_BOOKING_PART)
            .mapToObj(low -> new BookingId(0, low))
            .iterator();
    private ApiCluster cluster;
    private CinnabarClient client;

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void memoryLimitOfOneReplicaStopsGrowthOnAllUntilDeparturesAreRetired() throws Exception {
        startCluster(3);

        Command.Buy purchase = createPurchase(TRAIN, new byte[1]);
        BookingReference sold = client.submit(purchase).join().getValue().reference();
        BookingReference held = client.submit(new Command.Hold(idsOfOnePart.next(), purchase.lines()))
                .join()
                .getValue()
                .reference();
        List<DepartureId> pastTrains = fillMemory();
        Command.Buy refused = createPurchase(TRAIN, new byte[1]);
        CompletableFuture<?> growth = client.submit(refused);
        CompletableFuture<Result<Receipt>> cancellation = client.submit(new Command.Cancel(sold));
        assertNotApplied(growth, Reason.MEMORY_FULL);
        assertThat(cancellation.join().isAccepted()).isTrue();
        assertNotApplied(client.submit(new Command.Purchase(held, LARGE_DETAILS)), Reason.MEMORY_FULL);
        assertThat(client.submit(new Command.Release(held)).join().isAccepted()).isTrue();
        assertThat(client.submit(new Query.GetBooking(refused.id(), TRAIN))
                        .join()
                        .isAccepted())
                .isFalse();
        ApiClient api = cluster.connect(2, null);
        assertThat(api.post("/v1/holds", "{'lines': [%s]}".formatted(formatLine("1", "")))
                        .expectProblem(503, "memory-full")
                        .get("outcome")
                        .asString())
                .isEqualTo("NOT_APPLIED");
        assertThat(api.post("/v1/departures", "{'departures': [%s]}".formatted(formatLine("new", ApiClient.DEFINITION)))
                        .expectProblem(503, "memory-full")
                        .get("outcome")
                        .asString())
                .isEqualTo("NOT_APPLIED");
        assertThat(api.get("/metrics").response().body()).contains("cinnabar_is_memory_full 1.0");
        assertThat(api.get("/readyz").expectStatus(200).get("sales").asString()).isEqualTo("MEMORY_FULL");
        api.get("/readyz/sales").expectProblem(503, "memory-full");
        assertThat(api.get("/v1/cluster").expectStatus(200).get("sales").asString())
                .isEqualTo("MEMORY_FULL");

        for (DepartureId pastTrain : pastTrains) {
            client.submit(new Command.SetSalesOpen(pastTrain, false)).join().getValue();
            client.submit(new Command.RetireDeparture(pastTrain)).join().getValue();
        }
        waitForPressure(MemoryPressure.NONE);
        assertThat(client.submit(refused).join().isAccepted()).isTrue();
    }

    @Test
    @Tag("full")
    void bookingsFillTheMemoryUntilTheirDepartureIsRetired() throws Exception {
        startCluster(3);
        DepartureId pastTrain = createDepartureId("2");
        client.submit(new Command.LoadDeparture(createLargeDefinition(pastTrain)))
                .join()
                .getValue();
        cluster.getServer(3).getReplica().setMemoryLimit(new MemoryLimit(8 << 20));

        Throwable refusal = catchThrowable(() -> {
            for (int stop = 0; stop < Limits.MAX_STOPS - 1; stop++) {
                List<LineRequest> lines = List.of(new LineRequest.BestAvailable(pastTrain, stop, stop + 1, 0, 1));
                CompletableFuture.allOf(IntStream.range(0, 2048)
                                .mapToObj(_ -> client.submit(
                                        new Command.Buy(idsOfOnePart.next(), lines, new byte[0]),
                                        UUID.randomUUID(),
                                        Duration.ofSeconds(5)))
                                .toArray(CompletableFuture[]::new))
                        .join();
            }
        });
        assertThat(refusal).cause().hasMessageStartingWith("MEMORY_FULL");
        waitForPressure(MemoryPressure.FULL);

        client.submit(new Command.SetSalesOpen(pastTrain, false)).join().getValue();
        int bookingCount = client.submit(new Command.RetireDeparture(pastTrain))
                .join()
                .getRejection()
                .bookingCount();
        client.submit(new Command.RetireDeparture(pastTrain, bookingCount))
                .join()
                .getValue();
        waitForPressure(MemoryPressure.NONE);
        assertThat(client.submit(createPurchase(TRAIN, new byte[1])).join().isAccepted())
                .isTrue();
    }

    @Test
    void freeBlocksOfSomePartitionsCountTowardsTheMemoryLimit() throws Exception {
        startCluster(3);
        List<List<DepartureId>> groups = listDeparturesByPartition();
        int freedCount = retireUntilRefused(groups);

        assertThat(freedCount).isLessThan(groups.size());
        await().atMost(TIMEOUT).until(() -> tryLoad(groups.getFirst().getFirst()));
        assertThat(tryLoad(groups.getLast().getFirst())).isTrue();
    }

    @Test
    void verdictReportsPartitionsThatRefuseSales() throws Exception {
        startCluster(3);
        retireUntilRefused(listDeparturesByPartition());
        ClusterAdministrator administrator = new ClusterAdministrator(client, TIMEOUT);

        await().atMost(TIMEOUT).untilAsserted(() -> {
            List<ReplicaStatus> statuses = administrator.getStatuses().stream()
                    .map(MemberStatus::status)
                    .filter(Objects::nonNull)
                    .toList();
            ClusterHealth health = ClusterHealth.evaluate(statuses, 3, Instant.now());
            assertThat(health.summary()).contains("except on the departures of full partitions");
            assertThat(health.warnings()).anyMatch(warning -> warning.contains("refuse sales with MEMORY_FULL"));
        });
    }

    @Test
    @ExpectedToFail("images never shrink; see journal/bugs/engine-free-blocks-exceed-memory-limit.md")
    void freeBlocksOfOnePartitionServeAnother() throws Exception {
        startCluster(3);
        List<List<DepartureId>> groups = listDeparturesByPartition();

        assertThat(retireUntilRefused(groups)).isEqualTo(groups.size());
    }

    /** Returns 20 departures, or 640 KiB, for each of 12 partitions. */
    private static List<List<DepartureId>> listDeparturesByPartition() {
        return IntStream.range(0, Partition.COUNT)
                .filter(number -> number != Partition.getNumber(TRAIN.getSegmentKey()))
                .limit(12)
                .mapToObj(number -> IntStream.iterate(0, index -> index + 1)
                        .mapToObj(index -> createDepartureId("P" + index))
                        .filter(id -> Partition.getNumber(id.getSegmentKey()) == number)
                        .limit(20)
                        .toList())
                .toList();
    }

    /** Loads and retires one group after another under a limit of 4 MiB, and returns how many were loaded whole. */
    private int retireUntilRefused(List<List<DepartureId>> groups) {
        cluster.getServer(3).getReplica().setMemoryLimit(new MemoryLimit(4 << 20));
        int groupCount = 0;
        for (; groupCount < groups.size() && groups.get(groupCount).stream().allMatch(this::tryLoad); groupCount++) {
            for (DepartureId id : groups.get(groupCount)) {
                client.submit(new Command.SetSalesOpen(id, false)).join().getValue();
                client.submit(new Command.RetireDeparture(id)).join().getValue();
            }
        }
        return groupCount;
    }

    private boolean tryLoad(DepartureId id) {
        Throwable refusal =
                catchThrowable(() -> client.submitTo(1, new Command.LoadDeparture(createLargeDefinition(id)))
                        .join()
                        .getValue());
        if (refusal != null) {
            assertThat(refusal).cause().hasMessageStartingWith("MEMORY_FULL (not applied)");
        }
        return refusal == null;
    }

    @Test
    void retryOfAnAppliedSaleIsAnsweredAtTheMemoryLimit() throws Exception {
        startCluster(3);
        Command.Buy purchase = createPurchase(TRAIN, new byte[1]);
        UUID requestId = new UUID(1, 1);
        Result<Receipt> firstResult =
                client.submit(purchase, requestId, CinnabarClient.MAX_RETENTION).join();
        ApiClient api = cluster.connect(2, null);
        String body = "{'lines': [%s]}".formatted(formatLine("1", ""));
        String firstBody =
                api.send("POST", "/v1/bookings", body, "order-1").response().body();
        fillMemory();

        CompletableFuture<Result<Receipt>> retry = client.submit(purchase, requestId, CinnabarClient.MAX_RETENTION);
        CompletableFuture<?> growth = client.submit(createPurchase(TRAIN, new byte[1]));
        CompletableFuture<Result<Receipt>> lateRetry = client.submit(purchase);

        assertThat(retry.join()).isEqualTo(firstResult);
        assertNotApplied(growth, Reason.MEMORY_FULL);
        assertThat(lateRetry.join().getRejection().cause()).isEqualTo(Rejection.Cause.DUPLICATE_BOOKING);
        assertThat(api.send("POST", "/v1/bookings", body, "order-1").response().body())
                .isEqualTo(firstBody)
                .contains("PURCHASED");
        api.send("POST", "/v1/bookings", body, "order-2").expectProblem(503, "memory-full");
    }

    @Test
    void retryAtTheMemoryLimitIsAnsweredBesideAMalformedRequest() throws Exception {
        startCluster(3);
        Command.Buy purchase = createPurchase(TRAIN, new byte[1]);
        UUID requestId = new UUID(1, 1);
        Result<Receipt> firstResult = client.submit(purchase, requestId).join();
        fillMemory();
        Operation<Object> malformed = new Operation<>() {
            @Override
            public boolean isCommand() {
                return true;
            }

            @Override
            public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
                int offset = Envelope.begin(writer, 1);
                Envelope.writeKey(writer, 1, Envelope.ALL_PARTS);
                Envelope.writeCommandFields(writer, offset, requestIdHigh, requestIdLow, deadline);
                Envelope.end(writer, offset);
            }

            @Override
            public Object decodeResult(ByteReader reader) {
                throw new AssertionError("a command without a body has no result");
            }
        };

        // Requests from the client's I/O thread share a frame.
        CompletableFuture<Result<Receipt>> trigger = new CompletableFuture<>();
        CompletableFuture<Result<Receipt>> outcome = trigger.thenCompose(unused -> {
            client.submit(malformed);
            return client.submit(purchase, requestId);
        });
        client.submit(new Command.Hold(purchase.id(), purchase.lines()), new ResultCallback<>() {
            @Override
            public void onResult(Result<Receipt> result) {
                trigger.complete(result);
            }

            @Override
            public void onFailure(CinnabarException failure) {
                trigger.completeExceptionally(failure);
            }
        });
        assertThat(outcome.join()).isEqualTo(firstResult);
    }

    @Test
    void fullDetailsRejectASaleUntilACancellation() throws Exception {
        startCluster(1);
        List<BookingReference> references = new ArrayList<>();
        while (references.size() < Limits.MAX_DETAILS_BYTES_PER_PART / Limits.MAX_DETAILS_BYTES) {
            references.add(client.submit(createPurchase(TRAIN, LARGE_DETAILS))
                    .join()
                    .getValue()
                    .reference());
        }
        restartFromCheckpoint();

        Command.Buy purchase = createPurchase(TRAIN, new byte[1]);
        assertThat(client.submit(purchase).join().getRejection().cause()).isEqualTo(Rejection.Cause.STORAGE_FULL);
        String body = "{'id': '%s', 'details': 'AA==', 'lines': [%s]}".formatted(purchase.id(), formatLine("1", ""));
        cluster.connect(1, null).post("/v1/bookings", body).expectProblem(409, "storage-full");
        client.submit(new Command.Cancel(references.getFirst())).join().getValue();
        cluster.connect(1, null).post("/v1/bookings", body).expectStatus(201);
    }

    @Test
    @Tag("full")
    void fullResultStoreRefusesNewCommandsAndAnswersRetries() throws Exception {
        startCluster(1);
        // The rejection carries a reference with eight departures, so fewer results fill the store.
        List<LineRequest> lines = IntStream.rangeClosed(1, Limits.MAX_DEPARTURES_PER_BOOKING)
                .mapToObj(number -> createLine(loadDeparture(Integer.toString(number))))
                .toList();
        BookingId id = idsOfOnePart.next();
        client.submit(new Command.Buy(id, lines, new byte[0])).join().getValue();
        Command.Cancel staleCancellation = new Command.Cancel(new BookingReference(id, TRAIN));
        Result<Receipt> firstResult =
                submitForLongRetention(staleCancellation, 0).join();
        for (int start = 1; start < 8_000_000; start += 10_000) {
            CompletableFuture<?> results = CompletableFuture.allOf(IntStream.range(start, start + 10_000)
                    .mapToObj(number -> submitForLongRetention(staleCancellation, number))
                    .toArray(CompletableFuture[]::new));
            if (catchThrowable(results::join) != null) {
                break;
            }
        }
        restartFromCheckpoint();

        Command.Buy purchase = createPurchase(TRAIN, new byte[0]);
        assertNotApplied(submitForLongRetention(purchase, -1), Reason.RESULT_STORE_FULL);
        assertThat(submitForLongRetention(staleCancellation, 0).join()).isEqualTo(firstResult);
        assertThat(client.submit(createPurchase(createDepartureId("2"), new byte[0]))
                        .join()
                        .isAccepted())
                .isTrue();
        assertThat(submitForLongRetention(new Command.SetSalesOpen(TRAIN, false), -2)
                        .join()
                        .isAccepted())
                .isTrue();
    }

    @Test
    void clientBeyondTheConnectionLimitIsServedOnceAnotherCloses() throws Exception {
        startCluster(1);
        ClusterConfiguration configuration = new ClusterConfiguration(new UUID(1, 2), List.of(FreePorts.findAddress()));
        ClientSettings settings = ClientSettings.builder()
                .addresses(List.of(configuration.formatAddresses()))
                .build();
        Query.GetDeparture query = new Query.GetDeparture(TRAIN);
        try (ServerSecurity security = ServerSecurity.load(directory.resolve("absent"), configuration, 1, 0);
                ClientListener _ = ClientListener.start(
                        configuration.clusterId(),
                        1,
                        configuration.getAddress(1),
                        () -> MemberList.createInitial(configuration.addresses()),
                        security,
                        cluster.getServer(1).getReplica(),
                        InventoryStateMachine::create,
                        new ClientListenerSettings(1, 1, 1 << 20, TIMEOUT, TIMEOUT));
                CinnabarClient first = CinnabarClient.connect(settings)) {
            first.submit(query).join();
            try (CinnabarClient excess = CinnabarClient.connect(settings)) {
                assertThat(assertNotApplied(excess.submitTo(1, query), Reason.UNAVAILABLE))
                        .hasMessageContaining("maxConnectionCount=1");
                CompletableFuture<Result<Receipt>> sale = excess.submit(createPurchase(TRAIN, new byte[0]));
                first.submit(query).join();
                first.close();
                assertThat(sale.join().isAccepted()).isTrue();
            }
        }
    }

    private void startCluster(int replicaCount) throws Exception {
        cluster = new ApiCluster(directory, replicaCount, false);
        client = connectClient();
        loadDeparture("1");
    }

    /** No attempt times out, because a second attempt would make the outcome of a refused command unknown. */
    private CinnabarClient connectClient() throws IOException {
        return CinnabarClient.connect(ClientSettings.load(directory.resolve("client.properties")).toBuilder()
                .requestTimeout(TIMEOUT.multipliedBy(4))
                .minAttemptTimeout(TIMEOUT)
                .build());
    }

    private void restartFromCheckpoint() throws IOException, InterruptedException {
        assertThat(new ClusterAdministrator(client, TIMEOUT).storeCheckpoint()).isEmpty();
        client.close();
        cluster.restart(1);
        client = connectClient();
    }

    /** Gives one replica a limit, and returns the departures, of 32 KiB each, that were loaded until it was reached. */
    private List<DepartureId> fillMemory() {
        cluster.getServer(3).getReplica().setMemoryLimit(new MemoryLimit(4 << 20));
        List<DepartureId> loaded = new ArrayList<>();
        Throwable refusal = catchThrowable(() -> {
            while (loaded.size() < 1000) {
                DepartureId id = createDepartureId("P" + loaded.size());
                client.submitTo(1, new Command.LoadDeparture(createLargeDefinition(id)))
                        .join()
                        .getValue();
                loaded.add(id);
            }
        });
        assertThat(refusal).cause().hasMessageStartingWith("MEMORY_FULL (not applied)");
        waitForPressure(MemoryPressure.FULL);
        return loaded;
    }

    private static DepartureDefinition createLargeDefinition(DepartureId id) {
        List<Stop> stops = IntStream.range(0, Limits.MAX_STOPS)
                .mapToObj(index -> new Stop("S" + index, "S"))
                .toList();
        List<Coach> coaches = IntStream.range(0, 8)
                .mapToObj(index -> Coach.createNumbered("C" + index, "second", 256))
                .toList();
        return new DepartureDefinition(id, stops, coaches);
    }

    private void waitForPressure(MemoryPressure expected) {
        await().atMost(TIMEOUT)
                .until(() -> IntStream.rangeClosed(1, 3)
                        .allMatch(id -> cluster.getServer(id).getReplica().getMemoryPressure() == expected));
    }

    private <T> CompletableFuture<Result<T>> submitForLongRetention(Command<T> command, int number) {
        return client.submit(command, new UUID(number, 0), CinnabarClient.MAX_RETENTION);
    }

    private DepartureId loadDeparture(String train) {
        DepartureDefinition definition = new DepartureDefinition(
                createDepartureId(train),
                List.of(new Stop("A", "A"), new Stop("B", "B")),
                List.of(Coach.createNumbered("1", "second", 256), Coach.createNumbered("2", "second", 256)));
        client.submit(new Command.LoadDeparture(definition)).join().getValue();
        return definition.id();
    }

    private Command.Buy createPurchase(DepartureId departure, byte[] details) {
        return new Command.Buy(idsOfOnePart.next(), List.of(createLine(departure)), details);
    }

    private static LineRequest createLine(DepartureId departure) {
        return new LineRequest.BestAvailable(departure, 0, 1, 0, 1);
    }

    private static DepartureId createDepartureId(String train) {
        return new DepartureId(train, LocalDate.parse(ApiClient.DATE));
    }
}
