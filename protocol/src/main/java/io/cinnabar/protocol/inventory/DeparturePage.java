package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ScanPage;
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

    /** Reads the result of a scan: whether another page follows, its key, then one sized result per segment. */
    static DeparturePage read(ByteReader reader) {
        boolean hasNextPage = reader.readBoolean();
        long nextKey = reader.readLong();
        return new DeparturePage(ScanPage.readRows(reader, DeparturePage::readSegment), hasNextPage ? nextKey : null);
    }

    static List<DepartureSummary> readSegment(ByteReader reader) {
        return reader.readBoolean() ? List.of(DepartureSummary.read(reader, true)) : List.of();
    }
}
