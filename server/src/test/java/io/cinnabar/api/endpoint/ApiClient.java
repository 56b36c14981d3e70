package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls one replica, and validates every exchange against the OpenAPI document. Bodies use ' for ". */
final class ApiClient {
    static final String DATE = "2040-03-01";
    static final String DEFINITION = """
            'stops': [{'code': 'ZH', 'name': 'Zürich HB', 'departure_time': '2040-03-01T08:00:00Z'},
                      {'code': 'OL', 'name': 'Olten', 'pickup_allowed': false}, {'code': 'BN', 'name': 'Bern'}],
            'coaches': [{'label': 'A', 'travel_class': 'first', 'seat_labels': ['1', '2']},
                        {'label': 'B', 'travel_class': 'second', 'seat_labels': ['1', '2', '3', '4']}]
            """;

    record Reply(HttpResponse<String> response) {
        JsonNode expectStatus(int expectedStatus) {
            assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
            return JsonMapper.shared().readTree(response.body());
        }

        JsonNode expectProblem(int expectedStatus, String expectedType) {
            JsonNode problem = expectStatus(expectedStatus);
            assertThat(problem.get("type").asString())
                    .as(response.body())
                    .isEqualTo("urn:cinnabar:problem:" + expectedType);
            assertThat(problem.get("status").asInt()).isEqualTo(expectedStatus);
            return problem;
        }

        String getHeader(String name) {
            return response.headers().firstValue(name).orElse(null);
        }
    }

    private final HttpClient httpClient;
    private final URI baseUri;
    private final String token;
    private final Set<String> succeededOperations = ConcurrentHashMap.newKeySet();

    ApiClient(HttpClient httpClient, URI baseUri, String token) {
        this.httpClient = httpClient;
        this.baseUri = baseUri;
        this.token = token;
    }

    static String formatLine(String train, String fields) {
        return "{'train': '%s', 'date': '%s'%s}".formatted(train, DATE, fields.isEmpty() ? "" : ", " + fields);
    }

    /** Loads a departure with {@link #DEFINITION}, and returns its path. */
    String loadDeparture(String train) {
        String path = "/v1/departures/" + train + "/" + DATE;
        send("PUT", path, "{" + DEFINITION + "}", null).expectStatus(201);
        return path;
    }

    Reply get(String path) {
        return send("GET", path, null, null);
    }

    Reply post(String path, String body) {
        return send("POST", path, body, UUID.randomUUID().toString());
    }

    /** {@code headers} alternates names and values. */
    Reply send(String method, String path, String body, String key, String... headers) {
        String json = body == null ? null : body.replace('\'', '"');
        HttpRequest.Builder request = HttpRequest.newBuilder(baseUri.resolve(path))
                .timeout(Duration.ofSeconds(30))
                .method(
                        method,
                        json == null ? HttpRequest.BodyPublishers.noBody() : HttpRequest.BodyPublishers.ofString(json))
                .header("Content-Type", "application/json");
        if (headers.length > 0) {
            request.headers(headers);
        }
        if (key != null) {
            request.header("Idempotency-Key", key);
        }
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        HttpResponse<String> response = httpClient
                .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        String operation = OpenApiDocument.validateExchange(json, response);
        if (response.statusCode() < 300) {
            succeededOperations.add(operation);
        }
        return new Reply(response);
    }

    URI getBaseUri() {
        return baseUri;
    }

    Set<String> getSucceededOperations() {
        return succeededOperations;
    }
}
