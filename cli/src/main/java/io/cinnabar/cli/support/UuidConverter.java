package io.cinnabar.cli.support;

import java.util.UUID;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Accepts only the canonical form. {@link UUID#fromString} pads and truncates groups, so different texts could be one id. */
public final class UuidConverter implements ITypeConverter<UUID> {
    /** Throws {@link IllegalArgumentException} for any other form. */
    public static UUID parseUuid(String text) {
        UUID id = UUID.fromString(text);
        if (!id.toString().equalsIgnoreCase(text)) {
            throw new IllegalArgumentException("id=%s is not a UUID of 8-4-4-4-12 digits".formatted(text));
        }
        return id;
    }

    @Override
    public UUID convert(String text) {
        try {
            return parseUuid(text);
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }
}
