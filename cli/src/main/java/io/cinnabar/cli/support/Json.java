package io.cinnabar.cli.support;

import com.fasterxml.jackson.annotation.JsonInclude;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** One-line JSON with the field names of the HTTP API. A class of its own, so that text output never loads Jackson. */
public final class Json {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .build();

    private Json() {}

    public static String format(Object value) {
        return MAPPER.writeValueAsString(value);
    }

    /** Returns one object with the fields of both arguments. */
    public static String formatMerged(Object first, Object second) {
        ObjectNode fields = MAPPER.valueToTree(first);
        return format(fields.setAll(MAPPER.<ObjectNode>valueToTree(second)));
    }
}
