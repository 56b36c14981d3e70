package io.cinnabar.api.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Checks real exchanges against {@code openapi.yaml}. */
public final class OpenApiDocument {
    private static final String LOCATION = "classpath:io/cinnabar/api/endpoint/openapi.yaml";
    private static final JsonNode ROOT = new YAMLMapper().readTree(HttpApi.class.getResourceAsStream("openapi.yaml"));
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDialect(Dialects.getOpenApi31());

    private OpenApiDocument() {}

    /** Returns the description of each type URI. */
    public static Map<String, String> listProblemTypes() {
        Map<String, String> types = new HashMap<>();
        ROOT.at("/components/schemas/ProblemType/oneOf")
                .forEach(type -> types.put(
                        type.get("const").asString(), type.get("description").asString()));
        return types;
    }

    /** Returns "METHOD path role" for each operation. */
    static List<String> listOperations() {
        List<String> operations = new ArrayList<>();
        ROOT.get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (!method.equals("parameters")) {
                        String role = operation.at("/security/0/token/0").asString("null");
                        operations.add(
                                method.toUpperCase(Locale.ROOT) + " " + path + " " + role.toUpperCase(Locale.ROOT));
                    }
                }));
        return operations;
    }

    /** Returns "METHOD path" for each operation that lists the role retail. */
    static List<String> listRetailOperations() {
        return listOperations().stream()
                .map(operation -> operation.split(" ", -1))
                .filter(fields -> ROOT.get("paths")
                        .get(fields[1])
                        .get(fields[0].toLowerCase(Locale.ROOT))
                        .at("/security/1/token/0")
                        .asString("")
                        .equals("retail"))
                .map(fields -> fields[0] + " " + fields[1])
                .toList();
    }

    /** Validates the response, and the request's body if it was accepted. Returns the operation's "METHOD path". */
    static String validateExchange(String requestBody, HttpResponse<String> response) {
        String path = ROOT.get("paths").propertyNames().stream()
                .filter(template -> response.uri().getRawPath().matches(template.replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow();
        String method = response.request().method();
        String operation = "/paths/" + escapePointer(path) + "/" + method.toLowerCase(Locale.ROOT);
        if (response.statusCode() == 304) {
            assertThat(ROOT.at(operation + "/responses").has("304")).isTrue();
            return method + " " + path;
        }
        boolean isSuccess = response.statusCode() < 300;
        if (isSuccess && requestBody != null) {
            validateJson(operation + "/requestBody/content/application~1json/schema", requestBody);
        }
        String declared = operation + "/responses/" + (isSuccess ? response.statusCode() : "default");
        if (ROOT.at(declared).has("$ref")) {
            declared = ROOT.at(declared).get("$ref").asString().substring(1);
        }
        String mediaType =
                response.headers().firstValue("content-type").orElseThrow().replaceAll(";.*", "");
        String schema = declared + "/content/" + escapePointer(mediaType) + "/schema";
        assertThat(ROOT.at(schema).isMissingNode()).as("%s is missing", schema).isFalse();
        if (mediaType.endsWith("json")) {
            validateJson(schema, response.body());
        }
        return method + " " + path;
    }

    private static void validateJson(String pointer, String json) {
        String fragment = URLEncoder.encode(pointer, UTF_8).replace("%2F", "/").replace("%7E", "~");
        assertThat(SCHEMAS.getSchema(SchemaLocation.of(LOCATION + "#" + fragment))
                        .validate(
                                json,
                                InputFormat.JSON,
                                context -> context.executionConfig(config -> config.formatAssertionsEnabled(true))))
                .as("errors against %s", pointer)
                .isEmpty();
    }

    private static String escapePointer(String name) {
        return name.replace("/", "~1");
    }
}
