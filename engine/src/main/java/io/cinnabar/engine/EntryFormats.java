package io.cinnabar.engine;

import io.cinnabar.storage.LogEntry;

/** The {@link FormatVersion} of a log entry of any type. */
public final class EntryFormats {
    /** The version of an entry that changes no state. */
    public static final int NO_VERSION = 0;

    private EntryFormats() {}

    public static int getVersion(LogEntry entry) {
        return switch (entry.type()) {
            case COMMANDS -> CommandBatch.getFormatVersion(entry.payload());
            case SWEEP -> SweepEntry.getFormatVersion(entry.payload());
            default -> NO_VERSION;
        };
    }

    /** Returns whether only {@code cinnabar migrate} can execute the entry. */
    public static boolean needsConversion(LogEntry entry) {
        int version = getVersion(entry);
        return version != NO_VERSION && FormatVersion.needsConversion(version);
    }
}
