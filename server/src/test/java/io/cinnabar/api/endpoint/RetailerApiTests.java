package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.ApiClient.formatLine;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.feed.EventFeed;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.client.named.TripSearch;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingScan;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.server.network.RawConnection;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.transport.security.RetailLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** What a retailer can see and change, over either protocol. */
class RetailerApiTests {
    private static final LocalDate DATE = LocalDate.parse(ApiClient.DATE);

    @TempDir
    static Path directory;

    private static ApiCluster cluster;
    private static ApiClient admin;
    private static ApiClient agency;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new ApiCluster(directory, 1, true);
        admin = cluster.connect(1, cluster.readToken("client.properties"));
        agency = issueToken("agency", new RetailLimits(100_000, 3));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void forwardsAndRequestIdsBelongToTheirRetailer() throws IOException {
        ApiClient rival = issueToken("rival", new RetailLimits(100_000, 3));
        List.of("M1", "M2", "M3").forEach(admin::loadDeparture);
        JsonNode booking = agency.post("/v1/bookings", "{'lines': [%s]}".formatted(formatLine("M1", "")))
                .expectStatus(201);
        String path = "/v1/bookings/" + booking.get("reference").asString();
        String sale = "{'id': '%s', 'lines': [%%s]}".formatted(booking.get("id").asString());
        String exchange = "{'expected_version': 1, 'lines': [%s]}";
        agency.post(path + "/exchange", exchange.formatted(formatLine("M2", "")))
                .expectStatus(200);

        rival.post("/v1/bookings", sale.formatted(formatLine("M1", ""))).expectProblem(410, "booking-ended");
        String sameId =
                rival.post("/v1/bookings", sale.formatted(formatLine("M3", ""))).getHeader("location");
        rival.post(sameId + "/exchange", exchange.formatted(formatLine("M1", "")))
                .expectProblem(410, "booking-ended");
        agency.get(path).expectStatus(200);

        BookingReference reference =
                BookingReference.parse(booking.get("reference").asString());
        UUID requestId = UUID.randomUUID();
        try (CinnabarClient owner = cluster.connectBinary("client-agency.properties");
                CinnabarClient other = cluster.connectBinary("client-rival.properties")) {
            assertThat(other.submit(new Query.GetBooking(reference))
                            .join()
                            .getRejection()
                            .cause())
                    .isEqualTo(Cause.BOOKING_NOT_FOUND);
            Command.Cancel cancel = new Command.Cancel(reference);
            assertThat(owner.submit(cancel, requestId).join().getRejection().cause())
                    .isEqualTo(Cause.STALE_REFERENCE);
            assertThat(other.submit(cancel, requestId).join().getRejection().cause())
                    .isEqualTo(Cause.BOOKING_NOT_FOUND);
        }
    }

    @Test
    void retailerHasExactlyTheOperationsThatTheDocumentLists() {
        List<String> allowed = new ArrayList<>();
        for (String operation : OpenApiDocument.listOperations()) {
            String[] fields = operation.split(" ", -1);
            String body = fields[0].startsWith("P") ? "{}" : null;
            if (!fields[2].equals("NULL")
                    && agency.send(fields[0], fields[1].replaceAll("\\{\\w+}", "x"), body, null)
                                    .response()
                                    .statusCode()
                            != 403) {
                allowed.add(fields[0] + " " + fields[1]);
            }
        }
        assertThat(allowed).hasSize(17).containsExactlyInAnyOrderElementsOf(OpenApiDocument.listRetailOperations());
    }

    @Test
    void anotherSellersBookingDoesNotExistForARetailer() throws IOException {
        String departure = admin.loadDeparture("F1");
        String sale = "{'lines': [%s], 'details': 'QWRh'}".formatted(formatLine("F1", ""));
        String key = UUID.randomUUID().toString();
        JsonNode foreign = admin.send("POST", "/v1/bookings", sale, key).expectStatus(201);
        String path = "/v1/bookings/" + foreign.get("reference").asString();
        ApiClient.Reply own = agency.send("POST", "/v1/bookings", sale, key);
        assertThat(own.expectStatus(201).get("id")).isNotEqualTo(foreign.get("id"));

        agency.get(path).expectProblem(404, "booking-not-found");
        agency.get(departure + "/bookings/" + foreign.get("id").asString()).expectProblem(404, "booking-not-found");
        agency.post(path + "/cancel", "{'expected_version': 1}").expectProblem(404, "booking-not-found");
        agency.post(path + "/exchange", "{'expected_version': 7, 'lines': [%s]}".formatted(formatLine("F1", "")))
                .expectProblem(404, "booking-not-found");
        assertThat(agency.post(
                                "/v1/bookings",
                                sale.replace(
                                        "'details': 'QWRh'",
                                        "'id': '%s'".formatted(foreign.get("id").asString())))
                        .expectProblem(410, "booking-ended")
                        .has("current_reference"))
                .isFalse();
        assertThat(agency.get(own.getHeader("location"))
                        .expectStatus(200)
                        .get("seller")
                        .asString())
                .isEqualTo("agency");

        BookingReference reference =
                BookingReference.parse(foreign.get("reference").asString());
        BookingReference ownReference =
                BookingReference.parse(own.expectStatus(201).get("reference").asString());
        try (CinnabarClient client = cluster.connectBinary("client-agency.properties")) {
            assertThat(client.submit(new Query.GetBooking(reference))
                            .join()
                            .getRejection()
                            .cause())
                    .isEqualTo(Cause.BOOKING_NOT_FOUND);
            assertThat(client.submit(new Command.Cancel(reference))
                            .join()
                            .getRejection()
                            .cause())
                    .isEqualTo(Cause.BOOKING_NOT_FOUND);
            assertThat(client.submit(new Query.GetBooking(ownReference))
                            .join()
                            .getValue()
                            .details())
                    .hasSize(3);
            assertThat(client.submit(new Command.Cancel(ownReference)).join().isAccepted())
                    .isTrue();
            DepartureId id = new DepartureId("F1", DATE);
            for (Operation<?> operation : List.<Operation<?>>of(
                    new Query.GetSellerBooking(reference, "admin"),
                    new Query.GetManifest(id, null, 10, false),
                    new BookingScan(1, 0),
                    new Command.SetSalesOpen(id, false))) {
                assertThatThrownBy(() -> client.submit(operation).join()).hasMessageContaining("but role=RETAIL");
            }
            OperationSubmitter submitter = OperationSubmitter.forClient(client, Duration.ZERO);
            assertThatThrownBy(() ->
                            new EventFeed(submitter, 1 << 20).findLatestCursor().join())
                    .hasMessageContaining("but role=RETAIL");
            assertThat(new TripSearch(submitter).listStations().join()).hasSize(3);
        }
        assertThat(admin.get(path).expectStatus(200).get("version").asInt()).isOne();
        assertThat(admin.get("/v1/events?limit=1000").expectStatus(200).findValuesAsString("token_name"))
                .contains("admin", "agency")
                .isSubsetOf("admin", "agency", "rival");
    }

    @Test
    void heldSeatsAreLimitedOnEachDepartureUntilTheyArePurchased() {
        List.of("H1", "H2").forEach(admin::loadDeparture);
        String twoSeats = "{'lines': [%s]}".formatted(formatLine("H1", "'seat_count': 2"));
        String hold = agency.post("/v1/holds", twoSeats).getHeader("location");

        agency.post("/v1/holds", twoSeats).expectProblem(409, "hold-limit-exceeded");
        agency.post(hold + "/amend", twoSeats.replace("'lines'", "'expected_version': 1, 'add_lines'"))
                .expectProblem(409, "hold-limit-exceeded");
        agency.post("/v1/holds", twoSeats.replace("H1", "H2")).expectStatus(201);
        agency.post(hold + "/purchase", "{'expected_version': 1}").expectStatus(200);
        agency.post("/v1/holds", twoSeats).expectStatus(201);
    }

    @Test
    void rateIsLimitedUntilTheLimitIsRaised() throws IOException {
        ApiClient slow = issueToken("slow", new RetailLimits(1, 0));

        await().pollInterval(Duration.ofMillis(1))
                .until(() -> slow.get("/v1/stations").response().statusCode() == 429);
        agency.get("/v1/stations").expectStatus(200);

        CredentialIssuer issuer = CredentialIssuer.open(directory);
        issuer.rotateToken("slow");
        issuer.updateLimits("slow", _ -> new RetailLimits(100_000, 0));
        await().until(() -> IntStream.range(0, 20)
                .allMatch(_ -> slow.get("/v1/stations").response().statusCode() == 200));
    }

    @Test
    void aFrameAboveTheBurstIsAnsweredInParts() throws IOException {
        int rate = 40;
        int count = rate + 10;
        issueToken("bursty", new RetailLimits(rate, 0));
        admin.loadDeparture("B1");
        LegRange range = new LegRange(new DepartureId("B1", DATE), 0, 1);
        Operation<?> read = new Query.GetAvailability(List.of(range));
        Command.Cancel cancel = new Command.Cancel(new BookingReference(new BookingId(0, 1), range.departure()));
        try (CinnabarClient client = cluster.connectBinary("client-bursty.properties")) {
            for (Operation<?> operation : List.of(read, cancel)) {
                // A dependent action runs on the I/O thread, so its requests share a frame.
                List<CompletableFuture<?>> results = client.submit(read)
                        .thenApply(_ -> Stream.<CompletableFuture<?>>generate(() -> client.submit(operation))
                                .limit(count)
                                .toList())
                        .join();
                results.forEach(CompletableFuture::join);
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "a cause is sent as its ordinal, whatever the client's release",
            withExceptions = AssertionError.class)
    void clientOfRelease020GetsNoCauseThatItCannotDecode() throws Exception {
        issueToken("outdated", new RetailLimits(100_000, 1));
        admin.loadDeparture("O1");
        UUID id = UUID.randomUUID();
        Command.Hold hold = new Command.Hold(
                BookingId.from(id), List.of(new LineRequest.BestAvailable(new DepartureId("O1", DATE), 0, 2, 0, 2)));
        ByteWriter envelope = new ByteWriter();
        hold.encode(
                envelope,
                id.getMostSignificantBits(),
                id.getLeastSignificantBits(),
                System.currentTimeMillis() + 300_000);

        Cause cause = null;
        try (RawConnection connection = cluster.openRawTlsConnection(1)) {
            ClientHello hello =
                    new ClientHello(ClientHello.ANY_CLUSTER, cluster.readToken("client-outdated.properties"));
            connection.sendFrame(FrameType.HELLO, ClientHello.ACCEPTS_LOAD, hello.encode());
            connection.sendFrame(FrameType.COMMANDS, 1, envelope.finish());
            RawConnection.Response response;
            do {
                response = connection.readFrame();
            } while (response.type() == FrameType.WELCOME || response.type() == FrameType.LOAD);
            if (response.type() == FrameType.RESULTS) {
                ByteReader result = new ByteReader(response.payload());
                result.skip(Long.BYTES + Integer.BYTES); // The log time, and the length of the only result.
                ResultCode.read(result);
                cause = hold.decodeResult(result).getRejection().cause();
            }
        }

        assertThat(cause).isNotEqualTo(Cause.HOLD_LIMIT_EXCEEDED);
    }

    @Test
    void aFrameThatCannotBeSplitWaitsForTheRate() throws Exception {
        int rate = 40;
        int count = rate + 10;
        issueToken("unsplit", new RetailLimits(rate, 0));
        admin.loadDeparture("U1");
        LegRange range = new LegRange(new DepartureId("U1", DATE), 0, 1);
        ByteWriter envelopes = new ByteWriter();
        for (int index = 0; index < count; index++) {
            new Command.Cancel(new BookingReference(new BookingId(0, 1), range.departure()))
                    .encode(envelopes, 1, index, System.currentTimeMillis() + 300_000);
        }
        byte[] payload = envelopes.finish();

        try (RawConnection connection = cluster.openRawTlsConnection(1)) {
            ClientHello hello =
                    new ClientHello(ClientHello.ANY_CLUSTER, cluster.readToken("client-unsplit.properties"));
            connection.sendFrame(FrameType.HELLO, 0, hello.encode());
            assertThat(connection.readFrame().type()).isEqualTo(FrameType.WELCOME);
            Callable<FrameType> attempt = () -> {
                connection.sendFrame(FrameType.COMMANDS, 1, payload);
                return connection.readFrame().type();
            };

            assertThat(attempt.call()).isEqualTo(FrameType.REFUSED);
            assertThat(await().until(attempt, type -> type != FrameType.REFUSED))
                    .isEqualTo(FrameType.RESULTS);
        }
        try (CinnabarClient client = cluster.connectBinary("client-unsplit.properties")) {
            assertThat(client.submitTogether(Collections.nCopies(count, new Query.GetAvailability(List.of(range))))
                            .join())
                    .hasSize(count);
        }
    }

    private static ApiClient issueToken(String name, RetailLimits limits) throws IOException {
        CredentialIssuer.open(directory).issueToken(name, Role.RETAIL, limits);
        ApiClient client = cluster.connect(1, cluster.readToken("client-%s.properties".formatted(name)));
        await().until(() -> client.get("/v1/stations").response().statusCode() == 200);
        return client;
    }
}
