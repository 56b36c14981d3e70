package io.cinnabar.api.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.Nulls;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.json.JsonMapper;

/** Maps records to JSON objects with snake_case fields and no nulls. Null, unknown and repeated fields are errors. */
public final class Json {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .changeDefaultNullHandling(handling -> handling.withContentNulls(Nulls.FAIL))
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            // A blank string would otherwise be a null number or boolean.
            .withCoercionConfigDefaults(
                    coercion -> coercion.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
            .addModule(StrictStringDeserializer.createModule())
            .build();

    /** A string's object and array, and the references to it. */
    private static final int VALUE_OVERHEAD_BYTES = 64;

    private Json() {}

    /** For the constructor of a record: an absent field arrives as null, whatever the component declares. */
    public static void requireField(String name, @Nullable Object value) {
        if (value == null) {
            throw new IllegalArgumentException("field=%s is required".formatted(name));
        }
    }

    public static byte[] write(Object value) {
        return MAPPER.writeValueAsBytes(value);
    }

    /** Returns an upper estimate of the heap that {@link #read} returns. A list of short strings grows 13-fold. */
    static int estimateParsedBytes(byte[] json) {
        int valueCount = 1;
        for (byte character : json) {
            valueCount += character == ',' ? 1 : 0;
        }
        return 2 * json.length + VALUE_OVERHEAD_BYTES * valueCount;
    }

    /** Throws {@link IllegalArgumentException}, which names the invalid field but never quotes its value. */
    static <T> T read(byte[] json, Class<T> type) {
        T value;
        try {
            value = MAPPER.readValue(json, type);
            requireField("body", value);
            rejectNulls(json);
        } catch (JacksonException e) {
            throw new IllegalArgumentException(describeError(e));
        }
        return value;
    }

    /** A record cannot tell null from an absent field, whose default may select more than the client meant. */
    private static void rejectNulls(byte[] json) {
        // Only the literal has these bytes outside a string. Zero bytes mean UTF-16 or UTF-32.
        String bytes = new String(json, StandardCharsets.ISO_8859_1);
        if (!bytes.contains("null") && bytes.indexOf(0) < 0) {
            return;
        }
        try (JsonParser parser = MAPPER.createParser(json)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.VALUE_NULL) {
                    String pointer = parser.streamReadContext().pathAsPointer().toString();
                    throw new IllegalArgumentException("body%s is null; omit the field to get its default"
                            .formatted(pointer.replaceAll("/([0-9]+)", "[$1]").replace('/', '.')));
                }
            }
        }
    }

    private static String describeError(JacksonException error) {
        StringBuilder path = new StringBuilder("body");
        for (JacksonException.Reference step : error.getPath()) {
            path.append(step.getPropertyName() == null ? "[" + step.getIndex() + "]" : "." + step.getPropertyName());
        }
        return switch (error) {
            case UnrecognizedPropertyException e ->
                "%s is unknown; the fields are %s".formatted(path, e.getKnownPropertyIds());
            case ValueInstantiationException e ->
                path + ": " + Objects.requireNonNullElse(e.getCause(), e).getMessage();
            case MismatchedInputException e -> "%s must be %s".formatted(path, describeType(e.getTargetType()));
            default ->
                "%s is not valid JSON, repeats a field or has a number out of range, at %s"
                        .formatted(
                                path,
                                error.getLocation() == null
                                        ? "its end"
                                        : error.getLocation().offsetDescription());
        };
    }

    private static String describeType(@Nullable Class<?> type) {
        if (type != null && type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants());
        }
        return switch (type == null ? "" : type.getSimpleName()) {
            case "String" -> "a string of Unicode characters";
            case "Integer", "int" -> "an integer";
            case "Boolean", "boolean" -> "true or false";
            case "byte[]" -> "a base64 string";
            case "LocalDate" -> "a date, YYYY-MM-DD";
            case "Instant" -> "an RFC 3339 time";
            case "ArrayList", "List", "HashSet", "Set" -> "an array";
            default -> "one JSON object";
        };
    }
}
