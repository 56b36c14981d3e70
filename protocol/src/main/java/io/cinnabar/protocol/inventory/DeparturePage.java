package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ResultCode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of the list of departures. It may be empty although more follow.
 *
 * @param nextCursor the cursor of the next page, or null on the last page. A departure's segment key is also a cursor:
 *     that of a page that starts with it.
 */
public record DeparturePage(
        List<DepartureSummary> departures, @Nullable Long nextCursor) {
    public static final long FIRST_CURSOR = 0;

    /** Reads the result of a scan: the next key if there is one, then one sized result per segment. */
    static DeparturePage read(ByteReader reader) {
        Long nextCursor = reader.readBoolean() ? reader.readLong() : null;
        List<DepartureSummary> departures = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            reader.skip(Integer.BYTES);
            ResultCode.read(reader);
            if (reader.readBoolean()) {
                departures.add(DepartureSummary.read(reader));
            }
        }
        return new DeparturePage(List.copyOf(departures), nextCursor);
    }
}
