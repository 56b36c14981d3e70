package io.cinnabar.protocol.inventory;

import org.jspecify.annotations.Nullable;

/** Who may share a single-gender compartment. Stored by ordinal. */
public enum Gender {
    LADIES,
    MEN;

    /** Returns 0 for null, which stands for a mixed compartment. */
    @SuppressWarnings("EnumOrdinal") // The ordinal is the encoding.
    public static int toCode(@Nullable Gender gender) {
        return gender == null ? 0 : gender.ordinal() + 1;
    }

    public static @Nullable Gender fromCode(int code) {
        Limits.checkRange("gender", code, 0, values().length);
        return code == 0 ? null : values()[code - 1];
    }
}
