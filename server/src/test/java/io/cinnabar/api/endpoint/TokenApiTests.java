package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.ApiClient.formatLine;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.server.security.CredentialIssuer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a token may read, and which idempotency keys it owns. */
class TokenApiTests {
    @TempDir
    static Path directory;

    private static ApiCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new ApiCluster(directory, 1, true);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void onlyTheDetailsRoleAndHigherReadDetailsOverEitherProtocol() throws IOException {
        String departure = connect("client.properties").loadDeparture("IC1");
        JsonNode receipt = connect("client-sell.properties")
                .post("/v1/bookings", "{'lines': [%s], 'details': 'QWRh'}".formatted(formatLine("IC1", "")))
                .expectStatus(201);
        String reference = receipt.get("reference").asString();
        for (String path : List.of(
                "/v1/bookings/" + reference,
                departure + "/bookings/" + receipt.get("id").asString(),
                departure + "/manifest?details=true")) {
            connect("client-read.properties").get(path).expectProblem(403, "forbidden");
            assertThat(connect("client-details.properties")
                            .get(path)
                            .expectStatus(200)
                            .toString())
                    .contains("QWRh");
        }
        assertThat(connect("client-read.properties")
                        .get(departure + "/manifest")
                        .expectStatus(200)
                        .toString())
                .contains(reference)
                .doesNotContain("QWRh");

        DepartureId id = new DepartureId("IC1", LocalDate.parse(ApiClient.DATE));
        try (CinnabarClient reader = cluster.connectBinary("client-read.properties");
                CinnabarClient detailsReader = cluster.connectBinary("client-details.properties")) {
            for (Operation<?> query : List.<Operation<?>>of(
                    new Query.GetBooking(BookingReference.parse(reference)),
                    new Query.GetManifest(id, null, 10, true))) {
                assertThatThrownBy(() -> reader.submit(query).join()).hasMessageContaining("requires role=DETAILS");
                assertThat(detailsReader.submit(query).join().toString()).contains("details=3 bytes");
            }
            assertThat(reader.submit(new Query.GetManifest(id, null, 10, false))
                            .join()
                            .toString())
                    .contains("details=0 bytes");
        }
    }

    @Test
    void aRetryWithAnyKeySurvivesATokenRotation() throws IOException {
        String departure = connect("client.properties").loadDeparture("IC2");
        String body = "{'lines': [%s]}".formatted(formatLine("IC2", ""));
        ApiClient previous = connect("client-sell.properties");
        JsonNode receipt =
                previous.send("POST", "/v1/bookings", body, "order-1").expectStatus(201);

        CredentialIssuer.open(directory).rotateToken("sell");
        ApiClient rotated = connect("client-sell.properties");
        await().untilAsserted(() -> rotated.get(departure).expectStatus(200));
        for (ApiClient client : List.of(rotated, previous)) {
            assertThat(client.send("POST", "/v1/bookings", body, "order-1").expectStatus(201))
                    .isEqualTo(receipt);
        }

        CredentialIssuer.open(directory).revokeToken("sell.previous");
        await().untilAsserted(() -> previous.get(departure).expectProblem(401, "unauthenticated"));
        assertThat(rotated.get(departure + "/manifest").expectStatus(200).get("bookings"))
                .hasSize(1);
    }

    private static ApiClient connect(String fileName) throws IOException {
        return cluster.connect(1, cluster.readToken(fileName));
    }
}
