package io.cinnabar.client.named;

import org.jspecify.annotations.Nullable;

/** A JSON deserializer passes null for an absent field, whatever the component's declared nullness. */
final class RequiredFields {
    private RequiredFields() {}

    static void check(String name, @Nullable Object value) {
        if (value == null) {
            throw new IllegalArgumentException("field=%s is required".formatted(name));
        }
    }
}
