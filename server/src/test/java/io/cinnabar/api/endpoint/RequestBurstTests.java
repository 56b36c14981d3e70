package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cinnabar.api.http.FreePorts;
import io.cinnabar.api.http.HttpServer;
import io.cinnabar.api.http.HttpSettings;
import io.cinnabar.api.http.Request;
import io.cinnabar.api.http.Response;
import io.cinnabar.api.http.Route;
import io.cinnabar.client.named.DefinitionReadScheduler;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.transport.security.ServerSecurity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What many concurrent requests may cost a replica. */
class RequestBurstTests {
    private static final int REQUEST_COUNT = 1000;

    @TempDir
    Path directory;

    @Test
    void everyGetRouteUsesAReadThreadOrSharesItsResponse() throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 1, false)) {
            // Without commands there are no hot trains, whose names only a real event loop can read.
            ApiClient client = cluster.connect(1, null);
            await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
                client.get("/readyz").expectStatus(200);
                client.get("/readyz/sales").expectStatus(200);
            });
            Request request = new Request(List.of(), Map.of(), null, null, new byte[0], null, Runnable::run);
            Map<String, List<CompletableFuture<Response>>> responsesByPath = new HashMap<>();
            CompletableFuture<Void> coreResumption = new CompletableFuture<>();
            cluster.getServer(1).getReplica().administer(AdminRequest.GET_STATUS, _ -> coreResumption.join());
            try {
                for (Route route : cluster.getRoutes()) {
                    if (route.method().equals("GET") && !route.usesReadThread()) {
                        responsesByPath.put(
                                route.path(),
                                Stream.generate(() -> route.handler().handle(request))
                                        .limit(REQUEST_COUNT)
                                        .toList());
                    }
                }
            } finally {
                coreResumption.complete(null);
            }

            assertThat(responsesByPath).containsKeys("/metrics", "/v1/status", "/v1/cluster", "/livez", "/readyz");
            // A response's body is compared by identity. /v1/cluster does not wait for the core thread indefinitely.
            responsesByPath.forEach((path, responses) -> assertThat(responses.stream()
                            .map(CompletableFuture::join)
                            .distinct()
                            .count())
                    .as(path)
                    .isLessThanOrEqualTo(path.equals("/v1/cluster") ? REQUEST_COUNT / 10 : 2));
        }
    }

    @Test
    void theDefinitionsOfACommandAreReadOnAnotherThreadThanItsOwn() throws Exception {
        ReplicaAddress address = FreePorts.findAddress();
        ServerSecurity security =
                ServerSecurity.load(directory, new ClusterConfiguration(UUID.randomUUID(), List.of(address)), 1, 0);
        try (HttpServer server = new HttpServer(address, security, HttpSettings.DEFAULT)) {
            DefinitionReadScheduler scheduler =
                    HttpApi.moveToDefinitionLoops(DefinitionReadScheduler.IMMEDIATE, server);
            CompletableFuture<Thread> readingThread = new CompletableFuture<>();
            CompletableFuture<Thread> continuingThread = new CompletableFuture<>();
            CompletableFuture<Thread> commandThread = new CompletableFuture<>();
            server.runPeriodically(
                    () -> {
                        commandThread.complete(Thread.currentThread());
                        scheduler
                                .scheduleReads(1, () -> {
                                    readingThread.complete(Thread.currentThread());
                                    return CompletableFuture.completedFuture(null);
                                })
                                .thenRun(() -> continuingThread.complete(Thread.currentThread()));
                    },
                    Duration.ofDays(1));

            assertThat(readingThread.get(1, TimeUnit.MINUTES).getName()).startsWith("http-definition");
            assertThat(continuingThread.get(1, TimeUnit.MINUTES)).isSameAs(commandThread.join());
        }
    }

    @Test
    void aCommandWhoseReceiptExceedsTheWorkingMemoryIsNotSubmitted() throws Exception {
        Duration timeout = Duration.ofMinutes(1);
        HttpSettings settings = new HttpSettings(1, 10, 1 << 20, /* maxWorkingBytes= */ 2500, timeout, timeout);
        try (ApiCluster cluster = new ApiCluster(directory, 1, false, Set.of(), settings)) {
            ApiClient client = cluster.connect(1, null);
            String departure = client.loadDeparture("IC1");
            String line = ApiClient.formatLine("IC1", "'travel_class': 'second'");
            String fourLines = "{'lines': [" + String.join(",", Collections.nCopies(4, line)) + "]}";

            for (String path : List.of("/v1/holds", "/v1/bookings")) {
                assertThat(client.post(path, fourLines)
                                .expectProblem(503, "overloaded")
                                .get("outcome")
                                .asString())
                        .as("the key was not looked up")
                        .isEqualTo("UNKNOWN");
            }

            assertThat(client.get(departure + "/manifest").expectStatus(200).get("bookings"))
                    .isEmpty();
            client.post("/v1/bookings", "{'lines': [" + line + "]}").expectStatus(201);
        }
    }
}
