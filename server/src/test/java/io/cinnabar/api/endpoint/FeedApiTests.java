package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.ApiClient.DEFINITION;
import static io.cinnabar.api.endpoint.ApiClient.formatLine;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.feed.BookingExport;
import io.cinnabar.client.feed.EventFeed;
import io.cinnabar.client.feed.NamedEvent;
import io.cinnabar.client.named.NamedBooking;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.EventType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The change feed and the export of three real replicas with tokens. */
class FeedApiTests {
    private static ApiCluster cluster;
    private static ApiClient admin;
    private static ApiClient shop;
    private static ApiClient reader;

    private final String startCursor =
            readPage("after=latest").get("next_cursor").asString();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new ApiCluster(directory, 3, true);
        admin = cluster.connect(1, cluster.readToken("client.properties"));
        shop = cluster.connect(2, cluster.readToken("client-sell.properties"));
        reader = cluster.connect(3, cluster.readToken("client-read.properties"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void aRefundedSaleNamesWhoSoldAndWhoCancelledButHasNoDetails() {
        admin.loadDeparture("R1");
        String booking = buy("R1");
        JsonNode stored = shop.get(booking).expectStatus(200);
        admin.post(booking + "/cancel", "{'expected_version': 1}").expectStatus(200);

        JsonNode page = readPage("after=" + startCursor);

        assertThat(listTexts(page, "/type"))
                .containsExactly("DEPARTURE_CREATED", "BOOKING_BOUGHT", "BOOKING_CANCELLED");
        assertThat(listTexts(page, "/token_name")).containsExactly("admin", "sell", "admin");
        assertThat(listTexts(page, "/cursor")).isSorted();
        assertThat(page.get("is_current").asBoolean()).isTrue();
        JsonNode cancelled = page.at("/events/2/booking");
        assertThat(cancelled.get("lines_before")).isEqualTo(stored.get("lines"));
        assertThat(cancelled.get("lines_after")).isEmpty();
        assertThat(cancelled.get("seller").asString())
                .isEqualTo(stored.get("seller").asString())
                .isEqualTo("sell");
        assertThat(Instant.parse(stored.get("sale_time").asString()))
                .isEqualTo(Instant.parse(page.at("/events/1/time").asString()).truncatedTo(ChronoUnit.SECONDS));
        assertThat(page.toString()).doesNotContain("QWRh");
        assertThat(listTexts(
                        readPage("limit=1&after=" + page.at("/events/0/cursor").asString()), "/type"))
                .containsExactly("BOOKING_BOUGHT");
        assertThat(listTexts(readPage("since=" + page.at("/events/2/time").asString()), "/type"))
                .endsWith("BOOKING_CANCELLED");
    }

    @Test
    void eventsKeepTheirNamesAfterTheDefinitionIsReplacedAndRetired() {
        String departure = admin.loadDeparture("R2");
        buy("R2");
        admin.send("PUT", departure, "{" + DEFINITION.replace("Zürich HB", "Zurich") + "}", null)
                .expectStatus(200);
        admin.send("PUT", departure + "/sales", "{'open': false}", null).expectStatus(200);
        admin.send("DELETE", departure + "?delete_bookings=1", null, null).expectStatus(200);

        // Each page ends before the definition that it needs, which only the feed still has.
        List<String> stopNames = new ArrayList<>();
        String cursor = startCursor;
        for (int index = 0; index < 6; index++) {
            JsonNode event = readPage("limit=1&after=" + cursor).at("/events/0");
            event.findValues("from")
                    .forEach(stop -> stopNames.add(event.get("type").asString() + " "
                            + stop.get("name").asString()));
            cursor = event.get("cursor").asString();
        }

        assertThat(stopNames).containsExactly("BOOKING_BOUGHT Zürich HB", "BOOKING_RETIRED Zurich");
    }

    @Test
    void aWaitingRequestReturnsTheNextEvent() {
        CompletableFuture<JsonNode> waiting =
                CompletableFuture.supplyAsync(() -> readPage("wait=30s&after=" + startCursor));
        assertThat(readPage("wait=100ms&after=" + startCursor).get("events")).isEmpty();

        admin.loadDeparture("R3");

        assertThat(waiting.join().at("/events/0/departure/train").asString()).isEqualTo("R3");
    }

    @Test
    void theJavaClientStreamsFromAnExport() throws IOException {
        admin.loadDeparture("R4");
        buy("R4");
        try (CinnabarClient client = cluster.connectBinary("client.properties")) {
            List<NamedBooking> rows = new ArrayList<>();
            EventCursor cursor = new BookingExport(client).exportBookings(rows::add);
            DepartureId departure = new DepartureId("R4", LocalDate.parse(ApiClient.DATE));
            client.submit(new Command.SetDelay(departure, 5)).join();

            NamedEvent next =
                    new EventFeed(client).streamEvents(cursor).findFirst().orElseThrow();

            assertThat(rows)
                    .filteredOn(row -> row.lines().getFirst().train().equals("R4"))
                    .singleElement()
                    .satisfies(row -> assertThat(row.seller()).isEqualTo("sell"));
            assertThat(next.type()).isEqualTo(EventType.DEPARTURE_DELAYED);
            assertThat(next.tokenName()).isEqualTo("admin");
        }
    }

    @Test
    void aCursorOfAnotherHistoryIsGone() {
        EventCursor cursor = EventCursor.parse(startCursor);
        admin.loadDeparture("R5");
        for (EventCursor other : List.of(
                new EventCursor(cursor.index(), 0, cursor.logTime() - 1),
                new EventCursor(cursor.index() + 1_000_000, 0, cursor.logTime()))) {
            reader.get("/v1/events?after=" + other).expectProblem(410, "cursor-of-other-history");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "after=1",
                "since=today",
                "wait=31s",
                "wait=5",
                "limit=0",
                "after=latest&since=2027-01-01T00:00:00Z"
            })
    void anInvalidParameterIsRefused(String query) {
        reader.get("/v1/events?" + query).expectProblem(400, "invalid-request");
    }

    private static String buy(String train) {
        ApiClient.Reply reply =
                shop.post("/v1/bookings", "{'lines': [%s], 'details': 'QWRh'}".formatted(formatLine(train, "")));
        reply.expectStatus(201);
        return reply.getHeader("location");
    }

    private static JsonNode readPage(String query) {
        return reader.get("/v1/events?" + query).expectStatus(200);
    }

    private static List<String> listTexts(JsonNode page, String pointer) {
        return page.get("events")
                .valueStream()
                .map(event -> event.at(pointer).asString())
                .toList();
    }
}
