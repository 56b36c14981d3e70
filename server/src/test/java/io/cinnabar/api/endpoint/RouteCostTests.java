package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cinnabar.api.http.Route;
import java.lang.management.ManagementFactory;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Sends each route bodies in which one field of its schema fills the limit, and reads of the largest departure. */
class RouteCostTests {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final JsonNode DOCUMENT =
            new YAMLMapper().readTree(HttpApi.class.getResourceAsStream("openapi.yaml"));
    private static final String TRAIN = "large";
    private static final long MAX_FIXED_BYTES = 16 << 20;
    private static final long MAX_BYTES_PER_BYTE = 64;

    /** Is replaced by as many elements as the body's limit allows. */
    private static final String PLACEHOLDER = "\u0000";

    /** A body with a {@link #PLACEHOLDER}, and the source of the elements there. */
    private record Template(String text, String separator, IntFunction<String> elementFactory) {
        Template wrap(String prefix, String suffix) {
            return new Template(prefix + text + suffix, separator, elementFactory);
        }

        String fillBody(int maxBytes) {
            StringBuilder elements = new StringBuilder(elementFactory.apply(0));
            for (int index = 1; elements.length() + text.length() < maxBytes - 1024; index++) {
                elements.append(separator).append(elementFactory.apply(index));
            }
            return text.replace(PLACEHOLDER, elements);
        }
    }

    private final SoftAssertions softly = new SoftAssertions();
    private ApiClient api;
    private String reference;

    @Test
    void eachRouteAllocatesInProportionToItsRequestAndResponse(@TempDir Path directory) throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 1, false);
                HttpClient http = HttpClient.newHttpClient()) {
            api = cluster.connect(1, null);
            loadLargestDeparture();
            int bodyCount = 0;
            for (Route route : cluster.getRoutes()) {
                JsonNode operation = DOCUMENT.path("paths")
                        .path(route.path())
                        .path(route.method().toLowerCase(Locale.ROOT));
                JsonNode schema = resolve(operation.path("requestBody")).at("/content/application~1json/schema");
                if (route.method().equals("GET")) {
                    checkRequest(http, route, "", "");
                }
                for (Template template : schema.isMissingNode() ? List.<Template>of() : listTemplates(schema)) {
                    checkRequest(http, route, template.fillBody(route.maxBodyBytes()), template.text());
                    bodyCount++;
                }
            }
            assertThat(bodyCount).isGreaterThan(100);
            softly.assertAll();
        }
    }

    private void loadLargestDeparture() {
        String stops = joinElements(128, index -> "{'code': 'S%d', 'name': '%s'}".formatted(index, "n".repeat(255)));
        String coaches = joinElements(
                32,
                coach -> "{'label': 'C%d', 'travel_class': 'standard', 'seat_labels': [%s]}"
                        .formatted(
                                coach,
                                joinElements(
                                        256,
                                        seat -> "'%03d_%02d%s'".formatted(seat * 7 % 256, coach, "x".repeat(42)))));
        api.send(
                        "PUT",
                        "/v1/departures/%s/%s".formatted(TRAIN, ApiClient.DATE),
                        "{'stops': [%s], 'coaches': [%s]}".formatted(stops, coaches),
                        null)
                .expectStatus(201);
        String lines = joinElements(32, _ -> ApiClient.formatLine(TRAIN, ""));
        reference = api.post("/v1/bookings", "{'lines': [%s]}".formatted(lines))
                .expectStatus(201)
                .get("reference")
                .asString();
    }

    private void checkRequest(HttpClient http, Route route, String body, String description) throws Exception {
        String path = route.path()
                .replace("{train}", TRAIN)
                .replace("{date}", ApiClient.DATE)
                .replaceAll("\\{\\w+}", reference);
        HttpRequest request = HttpRequest.newBuilder(api.getBaseUri().resolve(path))
                .version(HttpClient.Version.HTTP_1_1)
                .method(route.method(), HttpRequest.BodyPublishers.ofString(body))
                .header("Content-Type", "application/json")
                .header("Idempotency-Key", UUID.randomUUID().toString())
                .build();
        long startBytes = measureServerAllocation();
        HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
        long allocatedBytes = measureServerAllocation() - startBytes;

        String name = "%s %s %s".formatted(route.method(), route.path(), description.replace(PLACEHOLDER, "..."));

        softly.assertThat(response.statusCode()).as(name).isLessThan(500);
        softly.assertThat(allocatedBytes)
                .as(name)
                .isLessThan(MAX_FIXED_BYTES + MAX_BYTES_PER_BYTE * (body.length() + response.body().length));
    }

    private static long measureServerAllocation() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().contains("http-"))
                .mapToLong(thread -> THREADS.getThreadAllocatedBytes(thread.threadId()))
                .sum();
    }

    /** Returns a template for each array, map and string within {@code node}. */
    private static List<Template> listTemplates(JsonNode node) {
        JsonNode schema = resolve(node);
        List<Template> templates = new ArrayList<>();
        if (schema.has("items")) {
            templates.add(new Template("[" + PLACEHOLDER + "]", ",", index -> createValue(schema.get("items"), index)));
            listTemplates(schema.get("items")).forEach(template -> templates.add(template.wrap("[", "]")));
        }
        JsonNode values = schema.path("additionalProperties");
        if (values.isObject()) {
            templates.add(new Template(
                    "{" + PLACEHOLDER + "}", ",", index -> "\"K%d\":%s".formatted(index, createValue(values, index))));
            listTemplates(values).forEach(template -> templates.add(template.wrap("{\"K\":", "}")));
        }
        if (schema.path("type").asString("").equals("string")) {
            templates.add(new Template("\"" + PLACEHOLDER + "\"", "", _ -> "AAAA"));
        }
        listProperties(schema).forEach((name, property) -> {
            String prefix = "{" + formatRequiredFields(schema, name, 0) + "\"" + name + "\":";
            listTemplates(property).forEach(template -> templates.add(template.wrap(prefix, "}")));
        });
        return templates;
    }

    /** Returns a small value. Its strings and numbers differ with {@code index}. */
    private static String createValue(JsonNode node, int index) {
        JsonNode schema = resolve(node);
        if (schema.has("enum")) {
            return schema.get("enum").get(0).toString();
        }
        return switch (schema.path("type").asString("object")) {
            case "array" -> "[" + createValue(schema.get("items"), index) + "]";
            case "string" ->
                "\"" + (schema.path("format").asString("").equals("date") ? ApiClient.DATE : "A" + index) + "\"";
            case "integer" -> String.valueOf(index + 1);
            case "boolean" -> "true";
            default -> "{" + formatRequiredFields(schema, "", index).replaceAll(",$", "") + "}";
        };
    }

    /** Each field ends with a comma. */
    private static String formatRequiredFields(JsonNode schema, String omittedName, int index) {
        Map<String, JsonNode> properties = listProperties(schema);
        return listParts(schema).stream()
                .flatMap(part -> part.path("required").valueStream())
                .map(JsonNode::asString)
                .filter(name -> !name.equals(omittedName))
                .distinct()
                .map(name -> "\"%s\":%s,"
                        .formatted(
                                name,
                                name.equals("train") ? '"' + TRAIN + '"' : createValue(properties.get(name), index)))
                .collect(Collectors.joining());
    }

    private static Map<String, JsonNode> listProperties(JsonNode schema) {
        Map<String, JsonNode> properties = new LinkedHashMap<>();
        listParts(schema).forEach(part -> part.path("properties").forEachEntry(properties::put));
        return properties;
    }

    private static List<JsonNode> listParts(JsonNode schema) {
        List<JsonNode> parts = new ArrayList<>(List.of(schema));
        schema.path("allOf").forEach(part -> parts.addAll(listParts(resolve(part))));
        return parts;
    }

    private static JsonNode resolve(JsonNode node) {
        return node.has("$ref")
                ? resolve(DOCUMENT.at(node.get("$ref").asString().substring(1)))
                : node;
    }

    private static String joinElements(int count, IntFunction<String> elementFactory) {
        return IntStream.range(0, count).mapToObj(elementFactory).collect(Collectors.joining(","));
    }
}
