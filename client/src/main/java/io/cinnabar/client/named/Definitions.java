package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Rejection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The definitions that one attempt at a request uses. A departure that is not loaded has no entry. */
record Definitions(Map<DepartureId, NameResolver> resolvers) {
    NameResolver getResolver(DepartureId departure) {
        NameResolver resolver = resolvers.get(departure);
        if (resolver == null) {
            throw new UnresolvedNameException(
                    Rejection.Cause.DEPARTURE_NOT_FOUND,
                    "departure=%s is not loaded, or is retired".formatted(departure));
        }
        return resolver;
    }

    List<LineRequest> resolveLines(List<NamedLineRequest> lines) {
        List<LineRequest> resolved = new ArrayList<>(lines.size());
        for (NamedLineRequest line : lines) {
            try {
                resolved.add(getResolver(line.toRange().toDepartureId()).resolveLine(line));
            } catch (UnresolvedNameException e) {
                throw new UnresolvedNameException(e.getRejection().withLineIndex(resolved.size()));
            }
        }
        return resolved;
    }

    /** Returns whether the indexes of all lines of {@code booking} refer to these definitions. */
    boolean canDescribe(Booking booking) {
        return booking.lines().stream().allMatch(line -> {
            NameResolver resolver = resolvers.get(line.departure());
            return resolver != null && resolver.getHash() == line.definitionHash();
        });
    }

    NamedBooking describeBooking(Booking booking) {
        return new NamedBooking(
                booking.reference().id().toString(),
                booking.reference().toString(),
                booking.status(),
                booking.version(),
                toExpiryTime(booking.status(), booking.expiryTime()),
                describeLines(booking.lines()),
                booking.details());
    }

    private List<NamedLine> describeLines(List<BookedLine> lines) {
        return lines.stream()
                .map(line -> getResolver(line.departure()).describeLine(line))
                .toList();
    }

    static @Nullable Instant toExpiryTime(BookingStatus status, long expiryTime) {
        return status == BookingStatus.HELD ? Instant.ofEpochMilli(expiryTime) : null;
    }
}
