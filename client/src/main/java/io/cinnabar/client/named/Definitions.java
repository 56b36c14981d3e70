package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The definitions that one attempt at a request uses. A departure that is not loaded has no entry.
 *
 * @param replacedDepartures those whose definition the attempt has found not to be the current one
 */
record Definitions(Map<DepartureId, NameResolver> resolvers, Set<DepartureId> replacedDepartures) {
    Definitions(Map<DepartureId, NameResolver> resolvers) {
        this(resolvers, ConcurrentHashMap.newKeySet());
    }

    static NamedRejection describeAbsence(DepartureId departure) {
        return new NamedRejection(
                Rejection.Cause.DEPARTURE_NOT_FOUND, "departure=%s is not loaded, or is retired".formatted(departure));
    }

    NameResolver getResolver(DepartureId departure) {
        NameResolver resolver = resolvers.get(departure);
        if (resolver == null) {
            throw new UnresolvedNameException(describeAbsence(departure));
        }
        return resolver;
    }

    /** {@code range} is sellable in these definitions, so any rejection of it means that another one is current. */
    boolean isCurrent(LegRange range, Result<Availability> result) {
        return result.isAccepted()
                && result.getValue().definitionHash()
                        == getResolver(range.departure()).getHash();
    }

    /** Returns whether the indexes of all lines of {@code booking} refer to these definitions. */
    boolean canDescribe(Booking booking) {
        return booking.lines().stream().allMatch(line -> {
            NameResolver resolver = resolvers.get(line.departure());
            return resolver != null && resolver.getHash() == line.definitionHash();
        });
    }

    NamedBooking describeBooking(Booking booking) {
        return NamedBooking.from(booking, describeLines(booking.lines()));
    }

    List<NamedLine> describeLines(List<BookedLine> lines) {
        return lines.stream()
                .map(line -> getResolver(line.departure()).describeLine(line))
                .toList();
    }

    static @Nullable Instant toExpiryTime(BookingStatus status, long expiryTime) {
        return status == BookingStatus.HELD ? Instant.ofEpochMilli(expiryTime) : null;
    }
}
