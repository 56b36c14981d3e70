package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConditionalRequestTests {
    private static final String BODY = "{" + ApiClient.DEFINITION + "}";

    private static ApiCluster cluster;

    private final ApiClient client = cluster.connect(1, null);
    private final String train = UUID.randomUUID().toString();
    private final String path = client.loadDeparture(train);

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new ApiCluster(directory, 3, false);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "PUT | `` | {'stops': [{'code': 'A'}, {'code': 'B'}], 'coaches': [{'label': '1', 'travel_class': 'c', 'seat_labels': ['1']}]}",
                "PUT | /sales | {'open': true}",
                "PUT | /delay | {'minutes': 5}",
                "POST | /block-seats | {'seats': [{'coach': 'A', 'seat': '1'}]}",
                "DELETE | `` |"
            })
    void aCommandNeedsTheCurrentTagAndItsRetryGetsTheFirstResult(String method, String suffix, String body) {
        String staleTag = readTag();
        client.send("PUT", path + "/sales", "{'open': false}", null).expectStatus(200);
        String tag = readTag();

        client.send(method, path + suffix, body, null, "If-Match", staleTag).expectProblem(412, "precondition-failed");
        assertThat(readTag()).isEqualTo(tag);

        client.send(method, path + suffix, body, train, "If-Match", tag).expectStatus(200);
        assertThat(readTag()).isNotEqualTo(tag);
        cluster.connect(2, null)
                .send(method, path + suffix, body, train, "If-Match", tag)
                .expectStatus(200);
        client.send(method, path + suffix, body, train, "If-Match", staleTag)
                .expectProblem(422, "idempotency-key-reused");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "If-Match | * | 200 | 200",
                "If-Match | \"a,b\" , ,TAG | 200 | 200",
                "If-Match | W/TAG | 412 | 412",
                "If-Match | \"12345\" | 412 | 412",
                "If-Match | 12345 | 400 | 400",
                "If-Match | TAG TAG | 400 | 400",
                "If-None-Match | '' | 400 | 400",
                "If-None-Match | * | 304 | 412",
                "If-None-Match | W/TAG | 304 | 412",
                "If-None-Match | \"12345\" | 200 | 200",
                "If-Unmodified-Since | Sat, 01 Jan 2000 00:00:00 GMT | 200 | 400"
            })
    void fieldsAreEvaluatedOrRefused(String name, String template, int expectedGetStatus, int expectedPutStatus) {
        String value = template.replace("TAG", readTag());
        client.send("GET", path, null, null, name, value).expectStatus(expectedGetStatus);
        client.send("PUT", path, BODY, null, name, value).expectStatus(expectedPutStatus);
    }

    @Test
    void anAbsentDepartureMatchesNoTag() {
        String absent = path.replace(train, train + "x");
        client.send("PUT", absent, BODY, null, "If-Match", "*").expectStatus(412);
        client.send("DELETE", absent, null, null, "If-Match", "*").expectStatus(404);
        client.send("PUT", absent, BODY, null, "If-None-Match", "*").expectStatus(201);
    }

    @Test
    void aSaleRefusesAPreconditionAndKeepsTheTag() {
        String tag = readTag();
        String body = "{'lines': [" + ApiClient.formatLine(train, "") + "]}";
        client.send("POST", "/v1/bookings", body, train, "If-Match", tag).expectProblem(400, "invalid-request");
        client.send("POST", "/v1/bookings", body, train).expectStatus(201);
        assertThat(readTag()).isEqualTo(tag);
    }

    @Test
    void whatGetReturnsCanBePutBackButDoesNotOpenSales() {
        String open = client.get(path).response().body();
        assertThat(client.send("PUT", path, open, null)
                        .expectStatus(200)
                        .get("change")
                        .asString())
                .isEqualTo("UNCHANGED");
        client.send("PUT", path + "/sales", "{'open': false}", null).expectStatus(200);
        client.send("PUT", path, open, null).expectProblem(409, "sales-open-mismatch");
        client.send("PUT", path, client.get(path).response().body(), null).expectStatus(200);
    }

    @Test
    void oneOfConcurrentEditsWithTheSameTagSucceeds() {
        String tag = readTag();
        List<CompletableFuture<ApiClient.Reply>> edits = IntStream.range(0, 12)
                .mapToObj(index -> CompletableFuture.supplyAsync(() -> cluster.connect(1 + index % 3, null)
                        .send("PUT", path, BODY.replace("Bern", "Bern " + index), null, "If-Match", tag)))
                .toList();
        assertThat(edits)
                .map(edit -> edit.join().response().statusCode())
                .containsOnly(200, 412)
                .containsOnlyOnce(200);
    }

    private String readTag() {
        return client.get(path).getHeader("etag");
    }
}
