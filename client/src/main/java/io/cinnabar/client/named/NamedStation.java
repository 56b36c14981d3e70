package io.cinnabar.client.named;

import org.jspecify.annotations.Nullable;

/** A station at which a departure calls. {@code timeZone} is an IANA name, or null if none is set. */
public record NamedStation(
        String code, String name, @Nullable String timeZone) {}
