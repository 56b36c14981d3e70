package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Limits;
import org.jspecify.annotations.Nullable;

/** A JSON deserializer passes null for an absent field, whatever the component's declared nullness. */
final class RequiredFields {
    private static final int MAX_NAME_LENGTH = Limits.MAX_NAME_BYTES + "#128".length();

    private RequiredFields() {}

    static void check(String name, @Nullable Object value) {
        if (value == null) {
            throw new IllegalArgumentException("field=%s is required".formatted(name));
        }
    }

    /** Bounds the work of resolving {@code text}. The longest valid one is a stop's name with a call number. */
    static void checkNameLength(String name, @Nullable String text) {
        if (text != null && text.length() > MAX_NAME_LENGTH) {
            throw new IllegalArgumentException(
                    "field=%s has length=%d, which is above %d".formatted(name, text.length(), MAX_NAME_LENGTH));
        }
    }
}
