package io.cinnabar.timetable.gtfs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinnabar.protocol.inventory.Limits;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.UUID;
import java.util.regex.Pattern;

/** Fits a feed's unbounded text into the inventory's limits. */
final class Labels {
    private static final Pattern LINE_BREAKS = Pattern.compile("\\p{Cc}+");

    private Labels() {}

    /** Returns {@code text}, or if that is too long its start and a checksum, which keeps distinct texts distinct. */
    static String toLabel(String text) {
        String label = toName(text);
        if (label.getBytes(UTF_8).length <= Limits.MAX_LABEL_BYTES) {
            return label;
        }
        String suffix =
                "~" + UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString().substring(0, 8);
        return truncate(label, Limits.MAX_LABEL_BYTES - suffix.length()) + suffix;
    }

    /** Returns {@code text} as one line , truncated if it is too long. */
    static String toName(String text) {
        return truncate(LINE_BREAKS.matcher(text).replaceAll(" "), Limits.MAX_NAME_BYTES);
    }

    private static String truncate(String text, int maxBytes) {
        CharBuffer characters = CharBuffer.wrap(text);
        UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(maxBytes), true);
        return text.substring(0, characters.position());
    }
}
