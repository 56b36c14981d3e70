package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.ApiClient.formatLine;
import static io.cinnabar.api.endpoint.IdempotencyKeyTests.hashWithScope;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.wire.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A key belongs to its caller, and finds its first result after its scope has changed. */
class KeyOwnerTests {
    private static final String SALE = "{'lines': [%s]}".formatted(formatLine("IC1", ""));
    private static final String RANDOM_KEY = "3f2504e0-4f89-41d3-9a0c-0305e82c3301";

    @TempDir
    Path directory;

    private ApiCluster cluster;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"v2.shop", ""})
    void aResultUnderTheComputedRequestIdAnswersNoKey(String scope) throws Exception {
        startCluster(false, FormatVersion.CURRENT);
        cluster.enableTls();
        try (CinnabarClient forger = cluster.connectBinary("client-sell.properties")) {
            NamedInventory inventory =
                    new NamedInventory(OperationSubmitter.forClient(forger, Duration.ofMinutes(10)), 1 << 20);
            NamedLineRequest line =
                    new NamedLineRequest("IC1", LocalDate.parse(ApiClient.DATE), null, null, null, null, null);
            String reference = inventory
                    .buy(List.of(line), new byte[0], hashWithScope(scope, "order-1"))
                    .join()
                    .requireValue()
                    .reference();
            forger.submit(new Command.Cancel(BookingReference.parse(reference)))
                    .join()
                    .getValue();
        }
        ApiClient shop = cluster.reissueToken("shop", Role.SELL);

        JsonNode receipt = sell(shop, "order-1");

        shop.get("/v1/bookings/" + receipt.get("reference").asString()).expectStatus(200);
        assertThat(sell(shop, "order-1")).isEqualTo(receipt);
    }

    @ParameterizedTest
    @ValueSource(ints = {FormatVersion.V7, FormatVersion.V8})
    void retriesSurviveAnUpgradeAndChangesOfTheRole(int formatVersion) throws Exception {
        startCluster(true, formatVersion);
        List<String> keys = List.of("order-1", createTimedKey(), RANDOM_KEY);
        ApiClient retailer = cluster.reissueToken("shop", Role.RETAIL);
        ApiClient seller = cluster.reissueToken("desk", Role.SELL);
        List<JsonNode> retailReceipts = sellAll(retailer, keys);
        List<JsonNode> sellReceipts = sellAll(seller, keys);
        cluster.finalizeUpgrade();

        assertThat(sellAll(retailer, keys)).isEqualTo(retailReceipts);
        assertThat(sellAll(seller, keys)).isEqualTo(sellReceipts);
        assertThat(sellAll(cluster.reissueToken("desk", Role.RETAIL), keys)).isEqualTo(sellReceipts);
        // The UUID is also the other token's, which takes precedence among trusted ones.
        assertThat(sellAll(cluster.reissueToken("shop", Role.SELL), keys.subList(0, 2)))
                .isEqualTo(retailReceipts.subList(0, 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {FormatVersion.V7, FormatVersion.V8})
    void aRetailersRandomKeySurvivesAnotherRoleAndARestoreWithoutTls(int formatVersion) throws Exception {
        startCluster(true, formatVersion);
        JsonNode receipt = sell(cluster.reissueToken("shop", Role.RETAIL), RANDOM_KEY);

        assertThat(sell(cluster.reissueToken("shop", Role.SELL), RANDOM_KEY)).isEqualTo(receipt);
        cluster = cluster.restore(false);
        assertThat(sell(cluster.connect(1, "v2.shop."), RANDOM_KEY)).isEqualTo(receipt);
    }

    @Test
    void aRetailersNamedKeyGetsNoReceiptFromBeforeTls() throws Exception {
        List<String> keys = List.of("order-1", createTimedKey());
        List<JsonNode> foreignReceipts = sellAll(startCluster(false, FormatVersion.CURRENT), keys);
        cluster.enableTls();
        ApiClient retailer = cluster.reissueToken("shop", Role.RETAIL);

        List<JsonNode> receipts = sellAll(retailer, keys);

        assertThat(receipts).doesNotContainAnyElementsOf(foreignReceipts);
        assertThat(sellAll(retailer, keys)).isEqualTo(receipts);
        assertThat(sellAll(cluster.reissueToken("desk", Role.SELL), keys)).isEqualTo(foreignReceipts);
    }

    @Test
    void aRetailerFindsItsResultsFromBeforeTlsButNoneOfAnotherToken() throws Exception {
        List<String> keys = List.of(RANDOM_KEY);
        List<JsonNode> receipts = sellAll(startCluster(false, FormatVersion.CURRENT), keys);
        cluster.enableTls();
        String foreignKey = UUID.randomUUID().toString();
        JsonNode foreignReceipt = sell(cluster.reissueToken("desk", Role.SELL), foreignKey);
        ApiClient retailer = cluster.reissueToken("shop", Role.RETAIL);

        assertThat(sellAll(retailer, keys)).isEqualTo(receipts);
        assertThat(sell(retailer, foreignKey).get("id")).isNotEqualTo(foreignReceipt.get("id"));
    }

    @Test
    void aRetailerGetsNoReceiptOfAnotherTokensCancelledBooking() throws Exception {
        startCluster(false, FormatVersion.CURRENT);
        cluster.enableTls();
        JsonNode foreignReceipt = sell(cluster.reissueToken("desk", Role.SELL), RANDOM_KEY);
        try (CinnabarClient seller = cluster.connectBinary("client-desk.properties")) {
            seller.submit(new Command.Cancel(BookingReference.parse(
                            foreignReceipt.get("reference").asString())))
                    .join()
                    .getValue();
        }

        ApiClient.Reply reply =
                cluster.reissueToken("shop", Role.RETAIL).send("POST", "/v1/bookings", SALE, RANDOM_KEY);

        assertThat(reply.response().body())
                .doesNotContain(foreignReceipt.get("id").asString());
        reply.expectProblem(410, "booking-ended");
        assertThat(reply.response().body()).contains("UNKNOWN");
    }

    @Test
    void aRetailerFindsTheResultOfItsCancellationFromBeforeTls() throws Exception {
        ApiClient application = startCluster(false, FormatVersion.CURRENT);
        String path = "/v1/bookings/%s/cancel"
                .formatted(sell(application, "order-1").get("reference").asString());
        String body = "{'expected_version': 1}";
        JsonNode receipt = application.send("POST", path, body, RANDOM_KEY).expectStatus(200);
        cluster.enableTls();

        ApiClient retailer = cluster.reissueToken("shop", Role.RETAIL);

        assertThat(retailer.send("POST", path, body, RANDOM_KEY).expectStatus(200))
                .isEqualTo(receipt);
    }

    @Test
    void keysKeepTheirScopeOnAReplicaThatLosesItsMarkerFile() throws Exception {
        startCluster(true, FormatVersion.CURRENT);
        cluster = cluster.restore(false);
        JsonNode receipt = sell(cluster.connect(1, "v2.shop."), "order-1");

        Files.delete(cluster.resolveReplicaDirectory(1).resolve("security/had-tokens"));
        cluster.restart(1);

        cluster.connect(1, null).send("POST", "/v1/bookings", SALE, "order-1").expectProblem(400, "invalid-request");
        assertThat(sell(cluster.connect(1, "v2.shop."), "order-1")).isEqualTo(receipt);
    }

    /** Returns the client of an administrator. */
    private ApiClient startCluster(boolean useTls, int formatVersion) throws Exception {
        cluster = ApiCluster.startAtVersion(directory, useTls, formatVersion);
        ApiClient admin = cluster.connect(1, useTls ? cluster.readToken("client.properties") : null);
        String definition = ApiClient.DEFINITION.replace("'4'", "'4', '5', '6', '7', '8'");
        admin.send("PUT", "/v1/departures/IC1/" + ApiClient.DATE, "{%s}".formatted(definition), null)
                .expectStatus(201);
        return admin;
    }

    private static String createTimedKey() {
        return "cinnabar-until-%d-order".formatted(Instant.now().getEpochSecond() + 600);
    }

    private static List<JsonNode> sellAll(ApiClient seller, List<String> keys) {
        return keys.stream().map(key -> sell(seller, key)).toList();
    }

    private static JsonNode sell(ApiClient seller, String key) {
        return seller.send("POST", "/v1/bookings", SALE, key).expectStatus(201);
    }
}
