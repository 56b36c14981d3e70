package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Limits;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A search for direct trains. A station is given by its code or its name, ignoring case and accents.
 *
 * @param departsAfter the earliest scheduled boarding time, inclusive
 * @param departsBefore the end of the interval, exclusive; at most {@link #MAX_INTERVAL} later
 * @param cursor that of the previous page, or null
 */
public record TripQuery(
        String from,
        String to,
        Instant departsAfter,
        Instant departsBefore,
        int limit,
        @Nullable String cursor) {
    public static final int MAX_LIMIT = Limits.MAX_AVAILABILITY_RANGES;
    public static final Duration DEFAULT_INTERVAL = Duration.ofDays(1);
    public static final Duration MAX_INTERVAL = Duration.ofDays(31);

    private static final Instant MAX_TIME = Instant.parse("+10000-12-31T00:00:00Z");

    public TripQuery {
        RequiredFields.checkNameLength("from", from);
        RequiredFields.checkNameLength("to", to);
        NamedInventory.checkCount("limit", limit, MAX_LIMIT);
        if (departsAfter.isBefore(Instant.EPOCH) || departsAfter.isAfter(MAX_TIME)) {
            throw new IllegalArgumentException(
                    "departsAfter=%s is outside the years 1970..10000".formatted(departsAfter));
        }
        if (!departsAfter.isBefore(departsBefore) || departsBefore.isAfter(departsAfter.plus(MAX_INTERVAL))) {
            throw new IllegalArgumentException("departsBefore=%s must be after departsAfter=%s, by at most %d days"
                    .formatted(departsBefore, departsAfter, MAX_INTERVAL.toDays()));
        }
        if (cursor != null) {
            TripIndex.Position.parse(cursor);
        }
    }

    /** Creates the query for the first page. */
    public TripQuery(String from, String to, Instant departsAfter, Instant departsBefore) {
        this(from, to, departsAfter, departsBefore, MAX_LIMIT, null);
    }

    public TripQuery withCursor(String nextCursor) {
        return new TripQuery(from, to, departsAfter, departsBefore, limit, nextCursor);
    }
}
