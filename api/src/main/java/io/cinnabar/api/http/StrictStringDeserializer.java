package io.cinnabar.api.http;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Base64;
import java.util.function.Function;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.deser.std.StdDeserializer;
import tools.jackson.databind.module.SimpleModule;

/** Reads a value only from a JSON string in its one format. Jackson's deserializers read "0830" as a time in 1970. */
final class StrictStringDeserializer<T> extends StdDeserializer<T> {
    private final Function<String, T> converter;

    private StrictStringDeserializer(Class<T> type, Function<String, T> converter) {
        super(type);
        this.converter = converter;
    }

    static JacksonModule createModule() {
        return new SimpleModule()
                .addDeserializer(
                        String.class,
                        new StrictStringDeserializer<>(String.class, StrictStringDeserializer::requireUnicode))
                .addDeserializer(LocalDate.class, new StrictStringDeserializer<>(LocalDate.class, LocalDate::parse))
                .addDeserializer(Instant.class, new StrictStringDeserializer<>(Instant.class, Instant::parse))
                .addDeserializer(
                        byte[].class,
                        new StrictStringDeserializer<>(byte[].class, StrictStringDeserializer::decodeBase64));
    }

    @Override
    public T deserialize(JsonParser parser, DeserializationContext context) {
        if (!parser.hasToken(JsonToken.VALUE_STRING)) {
            return context.reportInputMismatch(this, "expected a string");
        }
        try {
            return converter.apply(parser.getString());
        } catch (IllegalArgumentException | DateTimeException e) {
            return context.reportInputMismatch(this, "the string has another format");
        }
    }

    private static String requireUnicode(String text) {
        for (int index = 0; index < text.length(); index += Character.charCount(text.codePointAt(index))) {
            if (Character.getType(text.codePointAt(index)) == Character.SURROGATE) {
                throw new IllegalArgumentException("text has an unpaired surrogate");
            }
        }
        return text;
    }

    /** Many encoders wrap lines. Padding is required, because it tells base64 from most plain words. */
    private static byte[] decodeBase64(String text) {
        String unwrapped = text.replace("\r", "").replace("\n", "");
        if (unwrapped.length() % 4 != 0) {
            throw new IllegalArgumentException("text has no padding");
        }
        return Base64.getDecoder().decode(unwrapped);
    }
}
