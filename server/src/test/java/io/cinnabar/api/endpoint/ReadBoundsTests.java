package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cinnabar.api.http.HttpSettings;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.ScanPage;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingScan;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.Stop;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Exports and consumers of the feed, on a replica whose one departure exceeds its memory for HTTP. */
class ReadBoundsTests {
    private static final int MAX_BUFFERED_BYTES = 512 * 1024;
    private static final int SEAT_COUNT = 8192;
    private static final int LEG_COUNT = 2;
    private static final int BOOKING_COUNT = SEAT_COUNT * LEG_COUNT;

    private static ApiCluster cluster;
    private static ApiClient api;
    private static CinnabarClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        Duration timeout = Duration.ofSeconds(30);
        cluster = new ApiCluster(
                directory,
                1,
                false,
                Set.of(),
                new HttpSettings(1, 1024, MAX_BUFFERED_BYTES, 4 << 20, timeout, timeout));
        api = cluster.connect(1, null);
        client = cluster.connectBinary("client.properties");
        DepartureId departure = new DepartureId("large", LocalDate.parse(ApiClient.DATE));
        client.submit(new Command.LoadDeparture(createDefinition(departure, LEG_COUNT)))
                .join();
        for (int leg = 0; leg < LEG_COUNT; leg++) {
            int fromStop = leg;
            IntStream.range(0, SEAT_COUNT)
                    .mapToObj(seat -> new LineRequest.NamedSeats(
                            departure, fromStop, fromStop + 1, List.of(new Seat(seat % 32, seat / 32))))
                    .map(line -> client.submit(new Command.Buy(BookingId.createRandom(), List.of(line), new byte[0])))
                    .toList()
                    .forEach(sale -> sale.join().getValue());
        }
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void aLargeDepartureIsExportedInParts() throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> export =
                    http.send(createRequest("/v1/export").build(), HttpResponse.BodyHandlers.ofString());

            assertThat(export.statusCode()).isEqualTo(200);
            assertThat(export.body().length()).isGreaterThan(4 * MAX_BUFFERED_BYTES);
            assertThat(export.body().endsWith("}]}")).isTrue();
            assertThat(Stream.of(export.body().split("\"reference\":"))
                            .skip(1)
                            .distinct()
                            .count())
                    .isEqualTo(BOOKING_COUNT);
        }
    }

    @Test
    void aPageOfTheScanEndsWithinALargeDeparture() {
        int rowCount = 0;
        ScanPage<BookingScan.Row> page;
        int pageIndex = 0;
        do {
            page = client.submit(new BookingScan(1, pageIndex)).join();
            assertThat(page.status()).isNotEqualTo(ScanPage.Status.EXPIRED);
            assertThat(page.rows().size()).isLessThan(BOOKING_COUNT / 3);
            rowCount += page.rows().size();
            pageIndex += page.status() == ScanPage.Status.MORE ? 1 : 0;
        } while (page.status() != ScanPage.Status.LAST);

        assertThat(rowCount).isEqualTo(BOOKING_COUNT);
    }

    /** A replica has at most 64 scans of a kind. */
    @Test
    void aResponseWithoutABodyEndsItsScan() throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            for (int count = 0; count < 80; count++) {
                HttpRequest head = createRequest("/v1/export").HEAD().build();

                assertThat(http.send(head, HttpResponse.BodyHandlers.discarding())
                                .statusCode())
                        .isEqualTo(200);
            }
        }
    }

    @Test
    void aScanEndsWithItsConnection() throws Exception {
        try (CinnabarClient other = cluster.connectBinary("client.properties")) {
            other.submit(new BookingScan(2, 0)).join();
            waitForStatus(new BookingScan(2, 0), ScanPage.Status.MORE);
        }

        waitForStatus(new BookingScan(2, 1), ScanPage.Status.EXPIRED);
    }

    @Test
    void aSwapRefusesADepartureWithMoreLinesThanItsPlanMayHold() {
        DepartureId departure = new DepartureId("lines", LocalDate.parse(ApiClient.DATE));
        DepartureDefinition definition = createDefinition(departure, 9);
        client.submit(new Command.LoadDeparture(definition)).join();
        IntStream.range(0, 9 * SEAT_COUNT / 32)
                .mapToObj(number -> Collections.<LineRequest>nCopies(
                        32, new LineRequest.BestAvailable(departure, number % 9, number % 9 + 1, 0, 1)))
                .map(lines -> client.submit(new Command.Buy(BookingId.createRandom(), lines, new byte[0])))
                .toList()
                .forEach(sale -> sale.join().getValue());

        CompletableFuture<?> swap = new NamedInventory(OperationSubmitter.forClient(client, Duration.ZERO), 1 << 20)
                .getDisruptions()
                .swapCoaches(departure, definition.coaches(), true);

        try {
            assertThatThrownBy(swap::join).hasMessageContaining("maxLineCount");
        } finally {
            client.submit(new Command.SetSalesOpen(departure, false)).join();
            client.submit(new Command.RetireDeparture(departure, 9 * SEAT_COUNT / 32))
                    .join()
                    .getValue();
        }
    }

    @Test
    void waitingConsumersReserveNoMemory() {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request =
                    createRequest("/v1/events?after=latest&limit=1000&wait=1s").build();
            List<CompletableFuture<HttpResponse<Void>>> responses = Stream.generate(
                            () -> http.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
                    .limit(100)
                    .toList();

            assertThat(responses).map(response -> response.join().statusCode()).containsOnly(200);
        }
    }

    @Test
    void aPageSinceAFutureTimeHasNoEarlierEvents() {
        Instant since = Instant.now().plusMillis(1000);
        CompletableFuture<JsonNode> page = CompletableFuture.supplyAsync(
                () -> api.get("/v1/events?wait=20s&since=" + since).expectStatus(200));
        for (int count = 0; !page.isDone(); count++) {
            api.loadDeparture("since" + count);
        }

        assertThat(Instant.parse(page.join().at("/events/0/time").asString())).isAfterOrEqualTo(since);
        api.get("/v1/events?since=" + Instant.now().plusSeconds(3600)).expectProblem(400, "invalid-request");
    }

    /** Each read renews the scan's timeout. */
    private static void waitForStatus(BookingScan read, ScanPage.Status expected) {
        await().until(() -> client.submit(read).join().status() == expected);
    }

    private static HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(api.getBaseUri().resolve(path)).version(HttpClient.Version.HTTP_1_1);
    }

    private static DepartureDefinition createDefinition(DepartureId departure, int legCount) {
        List<Stop> stops = IntStream.rangeClosed(0, legCount)
                .mapToObj(index -> new Stop("S" + index, ""))
                .toList();
        List<Coach> coaches = IntStream.range(0, 32)
                .mapToObj(index -> Coach.createNumbered("C" + index, "standard", SEAT_COUNT / 32))
                .toList();
        return new DepartureDefinition(departure, stops, coaches);
    }
}
