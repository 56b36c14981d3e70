package io.cinnabar.api.connection;

import static io.cinnabar.server.network.Failures.assertNotApplied;
import static io.cinnabar.server.network.Failures.assertOutcomeUnknown;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.client.ClientThreads;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.server.network.Echo;
import io.cinnabar.server.network.FakeHandler;
import io.cinnabar.server.network.TestCluster;
import io.cinnabar.server.network.TestResolverProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The real client against real listeners whose handlers are fakes. */
@Timeout(60)
final class ClientOverTcpTests {
    private static final Duration LONG_ATTEMPT_TIMEOUT = Duration.ofMinutes(1);

    private TestCluster cluster;
    private List<FakeHandler> handlers;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 3, false);
        handlers = cluster.startListeners();
    }

    @AfterEach
    void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void givesEachConcurrentRequestItsOwnResult() throws IOException {
        CinnabarClient client = cluster.connect(cluster.loadClientSettings());
        List<CompletableFuture<Long>> futures = LongStream.range(0, 50_000)
                .parallel()
                .mapToObj(value -> client.submit(new Echo(value % 3 != 0, value, value % 5000 == 0 ? 400_000 : 0)))
                .toList();
        assertThat(futures.stream().mapToLong(CompletableFuture::join).toArray())
                .isEqualTo(LongStream.range(0, 50_000).toArray());
    }

    @Test
    void discoversAllReplicasFromOneAddress() throws IOException {
        List<String> members = cluster.loadClientSettings().build().addresses();
        CinnabarClient client = cluster.connect(cluster.loadClientSettings().addresses(members.subList(1, 2)));
        assertThat(client.getMembers().join()).isEqualTo(members);
        await().until(() -> client.submit(Echo.createCommand(1)).join() == 1
                && handlers.stream().allMatch(handler -> handler.getRequestCount() > 0));
    }

    @Test
    void usesEveryAddressOfAName() throws IOException {
        String address = TestResolverProvider.HOST + ":"
                + cluster.configuration.getAddress(2).port();
        CinnabarClient client = cluster.connect(
                cluster.loadClientSettings().addresses(List.of(address)).discoverMembers(false));

        assertThat(client.submitTo(2, Echo.createCommand(7)).join()).isEqualTo(7);
        assertThat(client.findAnsweringReplica(new Echo(false, 1, 0)).join()).isEqualTo(2);
    }

    @Test
    void sendsOneRequestPerFrameIfConfigured() throws IOException {
        CinnabarClient client = cluster.connect(cluster.loadClientSettings().maxBatchCount(1));
        LongStream.range(0, 500)
                .mapToObj(value -> client.submit(Echo.createCommand(value)))
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(listBatches()).hasSizeGreaterThanOrEqualTo(500).allMatch(batch -> batch.count() == 1);
    }

    @Test
    void retriesTheSameBytesAfterTheReplicaStops() throws IOException {
        handlers.forEach(handler -> handler.behavior = batch -> {});
        CinnabarClient client = cluster.connect(cluster.loadClientSettings().minAttemptTimeout(LONG_ATTEMPT_TIMEOUT));
        UUID requestId = new UUID(11, 22);
        CompletableFuture<Long> future = client.submit(Echo.createCommand(7), requestId, Duration.ofMinutes(5));
        await().until(() -> listBatches().size() == 1);
        handlers.forEach(handler -> handler.behavior = FakeHandler::answerBatch);
        FakeHandler first = handlers.stream()
                .filter(handler -> handler.getRequestCount() == 1)
                .findAny()
                .orElseThrow();
        cluster.getListener(handlers.indexOf(first) + 1).close();

        assertThat(future.join()).isEqualTo(7);
        byte[] envelope = first.batches.element().envelopes();
        assertThat(listBatches())
                .hasSize(2)
                .allSatisfy(batch -> assertThat(batch.envelopes()).isEqualTo(envelope));
        assertThat(new UUID(Envelope.getRequestIdHigh(envelope, 0), Envelope.getRequestIdLow(envelope, 0)))
                .isEqualTo(requestId);
        // A repeat that starts at the end of the retention has its deadline within the first result's lifetime.
        long field = Envelope.getDeadline(envelope, 0);
        assertThat(Deadlines.getDeadline(field) - FakeHandler.LOG_TIME).isBetween(0L, 120_000L);
        assertThat(Deadlines.getExtraRetentionMillis(field)).isEqualTo(600_000L);
    }

    @Test
    void repeatWithALongerRetentionCannotExecuteAfterTheFirstResultHasExpired() throws IOException {
        Queue<Long> fields = new ConcurrentLinkedQueue<>();
        handlers.forEach(handler -> handler.behavior = batch -> {
            fields.add(Envelope.getDeadline(batch.envelopes(), 0));
            FakeHandler.answerBatch(batch);
        });
        CinnabarClient client = cluster.connect(cluster.loadClientSettings());
        UUID requestId = UUID.randomUUID();
        client.submit(Echo.createCommand(1), requestId, Duration.ofSeconds(2)).join();
        long retentionEnd = Deadlines.getRetentionEnd(fields.element());
        client.submit(Echo.createCommand(1), requestId).join();
        cluster.connect(cluster.loadClientSettings().requestTimeout(CinnabarClient.MAX_RETENTION))
                .submit(Echo.createCommand(1), requestId, CinnabarClient.MAX_RETENTION)
                .join();

        // The handlers' log time is constant, so a repeat at the end of the retention has a deadline 2 s later than
        // these.
        assertThat(fields)
                .hasSizeGreaterThanOrEqualTo(3)
                .allMatch(field -> Deadlines.getDeadline(field) + 2000 <= retentionEnd);
    }

    @Test
    void sendsNoCommandUntilAReplicaHasACurrentLogTime() throws IOException {
        handlers.forEach(handler -> handler.isLogTimeOutdated = true);
        CinnabarClient client = cluster.connect(cluster.loadClientSettings());
        CompletableFuture<Long> result = client.submit(Echo.createCommand(1));
        // Long enough for the handshake and for a pong that the replica has delayed in vain.
        await().during(Duration.ofSeconds(1)).until(() -> !result.isDone());

        handlers.getFirst().isLogTimeOutdated = false;
        assertThat(result.join()).isEqualTo(1);
    }

    @Test
    void avoidsARecoveringReplicaAndReturnsWhenItServes() throws IOException {
        FakeHandler recovering = handlers.getFirst();
        recovering.isServing = false;
        CinnabarClient client = cluster.connect(cluster.loadClientSettings());
        assertThat(client.administer(1, AdminRequest.GET_STATUS).join().isServing())
                .isFalse();
        for (int value = 0; value < 50; value++) {
            client.submit(Echo.createCommand(value)).join();
        }
        assertThat(recovering.batches).isEmpty();

        recovering.isServing = true;
        await().until(() -> client.submit(Echo.createRead(1)).join() == 1 && recovering.getRequestCount() > 0);
    }

    @Test
    void pinnedRequestIsNeverRedirected() throws IOException {
        CinnabarClient client = cluster.connect(cluster.loadClientSettings());
        handlers.get(1).behavior = batch -> batch.callback().onRefused(Refusal.RECOVERING);
        assertThat(assertNotApplied(client.submitTo(2, Echo.createRead(1)), Reason.UNAVAILABLE)
                        .getLastRefusal())
                .contains(Refusal.RECOVERING);
        cluster.getListener(2).close();
        assertNotApplied(client.submitTo(2, Echo.createRead(1)), Reason.UNAVAILABLE);
        assertNotApplied(client.submitTo(2, Echo.createRead(1)), Reason.UNAVAILABLE);
        assertNotApplied(client.submitTo(4, Echo.createRead(1)), Reason.UNAVAILABLE);
        assertThat(listBatches()).hasSize(1);

        cluster.startListener(2, ClientListenerSettings.DEFAULT);
        await().ignoreExceptions()
                .until(() -> client.submitTo(2, Echo.createRead(5)).join() == 5);
    }

    @Test
    void invalidRequestDoesNotFailItsBatch() throws IOException {
        CinnabarClient client = cluster.connect(cluster.loadClientSettings());
        // Submitting on the client's I/O thread puts all three requests in one frame.
        handlers.forEach(handler -> handler.behavior = batch -> {});
        CompletableFuture<List<CompletableFuture<Long>>> submitted = client.submit(Echo.createRead(0))
                .thenApply(ignored -> LongStream.of(1, Echo.INVALID_VALUE, 3)
                        .mapToObj(value -> client.submit(Echo.createCommand(value)))
                        .toList());
        await().until(() -> !listBatches().isEmpty());
        handlers.forEach(handler -> handler.behavior = FakeHandler::answerBatch);
        FakeHandler.answerBatch(listBatches().getFirst());

        List<CompletableFuture<Long>> futures = submitted.join();
        assertThat(futures.get(0).join()).isEqualTo(1);
        assertThat(assertNotApplied(futures.get(1), Reason.MALFORMED)).hasMessageContaining("value=-1");
        assertThat(futures.get(2).join()).isEqualTo(3);
        assertThat(listBatches())
                .filteredOn(RequestBatch::isCommand)
                .isNotEmpty()
                .allMatch(batch -> batch.count() == 2);
    }

    @Test
    void refusesOversizedAndExcessRequestsLocally() throws IOException {
        handlers.forEach(handler -> handler.behavior = batch -> {});
        CinnabarClient client = cluster.connect(cluster.loadClientSettings().maxInFlightRequests(1));
        assertNotApplied(client.submit(new Echo(true, 1, Envelope.MAX_LENGTH)), Reason.MALFORMED);
        CompletableFuture<Long> inFlight = client.submit(Echo.createCommand(1));
        assertNotApplied(client.submit(Echo.createCommand(2)), Reason.BACKPRESSURE);

        await().until(() -> !listBatches().isEmpty());
        client.close();
        assertOutcomeUnknown(inFlight, Reason.CLOSED);
        assertNotApplied(client.submit(Echo.createCommand(3)), Reason.CLOSED);
    }

    @Test
    void refusesAnotherCluster() throws IOException {
        CinnabarClient client = cluster.connect(cluster.loadClientSettings().clusterId(UUID.randomUUID()));
        assertThat(assertNotApplied(client.submit(Echo.createCommand(1)), Reason.WRONG_CLUSTER))
                .hasMessageContaining(cluster.configuration.clusterId().toString());
        assertThat(listBatches()).isEmpty();
    }

    @Test
    void manyClientsShareThreads() throws IOException {
        List<CompletableFuture<Long>> futures = new ArrayList<>();
        try (ClientThreads threads = ClientThreads.create(2)) {
            for (int value = 0; value < 100; value++) {
                futures.add(CinnabarClient.connect(cluster.loadClientSettings().build(), threads)
                        .submit(Echo.createCommand(value)));
            }
            assertThat(futures.stream().mapToLong(CompletableFuture::join).sum())
                    .isEqualTo(4950);
            await().until(() -> cluster.getListener(1).getConnectionCount() == 100);
        }
        await().until(() -> cluster.getListener(1).getConnectionCount() == 0);
    }

    private List<RequestBatch> listBatches() {
        return handlers.stream().flatMap(handler -> handler.batches.stream()).toList();
    }
}
