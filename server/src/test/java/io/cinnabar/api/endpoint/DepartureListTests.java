package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.named.DepartureLister;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Stop;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Three real replicas with more departures than one read visits. */
class DepartureListTests {
    private static final LocalDate FIRST_DATE = LocalDate.of(2090, 1, 1);
    private static final int DAY_COUNT = 30;
    private static final int TRAIN_COUNT = 100;

    /** By date and then by train. */
    private static final List<DepartureId> DEPARTURES = IntStream.range(0, DAY_COUNT * TRAIN_COUNT)
            .mapToObj(index ->
                    new DepartureId("T%02d".formatted(index % TRAIN_COUNT), FIRST_DATE.plusDays(index / TRAIN_COUNT)))
            .toList();

    private static final DepartureFilter LOADED_DATES =
            new DepartureFilter(FIRST_DATE, FIRST_DATE.plusDays(DAY_COUNT), null);

    private static ApiCluster cluster;
    private static CinnabarClient client;

    private final DepartureLister lister = new DepartureLister(OperationSubmitter.forClient(client, Duration.ZERO));

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new ApiCluster(directory, 3, false);
        client = cluster.connectBinary("client.properties");
        loadAll(DEPARTURES.stream());
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void concurrentListsEachHaveTheirOwnRows() {
        List<DepartureFilter> filters = List.of(
                LOADED_DATES,
                new DepartureFilter(FIRST_DATE.plusDays(3), FIRST_DATE.plusDays(4), null),
                new DepartureFilter(null, null, "T07"),
                new DepartureFilter(null, FIRST_DATE, "T99"),
                new DepartureFilter(null, null, "absent"));
        List<CompletableFuture<List<DepartureSummary>>> lists =
                filters.stream().map(lister::listAll).toList();

        assertThat(lists.stream().map(list -> list.join().size())).containsExactly(3000, 200, 30, 1, 0);
        assertThat(lists.getFirst().join().stream().map(DepartureSummary::id).toList())
                .isEqualTo(DEPARTURES);
    }

    @Test
    void cursorVisitsEachDepartureOnceWhileOthersAreLoadedAndReplicasAlternate() {
        List<DepartureId> listed = new ArrayList<>();
        String cursorParameter = "";
        for (int pageIndex = 0; cursorParameter != null; pageIndex++) {
            JsonNode page = cluster.connect(1 + pageIndex % 3, null)
                    .get("/v1/departures?limit=700" + cursorParameter)
                    .expectStatus(200);
            page.get("departures")
                    .forEach(row -> listed.add(new DepartureId(
                            row.get("train").asString(),
                            LocalDate.parse(row.get("date").asString()))));
            cursorParameter = page.has("next_cursor")
                    ? "&cursor=" + page.get("next_cursor").asString()
                    : null;
            if (cursorParameter != null) {
                assertThat(page.get("departures").size()).isEqualTo(700);
            }
            LocalDate laterDate = FIRST_DATE.plusYears(1).plusDays(pageIndex);
            loadAll(IntStream.range(0, 50).mapToObj(index -> new DepartureId("new" + index, laterDate)));
        }

        assertThat(listed).doesNotHaveDuplicates();
        assertThat(listed.stream().filter(LOADED_DATES::matches).count()).isEqualTo(DEPARTURES.size());
    }

    @ParameterizedTest
    @CsvSource({"1000, 2094-01-01", "all, 2096-01-01"})
    void theRowsOfAPageAreFromOneLogPosition(String limit, LocalDate date) {
        List<DepartureId> departures = IntStream.range(0, 200)
                .mapToObj(index -> new DepartureId("delayed" + index, date))
                .toList();
        loadAll(departures.stream());
        // In any state, the delays fall along this list, and differ by at most 1.
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int delayMinutes = 1; delayMinutes <= 2; delayMinutes++) {
                for (DepartureId departure : departures) {
                    client.submit(new Command.SetDelay(departure, delayMinutes))
                            .join()
                            .getValue();
                }
            }
        });
        do {
            int[] delays = new int[departures.size()];
            JsonNode rows = cluster.connect(2, null)
                    .get("/v1/departures?limit=%s&first_date=%s&last_date=%s".formatted(limit, date, date))
                    .expectStatus(200)
                    .get("departures");
            assertThat(rows.size()).isEqualTo(departures.size());
            rows.forEach(
                    row -> delays[Integer.parseInt(row.get("train").asString().substring("delayed".length()))] =
                            -row.get("delay_minutes").asInt());
            assertThat(delays).isSorted();
        } while (!writer.isDone());
        writer.join();
    }

    @Test
    void aPageShowsTheStateOfItsLastBatchOfReads() {
        LocalDate date = FIRST_DATE.plusYears(5);
        List<DepartureId> departures = IntStream.range(0, 200)
                .mapToObj(index -> new DepartureId("batched" + index, date))
                .toList();
        loadAll(departures.stream());
        AtomicInteger batchCount = new AtomicInteger();
        DepartureLister delayingLister = new DepartureLister(new OperationSubmitter() {
            @Override
            public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
                return client.submit(operation);
            }

            @Override
            public <R> CompletableFuture<List<R>> submitTogether(List<? extends Operation<R>> reads) {
                // Runs on another thread than the client's callbacks, because it blocks.
                return CompletableFuture.runAsync(() -> {
                            int delayMinutes = batchCount.incrementAndGet();
                            departures.stream()
                                    .map(departure -> client.submit(new Command.SetDelay(departure, delayMinutes)))
                                    .toList()
                                    .forEach(change -> change.join().getValue());
                        })
                        .thenCompose(_ -> client.submitTogether(reads));
            }
        });

        assertThat(new DepartureListEndpoint(delayingLister)
                        .readPage(new DepartureFilter(date, date, null), DeparturePage.FIRST_CURSOR, 1000)
                        .join()
                        .departures())
                .hasSize(departures.size())
                .allMatch(row -> row.delayMinutes() == 1);
    }

    @Test
    void listIncludesADepartureThatWasJustAcknowledged() {
        for (int index = 0; index < 9; index++) {
            loadAll(Stream.of(new DepartureId("fresh" + index, FIRST_DATE.plusYears(2))));

            JsonNode page = cluster.connect(1 + index % 3, null)
                    .get("/v1/departures?first_date=2092-01-01&last_date=2092-01-01")
                    .expectStatus(200);
            assertThat(page.get("departures").size()).isEqualTo(index + 1);
        }
    }

    @Test
    void aReadOfLargeRetiredDefinitionsIsBoundedInBytes() {
        LocalDate date = FIRST_DATE.plusYears(3);
        List<Stop> stops = IntStream.range(0, 128)
                .mapToObj(index -> new Stop("S" + index, "x".repeat(255)))
                .toList();
        List<DepartureDefinition> definitions = IntStream.range(100, 200)
                .mapToObj(index -> new DepartureDefinition(
                        new DepartureId("retired" + index, date),
                        stops,
                        List.of(Coach.createNumbered("1", "standard", 4))))
                .toList();
        for (DepartureDefinition definition : definitions) {
            client.submit(new Command.LoadDeparture(definition)).join().getValue();
            client.submit(new Command.SetSalesOpen(definition.id(), false))
                    .join()
                    .getValue();
            client.submit(new Command.RetireDeparture(definition.id(), 0))
                    .join()
                    .getValue();
        }
        DepartureFilter filter = new DepartureFilter(date, date, null);

        for (Long cursor = DeparturePage.FIRST_CURSOR; cursor != null; ) {
            DeparturePage page = client.submit(new Query.ListDepartures(filter, cursor))
                    .join()
                    .getValue();
            assertThat(page.departures()).hasSizeLessThanOrEqualTo(4);
            cursor = page.nextCursor();
        }
        assertThat(lister.listAll(filter).join().stream().map(DepartureSummary::decodeRetiredDefinition))
                .containsExactlyElementsOf(definitions);
        assertThat(cluster.connect(3, null)
                        .get("/v1/departures?limit=all&first_date=%s&last_date=%s".formatted(date, date))
                        .expectStatus(200)
                        .get("departures")
                        .size())
                .isEqualTo(definitions.size());
    }

    @Test
    void wholeListIsJsonInALocaleWithOtherDigits() throws Exception {
        Locale locale = Locale.getDefault(Locale.Category.FORMAT);
        Locale.setDefault(Locale.Category.FORMAT, Locale.forLanguageTag("ar-EG-u-nu-arab"));
        try {
            assertThat(cluster.connect(3, null)
                            .get("/v1/departures?limit=all")
                            .expectStatus(200)
                            .get("log_index")
                            .isIntegralNumber())
                    .isTrue();
        } finally {
            Locale.setDefault(Locale.Category.FORMAT, locale);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cursor=1",
                "limit=0",
                "limit=1001",
                "train=",
                "first_date=20900101",
                "last_date=%2B10000-01-01",
                "first_date=2090-01-02&last_date=2090-01-01"
            })
    void invalidParameterIsRefused(String query) {
        cluster.connect(1, null).get("/v1/departures?" + query).expectProblem(400, "invalid-request");
    }

    private static void loadAll(Stream<DepartureId> departures) {
        List<Stop> stops = List.of(new Stop("A", ""), new Stop("B", ""));
        List<Coach> coaches = List.of(Coach.createNumbered("1", "standard", 4));
        departures
                .map(id -> client.submit(new Command.LoadDeparture(new DepartureDefinition(id, stops, coaches))))
                .toList()
                .forEach(load -> load.join().getValue());
    }
}
