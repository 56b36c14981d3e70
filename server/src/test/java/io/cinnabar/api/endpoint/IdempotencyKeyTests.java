package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.ApiClient.DEFINITION;
import static io.cinnabar.api.endpoint.ApiClient.formatLine;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.BookingId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Which requests share an Idempotency-Key. */
class IdempotencyKeyTests {
    private static final String SALE = "{'lines': [%s]}".formatted(formatLine("IC1", ""));
    private static final String UPPER_CASE_KEY = "3F2504E0-4F89-41D3-9A0C-0305E82C3301";
    private static final List<NamedLineRequest> LINES =
            List.of(new NamedLineRequest("IC1", LocalDate.parse(ApiClient.DATE), null, null, null, null, null));

    @TempDir
    Path directory;

    private ApiCluster cluster;
    private ApiClient client;
    private String departure;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = new ApiCluster(directory, 1, false);
        client = cluster.connect(1, null);
        departure = client.loadDeparture("IC1");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void aUuidIsOneKeyInEitherCase() {
        JsonNode receipt = sell(client, UPPER_CASE_KEY);
        assertThat(sell(client, UPPER_CASE_KEY.toLowerCase(Locale.ROOT))).isEqualTo(receipt);
        assertThat(sell(client, UPPER_CASE_KEY)).isEqualTo(receipt);
        assertThat(countBookings(client)).isOne();
    }

    @Test
    void anUpperCaseUuidOfAnEarlierReleaseFindsItsResultOrItsBooking() throws Exception {
        String expiredKey = UPPER_CASE_KEY.replace("3F25", "4F25");
        try (CinnabarClient binary = cluster.connectBinary("client.properties")) {
            NamedInventory inventory =
                    new NamedInventory(OperationSubmitter.forClient(binary, Duration.ofMinutes(10)), 1 << 20);
            inventory.buy(LINES, new byte[0], hashAsSent(UPPER_CASE_KEY)).join().requireValue();
            inventory
                    .buy(BookingId.from(hashAsSent(expiredKey)), LINES, new byte[0], null)
                    .join()
                    .requireValue();
        }
        assertThat(sell(client, UPPER_CASE_KEY).get("id").asString())
                .isEqualTo(hashAsSent(UPPER_CASE_KEY).toString());
        client.send("POST", "/v1/bookings", SALE, expiredKey).expectProblem(409, "duplicate-booking");
        assertThat(countBookings(client)).isEqualTo(2);
    }

    @Test
    void aKeyOfAnEarlierReleaseRefusesAnotherSaleWhereItsBookingHasMoved() throws Exception {
        client.loadDeparture("IC2");
        String otherLines = "'lines': [%s]".formatted(formatLine("IC2", ""));
        try (CinnabarClient binary = cluster.connectBinary("client.properties")) {
            String reference = new NamedInventory(OperationSubmitter.forClient(binary, Duration.ofMinutes(10)), 1 << 20)
                    .buy(LINES, new byte[0], hashAsSent(UPPER_CASE_KEY))
                    .join()
                    .requireValue()
                    .reference();
            client.send(
                            "POST",
                            "/v1/bookings/%s/exchange".formatted(reference),
                            "{'expected_version': 1, %s}".formatted(otherLines),
                            "exchange")
                    .expectStatus(200);
        }
        client.send("POST", "/v1/bookings", "{%s}".formatted(otherLines), UPPER_CASE_KEY)
                .expectProblem(422, "idempotency-key-reused");
    }

    @Test
    void aTimedKeyReturnsItsFirstResultAndIsRefusedOutsideItsWindow() {
        long nowSeconds = Instant.now().getEpochSecond();
        for (String key : List.of(
                "cinnabar-until-%d-order-1".formatted(nowSeconds + 600),
                TimedIds.create(Duration.ofMinutes(10)).toString())) {
            JsonNode receipt = sell(client, key);
            assertThat(receipt.get("id").asString()).contains("-c1aa-8ba2-");
            assertThat(sell(client, key)).isEqualTo(receipt);
            client.send("POST", "/v1/holds", SALE, key).expectProblem(422, "idempotency-key-reused");
        }
        for (long seconds :
                List.of(nowSeconds - 600, nowSeconds + Duration.ofDays(3).toSeconds())) {
            JsonNode problem = client.send("POST", "/v1/bookings", SALE, "cinnabar-until-%d-order-1".formatted(seconds))
                    .expectProblem(422, "key-expired");
            assertThat(problem.get("outcome").asString()).isEqualTo("UNKNOWN");
            assertThat(problem.get("detail").asString()).contains("id=%08x-c1aa-8ba2-".formatted(seconds));
        }
        for (String suffix : List.of("", "soon-1", nowSeconds + "-", nowSeconds + "000-1", "9999999999-1")) {
            client.send("POST", "/v1/bookings", SALE, "cinnabar-until-" + suffix)
                    .expectProblem(400, "invalid-request");
        }
        assertThat(countBookings(client)).isEqualTo(2);
    }

    @Test
    void aRetrySurvivesEnablingTlsAndNewKeysBelongToTheirToken() throws Exception {
        JsonNode receipt = sell(client, "order-1");
        cluster.enableTls();
        ApiClient seller = cluster.connect(1, cluster.readToken("client-sell.properties"));
        ApiClient admin = cluster.connect(1, cluster.readToken("client.properties"));

        assertThat(sell(seller, "order-1")).isEqualTo(receipt);
        assertThat(countBookings(admin)).isOne();
        JsonNode hold = admin.send("POST", "/v1/holds", SALE, "order-1").expectStatus(201);
        assertThat(admin.send("POST", "/v1/holds", SALE, "order-1").expectStatus(201))
                .isEqualTo(hold);
        assertThat(sell(seller, "order-2")).isNotEqualTo(sell(admin, "order-2"));
    }

    @Test
    void anUpperCaseUuidOfAnEarlierReleaseFindsItsResultAfterEnablingTls() throws Exception {
        cluster.close();
        cluster = ApiCluster.startAtVersion(directory.resolve("earlier"), false, FormatVersion.V7);
        cluster.connect(1, null).loadDeparture("IC1");
        String timeBasedKey = UPPER_CASE_KEY.replace("-41D3-", "-11D3-");
        try (CinnabarClient binary = cluster.connectBinary("client.properties")) {
            new NamedInventory(OperationSubmitter.forClient(binary, Duration.ofMinutes(10)), 1 << 20)
                    .buy(LINES, new byte[0], hashAsSent(timeBasedKey))
                    .join()
                    .requireValue();
        }
        cluster.finalizeUpgrade();
        cluster.enableTls();
        assertThat(sell(connectSeller(), timeBasedKey).get("id").asString())
                .isEqualTo(hashAsSent(timeBasedKey).toString());
    }

    @Test
    void aRetrySurvivesARestoreThatAddsTls() throws Exception {
        JsonNode receipt = sell(client, "order-1");
        cluster = cluster.restore(true);
        assertThat(sell(connectSeller(), "order-1")).isEqualTo(receipt);
    }

    @Test
    void retriesFromBeforeAndAfterEnablingTlsSurviveARestore() throws Exception {
        JsonNode unscopedReceipt = sell(client, "order-1");
        cluster.enableTls();
        JsonNode scopedReceipt = sell(connectSeller(), "order-2");
        cluster = cluster.restore(true);
        assertThat(sell(connectSeller(), "order-1")).isEqualTo(unscopedReceipt);
        assertThat(sell(connectSeller(), "order-2")).isEqualTo(scopedReceipt);
    }

    @Test
    void aRetrySurvivesARestoreThatRemovesTlsOrIsRefused() throws Exception {
        JsonNode unscopedReceipt = sell(client, "order-0");
        cluster.enableTls();
        String formerToken = cluster.readToken("client-sell.properties");
        JsonNode receipt = sell(connectSeller(), "order-1");
        JsonNode randomReceipt = sell(connectSeller(), UPPER_CASE_KEY);
        cluster = cluster.restore(false);
        ApiClient anonymous = cluster.connect(1, null);

        anonymous.send("POST", "/v1/bookings", SALE, "order-1").expectProblem(400, "invalid-request");
        assertThat(sell(anonymous, UPPER_CASE_KEY)).isEqualTo(randomReceipt);
        for (String token : List.of(formerToken, "v2.sell.")) {
            assertThat(sell(cluster.connect(1, token), "order-0")).isEqualTo(unscopedReceipt);
            assertThat(sell(cluster.connect(1, token), "order-1")).isEqualTo(receipt);
        }
        assertThat(countBookings(anonymous)).isEqualTo(3);
    }

    @Test
    void aRetryFromBeforeTlsSurvivesANewAuthority() throws Exception {
        JsonNode receipt = sell(client, "order-1");
        cluster.enableTls();
        Files.move(directory.resolve("authority"), directory.resolve("leaked"));
        cluster.enableTls();
        assertThat(sell(connectSeller(), "order-1")).isEqualTo(receipt);
    }

    @Test
    void aSellerCannotMakeThePredictableKeyOfAnotherFail() throws Exception {
        cluster.enableTls();
        String sale =
                "{'id': '%s', 'lines': [%s]}".formatted(hashWithScope("v2.admin", "order-1"), formatLine("IC1", ""));
        connectSeller().send("POST", "/v1/bookings", sale, "any").expectStatus(201);
        sell(cluster.connect(1, cluster.readToken("client.properties")), "order-1");
    }

    @Test
    void aReusedKeyLoadsNoDeparture() {
        JsonNode results = loadDepartures("T1").expectStatus(200);
        loadDepartures("T2", "T3").expectProblem(422, "idempotency-key-reused");
        loadDepartures("T1", "T3").expectProblem(422, "idempotency-key-reused");
        client.get("/v1/departures/T3/" + ApiClient.DATE).expectStatus(404);
        assertThat(loadDepartures("T1").expectStatus(200)).isEqualTo(results);
    }

    @Test
    void theKeyOfAListDoesNotAnswerAPutOfItsFirstDeparture() {
        JsonNode results = loadWithKey("load", "T1", "T3").expectStatus(200);

        client.send("PUT", "/v1/departures/T1/" + ApiClient.DATE, formatLine("T1", DEFINITION), "load")
                .expectProblem(422, "idempotency-key-reused");

        assertThat(loadWithKey("load", "T1", "T3").expectStatus(200)).isEqualTo(results);
    }

    @Test
    void theKeyOfAPutLoadsNoFurtherDeparture() {
        String path = "/v1/departures/T1/" + ApiClient.DATE;
        JsonNode result =
                client.send("PUT", path, formatLine("T1", DEFINITION), "load").expectStatus(201);
        loadWithKey("load", "T1", "T3").expectProblem(422, "idempotency-key-reused");
        client.get("/v1/departures/T3/" + ApiClient.DATE).expectStatus(404);
        assertThat(client.send("PUT", path, formatLine("T1", DEFINITION), "load")
                        .expectStatus(201))
                .isEqualTo(result);
    }

    private ApiClient.Reply loadDepartures(String... trains) {
        return loadWithKey("nightly-load", trains);
    }

    private ApiClient.Reply loadWithKey(String key, String... trains) {
        String definitions =
                Stream.of(trains).map(train -> formatLine(train, DEFINITION)).collect(Collectors.joining(","));
        return client.send("POST", "/v1/departures", "{'departures': [%s]}".formatted(definitions), key);
    }

    private ApiClient connectSeller() throws IOException {
        return cluster.connect(1, cluster.readToken("client-sell.properties"));
    }

    private int countBookings(ApiClient reader) {
        return reader.get(departure + "/manifest")
                .expectStatus(200)
                .get("bookings")
                .size();
    }

    private static JsonNode sell(ApiClient seller, String key) {
        return seller.send("POST", "/v1/bookings", SALE, key).expectStatus(201);
    }

    private static UUID hashAsSent(String key) throws GeneralSecurityException {
        return hashWithScope("", key);
    }

    static UUID hashWithScope(String scope, String key) throws GeneralSecurityException {
        ByteBuffer hash =
                ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest((scope + "\n" + key).getBytes(UTF_8)));
        return new UUID(hash.getLong(), hash.getLong());
    }
}
