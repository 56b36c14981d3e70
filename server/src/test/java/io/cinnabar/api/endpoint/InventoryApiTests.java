package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.ApiClient.DATE;
import static io.cinnabar.api.endpoint.ApiClient.DEFINITION;
import static io.cinnabar.api.endpoint.ApiClient.formatLine;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** The API of one real replica. Each test uses its own trains. */
class InventoryApiTests {
    private static ApiCluster cluster;

    private final ApiClient client = cluster.connect(1, null);

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new ApiCluster(directory, 1, false);
        cluster.connect(1, null).loadDeparture("X");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void exactlyTheInventoryReadsUseReadThreads() {
        assertThat(cluster.getRoutes()).allSatisfy(route -> {
            boolean isInventoryRead = route.path().equals("/v1/availability")
                    || (route.method().equals("GET")
                            && route.path().matches("/v1/(departures|bookings|events|export|trips|stations).*"));
            assertThat(route.usesReadThread()).as(route.path()).isEqualTo(isInventoryRead);
        });
    }

    @Test
    void theDocumentListsEveryRouteWithItsRole() {
        assertThat(cluster.getRoutes().stream()
                        .filter(route -> !route.path().matches("/|/dashboard.*"))
                        .map(route -> route.method() + " " + route.path() + " "
                                + (route.role() == null ? "NULL" : route.role())))
                .containsExactlyInAnyOrderElementsOf(OpenApiDocument.listOperations());
    }

    @Test
    void everyOperationWorksAndFollowsTheDocument() {
        String departure = client.loadDeparture("IC1");
        JsonNode loaded = client.post(
                        "/v1/departures",
                        "{'departures': [%s, %s]}"
                                .formatted(
                                        formatLine("IC 2/a", DEFINITION),
                                        formatLine("IC3", DEFINITION + ", 'retire_time': '2001-01-01T00:00:00Z'")))
                .expectStatus(200);
        assertThat(loaded.at("/results/0/value/change").asString()).isEqualTo("CREATED");
        assertThat(loaded.at("/results/1/problem/type").asString()).endsWith("retire-time-passed");
        assertThat(client.get("/v1/departures/IC%202%2Fa/" + DATE)
                        .expectStatus(200)
                        .at("/stops/0/name")
                        .asString())
                .isEqualTo("Zürich HB");

        sellAndChangeBooking(departure);
        operateDeparture(departure);

        for (String action : List.of("checkpoint", "digest", "transfer-leadership")) {
            client.post("/v1/admin/" + action, "{}").expectStatus(202);
        }
        sellQuotas();
        amendBooking();
        searchTrips();
        manageDisruption();
        await().until(() ->
                !client.get("/v1/status").expectStatus(200).get("digests").isEmpty());
        List.of(
                        "/livez",
                        "/readyz",
                        "/readyz/sales",
                        "/metrics",
                        "/openapi.yaml",
                        "/v1/cluster",
                        "/v1/events?limit=1000",
                        "/v1/export")
                .forEach(client::get);
        assertThat(client.getSucceededOperations())
                .containsExactlyInAnyOrderElementsOf(OpenApiDocument.listOperations().stream()
                        .map(operation -> operation.substring(0, operation.lastIndexOf(' ')))
                        .toList());
    }

    private void searchTrips() {
        String search = "/v1/trips?from=zurich+hb&to=BN&departs_after=2040-03-01T09:00:00%2B01:00&limit=1";
        JsonNode page = client.get(search).expectStatus(200);
        assertThat(page.at("/trips/0/from_call").asString()).isEqualTo("ZH");
        assertThat(client.get(search + "&cursor=" + page.get("next_cursor").asString())
                        .expectStatus(200)
                        .at("/trips/0/train"))
                .isNotEqualTo(page.at("/trips/0/train"));
        client.get(search.replace("BN", "Basel")).expectProblem(422, "stop-not-found");
        List.of(
                        search.replace("%2B", "+"),
                        search + "&cursor=1",
                        search + "00",
                        search.replace("&to=BN", ""),
                        search + "&departs_before=2041-01-01T00:00:00Z")
                .forEach(path -> client.get(path).expectProblem(400, "invalid-request"));
        client.post("/v1/stations/time-zones", "{'time_zones': {'BN': 'Bern'}}").expectProblem(400, "invalid-request");
        client.post("/v1/stations/time-zones", "{'time_zones': {'BN': 'Europe/Zurich'}}")
                .expectStatus(200);
        assertThat(client.get("/v1/stations").expectStatus(200).findValuesAsString("time_zone"))
                .containsExactly("Europe/Zurich");
    }

    private void amendBooking() {
        client.loadDeparture("A1");
        client.loadDeparture("A2");
        String booking = client.post("/v1/bookings", "{'lines': [%s]}".formatted(formatLine("A1", "'seat_count': 3")))
                .getHeader("location");
        String refund = "{'expected_version': 1, 'seats': [{'line_number': 0, 'coach': 'B', 'seat': '2'}]}";
        client.post(booking + "/cancel", refund.replace("'2'", "'4'")).expectProblem(422, "seat-not-booked");
        client.post(booking + "/cancel", refund.replace("]}", "], 'line_numbers': [0]}"))
                .expectProblem(400, "invalid-request");
        client.post(booking + "/cancel", refund).expectStatus(200);
        client.post(booking + "/amend", "{'expected_version': 2}").expectProblem(400, "invalid-request");
        client.post(booking + "/amend", "{'expected_version': 2, 'add_lines': [%s]}".formatted(formatLine("A2", "")))
                .expectStatus(200);
        String hold = client.post("/v1/holds", "{'lines': [%s]}".formatted(formatLine("A2", "'travel_class': 'first'")))
                .expectStatus(201)
                .get("reference")
                .asString();
        String exchange =
                "{'expected_version': %d, 'remove_line_numbers': [1], 'hold': '%s', 'expected_hold_version': 1}";
        client.post(booking + "/exchange-for-hold", exchange.formatted(3, hold)).expectStatus(200);
        client.post(booking + "/exchange-for-hold", exchange.formatted(4, hold)).expectProblem(404, "hold-not-found");
        assertThat(client.get(booking).expectStatus(200).findValuesAsString("coach"))
                .containsExactly("B", "B", "A");
    }

    private void sellQuotas() {
        String departure = client.loadDeparture("Q1");
        client.post(departure + "/quotas", "{}").expectProblem(400, "invalid-request");
        client.post(
                        departure + "/quotas",
                        "{'set': [{'name': 'saver', 'limit': 2, 'travel_class': 'second'}, {'name': 'bicycle', 'limit': 3, 'without_seat': true}]}")
                .expectStatus(200);
        String sale = "{'lines': [%s, %s]}"
                .formatted(
                        formatLine("Q1", "'seat_count': 2, 'quota': 'saver'"),
                        formatLine("Q1", "'seat_count': 2, 'quota': 'bicycle', 'without_seat': true"));
        ApiClient.Reply bought = client.post("/v1/bookings", sale);
        String booking = bought.getHeader("location");
        assertThat(client.get(booking).expectStatus(200).get("lines"))
                .isEqualTo(bought.expectStatus(201).get("added_lines"));
        client.post("/v1/bookings", sale).expectProblem(409, "quota-exhausted");
        client.post("/v1/bookings", sale.replace("saver", "Saver")).expectProblem(422, "quota-not-found");
        client.post(departure + "/quotas", "{'remove': ['saver']}").expectProblem(409, "quota-in-use");
        client.post(departure + "/quotas", "{'set': [{'name': 'bicycle', 'limit': 3}]}")
                .expectProblem(409, "quota-in-use");
        client.post(booking + "/cancel", "{'expected_version': 1, 'seats': [{'line_number': 1}]}")
                .expectStatus(200);
        assertThat(client.get(departure + "/availability").expectStatus(200).findValuesAsString("free_count"))
                .containsExactly("2", "0");
        assertThat(client.get(departure + "/quotas").expectStatus(200).at("/quotas/1/used_counts"))
                .hasToString("[2,2]");
    }

    private void manageDisruption() {
        String source = client.loadDeparture("D1");
        client.loadDeparture("D2");
        String booking = client.post("/v1/bookings", "{'lines': [%s]}".formatted(formatLine("D1", "'seat_count': 2")))
                .getHeader("location");
        String coaches = "{'coaches': [{'label': 'C', 'travel_class': 'second', 'seat_labels': [%s]}]}";
        assertThat(client.post(source + "/swap-coaches", coaches.formatted("'7'"))
                        .expectStatus(200)
                        .at("/unplaced/0/causes/0")
                        .asString())
                .isEqualTo("SOLD_OUT");
        assertThat(client.post(source + "/swap-coaches", coaches.formatted("'7', '8'"))
                        .expectStatus(200)
                        .at("/moved/0/lines_after/0/seats/1/seat")
                        .asString())
                .isEqualTo("8");

        client.post(source + "/cancel", "{'stops': []}").expectProblem(400, "invalid-request");
        client.post(source + "/cancel", "{'stops': ['Basel']}").expectProblem(422, "stop-not-found");
        client.post(source + "/cancel", "{'stops': ['Bern']}").expectStatus(200);
        assertThat(client.get(booking).expectStatus(200).get("disrupted_line_numbers"))
                .hasSize(1);
        assertThat(client.get("/v1/departures?train=D1")
                        .expectStatus(200)
                        .at("/departures/0/cancelled_stop_indexes/0")
                        .asInt())
                .isEqualTo(2);
        String targets = "{'targets': [%s]}";
        client.post(source + "/move-passengers", targets.formatted(formatLine("D1", "")))
                .expectProblem(400, "invalid-request");
        client.post(source + "/move-passengers", targets.formatted(formatLine("D3", "")))
                .expectProblem(404, "departure-not-found");
        assertThat(client.post(source + "/move-passengers", targets.formatted(formatLine("D2", "")))
                        .expectStatus(200)
                        .get("moved"))
                .hasSize(1);
        assertThat(client.get(booking).expectStatus(200).at("/lines/0/train").asString())
                .isEqualTo("D2");
        client.post(source + "/reinstate", "{'stops': ['BN']}").expectStatus(200);
    }

    private void sellAndChangeBooking(String departure) {
        String namedLine = formatLine("IC1", "'from': 'zurich hb', 'to': 'BN', 'seats': [{'coach': 'A', 'seat': '2'}]");
        ApiClient.Reply held = client.post(
                "/v1/holds", "{'lines': [%s, %s]}".formatted(namedLine, formatLine("IC 2/a", "'seat_count': 3")));
        String id = held.expectStatus(201).get("id").asString();
        String booking = held.getHeader("location");
        assertThat(client.post("/v1/holds", "{'lines': [" + namedLine + "]}")
                        .expectProblem(409, "seat-unavailable")
                        .get("line_index")
                        .asInt())
                .isZero();
        client.post(booking + "/extend", "{'expected_version': 1, 'hold_millis': 3600000}")
                .expectStatus(200);
        assertThat(client.post(booking + "/purchase", "{'expected_version': 1}")
                        .expectProblem(409, "version-mismatch")
                        .get("current_version")
                        .asInt())
                .isEqualTo(2);
        client.post(booking + "/purchase", "{'expected_version': 2, 'details': 'QWRh'}")
                .expectStatus(200);

        JsonNode purchased = client.get(departure + "/bookings/" + id).expectStatus(200);
        assertThat(purchased.get("details").asString()).isEqualTo("QWRh");
        assertThat(purchased.at("/lines/1/seats").size()).isEqualTo(3);
        assertThat(client.get(departure + "/seats")
                        .expectStatus(200)
                        .at("/coaches/0/seats/1/state")
                        .asString())
                .isEqualTo("SOLD");
        assertThat(client.get(departure + "/manifest?details=true&limit=5")
                        .expectStatus(200)
                        .at("/bookings/0/details")
                        .asString())
                .isEqualTo("QWRh");
        assertThat(client.get(departure + "/manifest?cursor=" + id)
                        .expectStatus(200)
                        .get("bookings"))
                .isEmpty();

        client.post(
                        booking + "/exchange",
                        "{'expected_version': 3, 'line_numbers': [0], 'lines': [%s]}"
                                .formatted(formatLine("IC1", "'travel_class': 'second'")))
                .expectStatus(200);
        client.post(booking + "/erase-details", "{'expected_version': 4}").expectStatus(200);
        client.post(booking + "/cancel", "{'expected_version': 5, 'line_numbers': [1]}")
                .expectStatus(200);
        JsonNode changed = client.get(booking).expectStatus(200);
        assertThat(changed.get("details").asString()).isEmpty();
        assertThat(changed.get("lines").size()).isOne();
        assertThat(changed.at("/lines/0/seats/0/coach").asString()).isEqualTo("B");

        String other =
                client.post("/v1/holds", "{'lines': [" + namedLine + "]}").getHeader("location");
        client.post(other + "/release", "{'expected_version': 1}").expectStatus(200);
        client.get(other).expectProblem(404, "booking-not-found");
        client.post("/v1/bookings", "{'lines': [" + namedLine + "]}").expectStatus(201);
    }

    private void operateDeparture(String departure) {
        String seats = "{'seats': [{'coach': 'B', 'seat': '3'}, {'coach': 'B', 'seat': '4'}]}";
        client.post(departure + "/block-seats", seats).expectStatus(200);
        assertThat(client.get(departure + "/availability?from=Z%C3%BCrich+HB&to=Olten")
                        .expectStatus(200)
                        .at("/classes/1/free_seat_count")
                        .asInt())
                .isOne();
        client.post(departure + "/unblock-seats", seats).expectStatus(200);
        JsonNode search = client.post(
                        "/v1/availability",
                        "{'ranges': [%s, %s]}".formatted(formatLine("IC1", ""), formatLine("IC1", "'from': 'OL'")))
                .expectStatus(200);
        assertThat(search.at("/results/0/value/classes/1/free_seat_count").asInt())
                .isEqualTo(3);
        assertThat(search.at("/results/1/problem/type").asString()).endsWith("pickup-not-allowed");

        client.send("DELETE", departure, null, null).expectProblem(409, "sales-open");
        client.send("PUT", departure + "/sales", "{'open': false}", null).expectStatus(200);
        client.send("PUT", departure + "/delay", "{'minutes': 20}", null).expectStatus(200);
        JsonNode listed =
                client.get("/v1/departures?train=IC1").expectStatus(200).at("/departures/0");
        assertThat(listed.get("status").asString()).isEqualTo("CLOSED");
        assertThat(listed.get("delay_minutes").asInt()).isEqualTo(20);
        int bookingCount = client.send("DELETE", departure, null, null)
                .expectProblem(409, "bookings-not-confirmed")
                .get("booking_count")
                .asInt();
        assertThat(client.get(departure + "/manifest")
                        .expectStatus(200)
                        .get("bookings")
                        .findValuesAsString("status"))
                .filteredOn("PURCHASED"::equals)
                .hasSize(bookingCount);
        client.send("DELETE", departure + "?delete_bookings=" + bookingCount, null, null)
                .expectStatus(200);
        client.get(departure + "/availability").expectProblem(404, "departure-not-found");
    }

    @Test
    void seatPropertiesAndCompartmentsAreStoredAndSold() {
        String departure = "/v1/departures/N1/" + DATE;
        String definition = "{%s}"
                .formatted(DEFINITION.replace(
                        "'4']", "'4'], 'seat_properties': {'WHEELCHAIR': ['4']}, 'compartments': [['1', '2']]"));
        client.send("PUT", departure, definition.replace("[['1', '2']]", "[['1', '3']]"), null)
                .expectProblem(400, "invalid-request");
        client.send("PUT", departure, definition, null).expectStatus(201);
        client.send("PUT", departure, client.get(departure).response().body(), null)
                .expectStatus(200);
        String ladies = "{'lines': [%s]}".formatted(formatLine("N1", "'compartment_gender': 'LADIES'"));

        client.post("/v1/bookings", ladies).expectStatus(201);
        client.post("/v1/bookings", ladies.replace("LADIES", "MEN")).expectProblem(409, "no-matching-seats");
        client.post("/v1/bookings", "{'lines': [%s]}".formatted(formatLine("N1", "'required_properties': ['window']")))
                .expectProblem(400, "invalid-request");

        JsonNode seats = client.get(departure + "/seats").expectStatus(200).at("/coaches/1/seats");
        assertThat(seats.at("/0/genders/0").asString()).isEqualTo("LADIES");
        assertThat(seats.at("/3/properties/0").asString()).isEqualTo("WHEELCHAIR");
    }

    @Test
    void aKeyReturnsItsFirstResultAndRefusesAnotherPayload() {
        String departure = client.loadDeparture("K1");
        String body = "{'lines': [%s]}".formatted(formatLine("K1", "'seat_count': 4"));
        client.send("POST", "/v1/holds", body, null).expectProblem(400, "idempotency-key-missing");
        client.send("POST", "/v1/holds", body, "k".repeat(256)).expectProblem(400, "invalid-request");

        JsonNode first = client.send("POST", "/v1/holds", body, "first").expectStatus(201);
        client.send("POST", "/v1/holds", body, "second").expectProblem(409, "sold-out");
        client.send("POST", "/v1/holds", body.replace("'seat_count': 4", "'seat_count': 1"), "first")
                .expectProblem(422, "idempotency-key-reused");
        client.post("/v1/bookings/" + first.get("reference").asString() + "/release", "{'expected_version': 1}")
                .expectStatus(200);

        assertThat(client.send("POST", "/v1/holds", body, "\"first\"").expectStatus(201))
                .isEqualTo(first);
        client.send("POST", "/v1/holds", body, "second").expectProblem(409, "sold-out");
        assertThat(client.get(departure + "/manifest").expectStatus(200).get("bookings"))
                .isEmpty();
    }

    @Test
    void aKeyThatIsReusedForOtherDeparturesIsRefused() {
        List<String> departures =
                Stream.of("R1", "R2").map(client::loadDeparture).toList();
        String firstBody = "{'lines': [%s]}".formatted(formatLine("R1", ""));
        JsonNode first =
                client.send("POST", "/v1/bookings", firstBody, "reused").expectStatus(201);
        client.send("POST", "/v1/bookings", firstBody.replace("R1", "R2"), "reused")
                .expectProblem(422, "idempotency-key-reused");
        client.send(
                        "POST",
                        "/v1/bookings/" + first.get("reference").asString() + "/cancel",
                        "{'expected_version': 1}",
                        "reused")
                .expectProblem(422, "idempotency-key-reused");
        client.send("POST", "/v1/departures", "{'departures': [%s]}".formatted(formatLine("R3", DEFINITION)), "reused")
                .expectProblem(422, "idempotency-key-reused");
        assertThat(client.send("POST", "/v1/bookings", firstBody, "reused").expectStatus(201))
                .isEqualTo(first);
        assertThat(departures)
                .map(path -> client.get(path + "/manifest")
                        .expectStatus(200)
                        .get("bookings")
                        .size())
                .containsExactly(1, 0);
    }

    @Test
    void everyReferenceLeadsToItsBookingAndErasureIsTruthful() {
        List<String> departures = IntStream.range(0, 10)
                .mapToObj(index -> client.loadDeparture("CHAIN" + index))
                .toList();
        JsonNode receipt = client.post(
                        "/v1/bookings",
                        "{'lines': [%s], 'details': 'QWRh'}"
                                .formatted(formatLine("CHAIN0", "'travel_class': 'first', 'seat_count': 2")))
                .expectStatus(201);
        List<String> paths = new ArrayList<>(
                List.of("/v1/bookings/" + receipt.get("reference").asString()));
        for (int version = 1; version < departures.size(); version++) {
            receipt = client.post(
                            paths.getFirst() + "/exchange",
                            "{'expected_version': %d, 'lines': [%s]}"
                                    .formatted(version, formatLine("CHAIN" + version, "")))
                    .expectStatus(200);
            paths.add("/v1/bookings/" + receipt.get("reference").asString());
        }
        assertThat(receipt.findValuesAsString("travel_class")).containsExactly("first", "first");
        client.send("PUT", departures.get(4) + "/sales", "{'open': false}", null)
                .expectStatus(200);
        client.send("DELETE", departures.get(4), null, null).expectStatus(200);
        JsonNode booking = client.get(paths.getLast()).expectStatus(200);
        paths.add(departures.getFirst() + "/bookings/" + receipt.get("id").asString());
        assertThat(paths).map(path -> client.get(path).expectStatus(200)).containsOnly(booking);
        assertThat(booking.get("details").asString()).isEqualTo("QWRh");

        client.post(paths.getFirst() + "/erase-details", "{'expected_version': 1}")
                .expectProblem(409, "version-mismatch");
        client.post(paths.getFirst() + "/erase-details", "{}").expectStatus(200);
        assertThat(client.get(departures.getLast() + "/manifest?details=true")
                        .expectStatus(200)
                        .toString())
                .contains(receipt.get("id").asString())
                .doesNotContain("QWRh");
        client.post(paths.get(1) + "/cancel", "{'expected_version': 11, 'line_numbers': []}")
                .expectProblem(400, "invalid-request");
        client.post(paths.get(1) + "/cancel", "{'expected_version': 11, 'line_numbers': [-1]}")
                .expectProblem(400, "invalid-request");
        client.post(paths.get(1) + "/cancel", "{'expected_version': 11, 'line_numbers': [null]}")
                .expectProblem(400, "invalid-request");
        client.post(paths.get(1) + "/cancel", "{'expected_version': 11}").expectStatus(200);
        assertThat(client.post(paths.getFirst() + "/erase-details", "{}")
                        .expectStatus(200)
                        .get("status")
                        .asString())
                .isEqualTo("CANCELLED");
        BookingReference unknown =
                new BookingReference(BookingId.createRandom(), new DepartureId("CHAIN0", LocalDate.parse(DATE)));
        client.post("/v1/bookings/" + unknown + "/erase-details", "{}").expectProblem(404, "booking-not-found");
    }

    @Test
    void aKeyedLoadOfSeveralDeparturesKeepsEachResult() {
        String body =
                "{'departures': [%s, %s]}".formatted(formatLine("KL1", DEFINITION), formatLine("KL2", DEFINITION));
        JsonNode first = client.send("POST", "/v1/departures", body, "load").expectStatus(200);
        assertThat(first.findValuesAsString("change")).containsExactly("CREATED", "CREATED");
        assertThat(client.send("POST", "/v1/departures", body, "load").expectStatus(200))
                .isEqualTo(first);
    }

    @Test
    void concurrentClientsGetTheirOwnResults() {
        List<String> trains =
                IntStream.range(0, 8).mapToObj(index -> "C" + index).toList();
        trains.forEach(client::loadDeparture);
        try (ExecutorService threads = Executors.newFixedThreadPool(24)) {
            List<CompletableFuture<Stream<String>>> sales = IntStream.range(0, 80)
                    .mapToObj(index -> CompletableFuture.supplyAsync(() -> buySeat(trains.get(index % 8)), threads))
                    .toList();
            assertThat(sales.stream().flatMap(CompletableFuture::join))
                    .hasSize(8 * 4)
                    .doesNotHaveDuplicates();
        }
    }

    private Stream<String> buySeat(String train) {
        ApiClient.Reply reply = client.post("/v1/bookings", "{'lines': [%s]}".formatted(formatLine(train, "")));
        if (reply.response().statusCode() != 201) {
            reply.expectProblem(409, "sold-out");
            return Stream.of();
        }
        JsonNode line =
                client.get(reply.getHeader("location")).expectStatus(200).at("/lines/0");
        assertThat(line.get("train").asString()).isEqualTo(train);
        return Stream.of(train + line.get("seats"));
    }

    @Test
    void acceptsTheLargestDepartureAndDetails() {
        String labels = joinItems(256, index -> "'%048d'".formatted(index));
        String departure = "/v1/departures/L1/" + DATE;
        client.send(
                        "PUT",
                        departure,
                        "{'stops': [%s], 'coaches': [%s]}"
                                .formatted(
                                        joinItems(
                                                128,
                                                index -> "{'code': '%048d', 'name': '%0255d'}".formatted(index, index)),
                                        joinItems(
                                                32,
                                                index -> "{'label': '%d', 'travel_class': 'c', 'seat_labels': [%s]}"
                                                        .formatted(index, labels))),
                        null)
                .expectStatus(201);
        String details = Base64.getEncoder().encodeToString(new byte[Limits.MAX_DETAILS_BYTES]);
        ApiClient.Reply bought = client.post(
                "/v1/bookings",
                "{'lines': [%s], 'details': '%s'}".formatted(formatLine("L1", "'seat_count': 64"), details));
        bought.expectStatus(201);
        assertThat(client.get(bought.getHeader("location"))
                        .expectStatus(200)
                        .get("details")
                        .asString())
                .isEqualTo(details);
    }

    static Stream<Arguments> listInvalidRequests() {
        String line = formatLine("X", "");
        String lines = "'lines': [" + line + "]";
        String booking = "/v1/bookings/"
                + new BookingReference(new BookingId(1, 2), new DepartureId("X", LocalDate.parse(DATE)));
        String stops = "'stops': [{'code': 'a'}, {'code': 'b'}]";
        String coach = "{'label': 'A', 'travel_class': 'c', 'seat_labels': ['1']}";
        return Stream.of(
                Arguments.of("/v1/holds", "", "body must be one JSON object"),
                Arguments.of("/v1/holds", "null", "field=body is required"),
                Arguments.of("/v1/holds", "{" + lines, "not valid JSON"),
                Arguments.of("/v1/holds", "{%s, %s}".formatted(lines, lines), "repeats a field"),
                Arguments.of("/v1/holds", "{}", "field=lines is required"),
                Arguments.of("/v1/holds", "{'lines': [null]}", "body.lines[0] must"),
                Arguments.of("/v1/holds", "{'lines': " + "[".repeat(100_000), "body.lines[0] must"),
                Arguments.of(
                        "/v1/holds",
                        "{'lines': [{'train': 'X', 'date': '1 May'}]}",
                        "body.lines[0].date must be a date"),
                Arguments.of(
                        "/v1/holds",
                        "{'lines': [%s]}".formatted(formatLine("X", "'seatcount': 2")),
                        "seatcount is unknown"),
                Arguments.of(
                        "/v1/holds",
                        "{'lines': [%s]}".formatted(formatLine("X", "'seat_count': 1.5")),
                        "must be an integer"),
                Arguments.of(
                        "/v1/holds", "{'lines': [%s]}".formatted(formatLine("X", "'seat_count': 65")), "outside 1..64"),
                Arguments.of("/v1/holds", "{'lines': [%s]}".formatted(formatLine("x".repeat(49), "")), "outside 1..48"),
                Arguments.of("/v1/holds", "{'lines': [%s]}".formatted(joinItems(33, index -> line)), "outside 1..32"),
                Arguments.of("/v1/holds", "{%s, 'hold_millis': 86400001}".formatted(lines), "outside 1..86400000"),
                Arguments.of("/v1/holds", "{%s, 'id': 'x'}".formatted(lines), "not a UUID"),
                Arguments.of(
                        "/v1/bookings",
                        "{%s, 'details': '%s'}".formatted(lines, "A".repeat(174_768)),
                        "outside 0..131072"),
                Arguments.of("/v1/bookings", "{%s, 'details': 'a b!'}".formatted(lines), "must be a base64 string"),
                Arguments.of("/v1/bookings/x/cancel", "{'expected_version': 1}", "reference=x"),
                Arguments.of(booking + "/cancel", "{}", "expected_version is required"),
                Arguments.of(booking + "/cancel", "{'expected_version': 0}", "at least 1"),
                Arguments.of(
                        booking + "/cancel", "{'expected_version': 1, 'line_numbers': []}", "line_numbers is empty"),
                Arguments.of(
                        "/v1/availability",
                        "{'ranges': [%s]}".formatted(joinItems(65, index -> line)),
                        "outside 1..64"),
                Arguments.of("/v1/admin/transfer-leadership", "{'replica_id': 2}", "neither 0 nor among [1]"),
                Arguments.of("/v1/departures", formatLoad(101, DEFINITION), "outside 1..100"),
                Arguments.of("/v1/departures", formatLoad(2, DEFINITION), "twice"),
                Arguments.of(
                        "/v1/departures",
                        formatLoad(1, "%s, 'coaches': [%s]".formatted(stops, joinItems(33, index -> coach))),
                        "outside 1..32"),
                Arguments.of(
                        "/v1/departures",
                        formatLoad(
                                1,
                                "'stops': [%s], 'coaches': [%s]"
                                        .formatted(joinItems(129, index -> "{'code': 'a'}"), coach)),
                        "outside 2..128"),
                Arguments.of(
                        "/v1/departures",
                        formatLoad(
                                1,
                                "%s, 'coaches': [%s]"
                                        .formatted(
                                                stops,
                                                coach.replace("'1'", joinItems(257, index -> "'" + index + "'")))),
                        "outside 1..256"));
    }

    @ParameterizedTest(name = "{2}")
    @MethodSource("listInvalidRequests")
    void refusesAnInvalidRequestAndSaysWhy(String path, String body, String expectedDetail) {
        JsonNode problem = client.post(path, body).expectProblem(400, "invalid-request");
        assertThat(problem.get("detail").asString()).contains(expectedDetail);
        assertThat(problem.get("outcome").asString()).isEqualTo("NOT_APPLIED");
    }

    @Test
    void refusesInvalidParametersAndALargeBody() {
        for (String suffix : List.of(
                "2040-02-30", DATE + "/manifest?limit=1001", DATE + "/manifest?details=1", DATE + "/seats?form=ZH")) {
            client.get("/v1/departures/X/" + suffix).expectProblem(400, "invalid-request");
        }
        client.post("/v1/bookings", " ".repeat(256 * 1024 + 1)).expectProblem(413, "body-too-large");
    }

    @Test
    void passengerDetailsReachNeitherLogsNorMetricsNorTheDashboard() {
        String name = "AdaLovelace1815";
        String encodedName = Base64.getEncoder().encodeToString(name.getBytes(UTF_8));
        List<String> observed = new CopyOnWriteArrayList<>();
        AppenderBase<ILoggingEvent> appender = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                observed.add(event.getFormattedMessage() + ThrowableProxyUtil.asString(event.getThrowableProxy()));
            }
        };
        appender.start();
        Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        root.addAppender(appender);
        try {
            String departure = client.loadDeparture("PRIVATE1");
            String body = "{'lines': [%s], 'details': '%s'}"
                    .formatted(formatLine("PRIVATE1", "'seat_count': 4"), encodedName);
            client.post("/v1/bookings", body).expectStatus(201);
            assertThat(client.get(departure + "/manifest?details=true")
                            .response()
                            .body())
                    .contains(encodedName);
            for (String rejectedBody :
                    List.of(body, body.replace(encodedName, name + "!"), body.replace("'" + encodedName + "'", name))) {
                ApiClient.Reply reply = client.post("/v1/bookings", rejectedBody);
                assertThat(reply.response().statusCode()).isIn(400, 409);
                observed.add(reply.response().body());
            }
            await().until(() -> {
                client.post("/v1/admin/checkpoint", "{}").expectStatus(202);
                Collections.nCopies(20, departure).forEach(client::get);
                observed.add(client.get("/v1/cluster").response().body());
                String text = observed.toString();
                return text.contains("\"train\":\"PRIVATE1\"") && text.contains("stored a checkpoint");
            });
        } finally {
            root.detachAppender(appender);
        }
        String metrics = client.get("/metrics").response().body();
        assertThat(metrics).contains("route=\"/v1/bookings\",status=\"201\"").doesNotContain("PRIVATE1");
        assertThat(observed + metrics).doesNotContain(name, encodedName);
    }

    private static String formatLoad(int departureCount, String fields) {
        return "{'departures': [%s]}".formatted(joinItems(departureCount, index -> formatLine("Y", fields)));
    }

    private static String joinItems(int count, IntFunction<String> formatter) {
        return IntStream.range(0, count).mapToObj(formatter).collect(Collectors.joining(","));
    }
}
