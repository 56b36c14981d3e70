package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.ApiClient.DATE;
import static io.cinnabar.api.endpoint.ApiClient.DEFINITION;
import static io.cinnabar.api.endpoint.ApiClient.formatLine;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A request means what it says, or is refused. */
class StrictInputTests {
    @TempDir
    static Path directory;

    private static ApiCluster cluster;
    private static ApiClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new ApiCluster(directory, 1, false);
        client = cluster.connect(1, null);
        client.loadDeparture("1");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "''", "' '", "[null]", "['null']", "0"})
    void lineNumbersThatAreNoListOfNumbersCancelNothing(String value) {
        String path = "/v1/bookings/"
                + buy(formatLine("1", ""), "")
                        .expectStatus(201)
                        .get("reference")
                        .asString();
        client.post(path + "/cancel", "{'expected_version': 1, 'line_numbers': %s}".formatted(value))
                .expectProblem(400, "invalid-request");
        client.post(path + "/erase-details", "{'expected_version': %s}".formatted(value))
                .expectProblem(400, "invalid-request");
        client.post(path + "/cancel", "{'expected_version': 1}").expectStatus(200);
    }

    @Test
    void aNullIsNamedInTheProblem() {
        assertThat(buy(formatLine("1", "'to': null"), "")
                        .expectProblem(400, "invalid-request")
                        .get("detail")
                        .asString())
                .startsWith("body.lines[0].to is null");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'train': '1', 'date': '2040-03-01T23:00:00.000Z'",
                "'train': '1', 'date': '2040-03-01T23:30:00'",
                "'train': '1', 'date': [2040, 3, 1]",
                "'train': 1, 'date': '2040-03-01'",
                "'train': true, 'date': '2040-03-01'",
                "'train': '1', 'date': '2040-03-01', 'to': '\\ud800'",
                "'train': '1', 'date': '2040-03-01', 'seat_count': 'null'",
                "'train': '1', 'date': '2040-03-01', 'seats': ''"
            })
    void aLineInAnotherFormatIsRefused(String fields) {
        buy("{" + fields + "}", "").expectProblem(400, "invalid-request");
    }

    @ParameterizedTest
    @ValueSource(strings = {"[65, 66]", "'Anne Mari'", "'Ada'", "7"})
    void detailsThatAreNotBase64AreRefused(String value) {
        buy(formatLine("1", ""), ", 'details': " + value).expectProblem(400, "invalid-request");
    }

    @Test
    void base64MayBeWrapped() {
        JsonNode receipt =
                buy(formatLine("1", ""), ", 'details': 'QW5u\\r\\nZQ==\\n'").expectStatus(201);
        assertThat(client.get("/v1/bookings/" + receipt.get("reference").asString())
                        .expectStatus(200)
                        .get("details")
                        .asString())
                .isEqualTo("QW5uZQ==");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'0830'", "830", "1.5", "'20400301'", "''", "'2040-03-01T08:30:00'"})
    void aTimeInAnotherFormatIsRefused(String value) {
        client.send(
                        "PUT",
                        "/v1/departures/2/" + DATE,
                        "{%s, 'sales_close_time': %s}".formatted(DEFINITION, value),
                        null)
                .expectProblem(400, "invalid-request");
    }

    @Test
    void escapesMustBeUtf8() {
        client.send("PUT", "/v1/departures/%D61/" + DATE, "{" + DEFINITION + "}", null)
                .expectProblem(400, "invalid-request");
        client.get("/v1/departures?train=%D61").expectProblem(400, "invalid-request");
        assertThat(client.get(client.loadDeparture("%C3%961"))
                        .expectStatus(200)
                        .get("train")
                        .asString())
                .isEqualTo("Ö1");
    }

    @Test
    void anExchangePairsLinesInTheOrderOfTheirNumbers() {
        client.loadDeparture("3");
        client.loadDeparture("4");
        String path = "/v1/bookings/%s/exchange"
                .formatted(buy(formatLine("3", "'to': 'OL'") + "," + formatLine("4", ""), "")
                        .expectStatus(201)
                        .get("reference")
                        .asString());
        String body = "{'expected_version': 1, 'lines': [%s, %s], 'line_numbers': "
                .formatted(formatLine("3", ""), formatLine("4", ""));

        client.post(path, body + "[1, 1]}").expectProblem(400, "invalid-request");
        assertThat(client.post(path, body + "[1, 0]}")
                        .expectStatus(200)
                        .get("added_lines")
                        .values())
                .map(line -> line.at("/to/code").asString())
                .containsExactly("BN", "OL");
    }

    private static ApiClient.Reply buy(String lines, String otherFields) {
        return client.post("/v1/bookings", "{'lines': [%s]%s}".formatted(lines, otherFields));
    }
}
