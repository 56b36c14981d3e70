package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.ApiClient.formatLine;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import io.cinnabar.api.http.Route;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.server.security.CredentialIssuer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Tokens, failures and monitoring. */
class ClusterApiTests {
    private static final String HOLD = "{'lines': [%s]}".formatted(formatLine("IC1", ""));
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @TempDir
    Path directory;

    @Test
    void everyRouteRequiresItsRoleAndKeysBelongToAToken() throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 1, true)) {
            ApiClient admin = cluster.connect(1, cluster.readToken("client.properties"));
            ApiClient seller = cluster.connect(1, cluster.readToken("client-sell.properties"));
            ApiClient reader = cluster.connect(1, cluster.readToken("client-read.properties"));
            for (Route route : cluster.getRoutes()) {
                if (route.role() == null) {
                    continue;
                }
                String path = route.path().replaceAll("[{}]", "");
                ApiClient.Reply anonymous = cluster.connect(1, null).send(route.method(), path, null, null);
                anonymous.expectProblem(401, "unauthenticated");
                assertThat(anonymous.getHeader("www-authenticate")).startsWith("Bearer");
                if (route.role() != Role.READ) {
                    (route.role() == Role.ADMIN ? seller : reader)
                            .send(route.method(), path, null, null)
                            .expectProblem(403, "forbidden");
                }
            }
            cluster.connect(1, null).get("/readyz").expectStatus(200);
            Instant expiryTime = Instant.parse(reader.get("/v1/status")
                    .expectStatus(200)
                    .get("certificate_expiry_time")
                    .asString());
            assertThat(expiryTime).isCloseTo(Instant.now().plus(Duration.ofDays(5 * 365)), within(1, ChronoUnit.DAYS));
            assertThat(reader.get("/metrics").response().body())
                    .contains("cinnabar_certificate_expiry_timestamp_seconds " + (double) expiryTime.getEpochSecond());

            String departure = admin.loadDeparture("IC1");
            seller.send("POST", "/v1/holds", HOLD, "key").expectStatus(201);
            admin.send("POST", "/v1/holds", HOLD, "key").expectStatus(201);
            assertThat(reader.get(departure + "/manifest").expectStatus(200).get("bookings"))
                    .hasSize(2);
            String uuid = UUID.randomUUID().toString();
            assertThat(admin.send("POST", "/v1/holds", HOLD, uuid).expectStatus(201))
                    .as("a retry with a UUID under another token")
                    .isEqualTo(seller.send("POST", "/v1/holds", HOLD, uuid).expectStatus(201));

            CredentialIssuer.open(directory).revokeToken("read");
            await().untilAsserted(() -> reader.get(departure).expectProblem(401, "unauthenticated"));
        }
    }

    @Test
    void aKeySurvivesItsReplicaAndHealthFollowsTheQuorum() throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 3, false)) {
            ApiClient first = cluster.connect(1, null);
            ApiClient last = cluster.connect(3, null);
            first.loadDeparture("IC1");
            JsonNode receipt = first.send("POST", "/v1/holds", HOLD, "key").expectStatus(201);
            awaitTolerance(last, 1);
            checkMetrics(first);

            cluster.getServer(1).drain();
            first.get("/readyz").expectProblem(503, "draining");
            cluster.getServer(1).close();
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(
                                    last.send("POST", "/v1/holds", HOLD, "key").expectStatus(201))
                            .isEqualTo(receipt));
            awaitTolerance(last, 0);
            assertThat(last.get("/v1/cluster")
                            .expectStatus(200)
                            .at("/replicas/0")
                            .has("status"))
                    .isFalse();

            cluster.getServer(2).close();
            await().atMost(TIMEOUT).untilAsserted(() -> last.get("/readyz").expectProblem(503, "no-leader"));
            last.get("/livez").expectStatus(200);
            ApiClient.Reply refused = last.post("/v1/holds", HOLD);
            assertThat(refused.expectProblem(503, "no-leader").get("outcome").asString())
                    .as("the key was not looked up")
                    .isEqualTo("UNKNOWN");
            assertThat(last.send("PUT", "/v1/departures/IC1/" + ApiClient.DATE + "/sales", "{'open': true}", null)
                            .expectProblem(503, "no-leader")
                            .get("outcome")
                            .asString())
                    .isEqualTo("NOT_APPLIED");
            assertThat(refused.getHeader("retry-after")).isEqualTo("1");
            assertThat(last.get("/v1/cluster")
                            .expectStatus(200)
                            .get("failure_tolerance")
                            .asInt())
                    .isNegative();
            assertThat(last.get("/metrics").response().body()).contains("cinnabar_has_leader 0.0");
        }
    }

    @Test
    void replicaWithAFullDiskIsReadyOnlyIfNoOtherSells() throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 3, false, Set.of(1))) {
            ApiClient full = cluster.connect(1, null);
            await().atMost(TIMEOUT).untilAsserted(() -> {
                full.get("/readyz").expectProblem(503, "disk-full");
                cluster.connect(3, null).get("/readyz/sales").expectStatus(200);
                JsonNode view = full.get("/v1/cluster").expectStatus(200);
                assertThat(view.get("sales").asString()).isEqualTo("RUNNING");
                assertThat(view.get("warnings")).hasSize(1);
            });

            // Replica 2 has space, but no majority has.
            cluster.getServer(3).close();
            await().atMost(TIMEOUT).untilAsserted(() -> {
                assertThat(full.get("/readyz").expectStatus(200).get("sales").asString())
                        .isEqualTo("DISK_FULL");
                full.get("/readyz/sales").expectProblem(503, "disk-full");
                assertThat(full.get("/v1/cluster")
                                .expectStatus(200)
                                .get("summary")
                                .asString())
                        .startsWith("Sales have stopped: the disk");
                assertThat(full.get("/metrics").response().body())
                        .contains(
                                "cinnabar_sales_state{state=\"running\"} 0.0",
                                "cinnabar_sales_state{state=\"disk_full\"} 1.0");
            });
        }
    }

    @Test
    void salesAreNotRunningWhileACertificateIsExpired() throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 1, false)) {
            ApiClient client = cluster.connect(1, null);
            cluster.getServer(1).getReplica().setCertificateExpiry(() -> System.currentTimeMillis() - 1000);
            client.get("/readyz/sales").expectProblem(503, "certificate-expired");
            client.get("/readyz").expectProblem(503, "certificate-expired");
            assertThat(client.get("/metrics").response().body())
                    .contains(
                            "cinnabar_sales_state{state=\"running\"} 0.0",
                            "cinnabar_sales_state{state=\"certificate_expired\"} 1.0");

            cluster.getServer(1).getReplica().setCertificateExpiry(() -> System.currentTimeMillis() + 60_000);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> client.get("/readyz/sales").expectStatus(200));
        }
    }

    @Test
    void hotTrainsCountNeitherStoredResultsNorTheLookupsOfTheirNames() throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 1, false)) {
            ApiClient client = cluster.connect(1, null);
            client.loadDeparture("IC1");
            client.send("POST", "/v1/holds", HOLD, "key").expectStatus(201);

            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(
                                    client.get("/v1/cluster").expectStatus(200).get("hot_trains"))
                            .singleElement()
                            .satisfies(train ->
                                    assertThat(train.get("share").asDouble()).isOne()));
        }
    }

    @Test
    void pollingAddsNoReadsForATrainThatDoesNotExist() throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 1, false)) {
            ApiClient client = cluster.connect(1, null);
            client.get("/v1/departures/IC1/" + ApiClient.DATE + "/manifest").expectStatus(404);

            await().atMost(TIMEOUT)
                    .until(() -> Stream.generate(() -> client.get("/v1/cluster")
                                            .expectStatus(200)
                                            .at("/replicas/0/read_counts"))
                                    .limit(20)
                                    .distinct()
                                    .count()
                            == 1);

            client.loadDeparture("IC1");
            await().atMost(TIMEOUT)
                    .until(() -> client.get("/v1/cluster")
                                    .expectStatus(200)
                                    .get("hot_trains")
                                    .size()
                            == 1);
        }
    }

    private static void awaitTolerance(ApiClient client, int expected) {
        await().atMost(TIMEOUT)
                .until(() -> client.get("/v1/cluster")
                                .expectStatus(200)
                                .get("failure_tolerance")
                                .asInt()
                        == expected);
    }

    private static void checkMetrics(ApiClient client) throws Exception {
        await().untilAsserted(() -> assertThat(client.get("/metrics").response().body())
                .contains(
                        "cinnabar_request_duration_seconds_count{kind=\"command\"} 3\n",
                        "cinnabar_proposals_pending 0.0")
                .containsPattern("cinnabar_wal_fsync_duration_seconds_count [1-9]")
                .containsPattern("cinnabar_peer_round_trip_time_seconds_count\\{peer=\"3\"} [1-9]"));
        String documents =
                Files.readString(Path.of("../deploy/alerts.yaml")) + Files.readString(Path.of("../docs/monitoring.md"));
        assertThat(client.get("/metrics").response().body())
                .as("the metrics that the alerts and the manual name")
                .contains(Pattern.compile("cinnabar_(?!archive_)[a-z_]+")
                        .matcher(documents)
                        .results()
                        .map(match -> match.group())
                        .toList());
    }
}
