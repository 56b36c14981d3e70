package io.cinnabar.protocol.inventory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The bookings of each departure, as a consumer derives them from an export and the events after it. It checks that each
 * event continues what it has, so a missed or repeated event throws {@link IllegalStateException}. Not thread-safe.
 */
public final class BookingProjection {
    /** A line without its departure and definition, whose replacement emits an event only if it changes the line. */
    public record Line(int lineNumber, int fromStop, int toStop, List<Seat> seats, LineTerms terms) {}

    /** A booking with its lines on one departure. */
    public record Share(int version, long expiryTime, Sale sale, List<Line> lines) {
        /** Requires a booking of a manifest or an export. */
        public static Share from(Booking booking) {
            return new Share(
                    booking.version(),
                    booking.expiryTime(),
                    booking.sale(),
                    booking.lines().stream()
                            .map(line -> new Line(
                                    line.lineNumber(), line.fromStop(), line.toStop(), line.seats(), line.terms()))
                            .toList());
        }
    }

    private final Map<Long, Map<BookingId, Share>> sharesBySegmentKey = new HashMap<>();
    private final boolean isFromExport;

    /** {@code isFromExport} is false if the events start with an empty cluster. */
    public BookingProjection(boolean isFromExport) {
        this.isFromExport = isFromExport;
    }

    /** Adds a row of an export. */
    public void addBooking(Booking booking) {
        getShares(booking.lines().get(0).departure().getSegmentKey())
                .put(booking.reference().id(), Share.from(booking));
    }

    /** Returns the rows of an export in the form of {@link #listAllLiveShares}. */
    public static Map<Long, Map<BookingId, Share>> groupShares(List<Booking> rows) {
        BookingProjection projection = new BookingProjection(true);
        rows.forEach(projection::addBooking);
        return projection.sharesBySegmentKey;
    }

    public void applyEvent(InventoryEvent event) {
        if (event instanceof InventoryEvent.BookingEvent change) {
            change.listDefinitions().stream()
                    .map(DefinitionKey::segmentKey)
                    .distinct()
                    .forEach(segmentKey -> applyChange(change, segmentKey));
        }
    }

    /** Returns the purchased bookings of a departure, and the holds that have not expired at {@code logTime}. */
    public Map<BookingId, Share> listLiveShares(long segmentKey, long logTime) {
        Map<BookingId, Share> shares = new HashMap<>(sharesBySegmentKey.getOrDefault(segmentKey, Map.of()));
        shares.values().removeIf(share -> share.expiryTime != 0 && share.expiryTime <= logTime);
        return shares;
    }

    /** Returns {@link #listLiveShares} of every departure that has any, by segment key. */
    public Map<Long, Map<BookingId, Share>> listAllLiveShares(long logTime) {
        Map<Long, Map<BookingId, Share>> shares = new HashMap<>();
        sharesBySegmentKey.keySet().forEach(segmentKey -> shares.put(segmentKey, listLiveShares(segmentKey, logTime)));
        shares.values().removeIf(Map::isEmpty);
        return shares;
    }

    private void applyChange(InventoryEvent.BookingEvent event, long segmentKey) {
        Map<BookingId, Share> shares = getShares(segmentKey);
        Share old = shares.get(event.id());
        List<Line> linesBefore = selectLines(event.linesBefore(), segmentKey);
        List<Line> linesAfter = selectLines(event.linesAfter(), segmentKey);
        // An export omits what has expired or retired by time, although its event may come later.
        boolean mayBeOmitted = isFromExport && event.type().isPerDeparture() && linesAfter.isEmpty();
        boolean continues = old == null
                ? linesBefore.isEmpty() || mayBeOmitted
                : old.lines.equals(linesBefore)
                        && event.version() == old.version + (event.type().isPerDeparture() ? 0 : 1);
        if (!continues) {
            throw new IllegalStateException("event=%s does not continue share=%s".formatted(event, old));
        }
        if (linesAfter.isEmpty()) {
            shares.remove(event.id());
        } else {
            shares.put(event.id(), new Share(event.version(), event.expiryTime(), event.sale(), linesAfter));
        }
    }

    private Map<BookingId, Share> getShares(long segmentKey) {
        return sharesBySegmentKey.computeIfAbsent(segmentKey, unused -> new HashMap<>());
    }

    private static List<Line> selectLines(List<InventoryEvent.Line> lines, long segmentKey) {
        return lines.stream()
                .filter(line -> line.definition().segmentKey() == segmentKey)
                .map(line -> new Line(line.lineNumber(), line.fromStop(), line.toStop(), line.seats(), line.terms()))
                .toList();
    }
}
