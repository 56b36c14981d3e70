package io.cinnabar.engine;

import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;

/** The {@link FormatVersion} of a log entry of any type. */
public final class EntryFormats {
    /** The version of an entry that changes no state. */
    public static final int NO_VERSION = 0;

    private EntryFormats() {}

    public static int getVersion(LogEntry entry) {
        return getVersion(entry.type(), entry.payload());
    }

    public static int getVersion(EntryType type, byte[] payload) {
        return switch (type) {
            case COMMANDS -> CommandBatch.getFormatVersion(payload);
            case SWEEP -> SweepEntry.getFormatVersion(payload);
            default -> NO_VERSION;
        };
    }

    /** Returns whether only {@code cinnabar migrate} can execute the entry. */
    public static boolean needsConversion(LogEntry entry) {
        int version = getVersion(entry);
        return version != NO_VERSION && FormatVersion.needsConversion(version);
    }
}
