package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.DepartureState;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Precedes the import source of a departure whose sales an import has closed only in order to replace it.
 *
 * @param neighborHash of the departures on its dates and the adjacent ones at that time
 */
public record SuspensionMarker(long importId, long neighborHash) {
    private static final String PREFIX = "suspended ";
    private static final Pattern FORMAT = Pattern.compile(PREFIX + "([0-9a-f]{16}) ([0-9a-f]{16}) ");

    /** Returns null unless a departure with {@code state} is suspended, and no operator has opened it since. */
    public static @Nullable SuspensionMarker find(DepartureState state) {
        if (state.status() != DepartureState.Status.WITHDRAWN
                && !(state.status() == DepartureState.Status.CLOSED && state.removedFromTimetable())) {
            return null;
        }
        Matcher fields = FORMAT.matcher(state.importSource());
        return fields.lookingAt()
                ? new SuspensionMarker(
                        HexFormat.fromHexDigitsToLong(fields.group(1)), HexFormat.fromHexDigitsToLong(fields.group(2)))
                : null;
    }

    public static String removeFrom(String source) {
        Matcher fields = FORMAT.matcher(source);
        return fields.lookingAt() ? source.substring(fields.end()) : source;
    }

    public String prependTo(String source) {
        return PREFIX + "%016x %016x ".formatted(importId, neighborHash) + source;
    }
}
