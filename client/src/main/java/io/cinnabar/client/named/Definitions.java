package io.cinnabar.client.named;

import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The definitions that one attempt at a request uses. A departure that is not loaded has no entry.
 *
 * @param repeatCount how many attempts in a row before this one used the same definitions
 */
record Definitions(Map<DepartureId, NameResolver> resolvers, int repeatCount) {
    Definitions(Map<DepartureId, NameResolver> resolvers) {
        this(resolvers, 0);
    }

    /** Counts a repeat, which needs a new request id: a definition that was replaced and then restored leaves a stored rejection under the old one. */
    Definitions follow(@Nullable Definitions previous) {
        return previous != null && previous.combineHashes() == combineHashes()
                ? new Definitions(resolvers, previous.repeatCount + 1)
                : this;
    }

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

    NamedReceipt describeReceipt(Receipt receipt) {
        return new NamedReceipt(
                receipt.reference().id().toString(),
                receipt.reference().toString(),
                receipt.status(),
                receipt.version(),
                toExpiryTime(receipt.status(), receipt.expiryTime()),
                describeLines(receipt.addedLines()));
    }

    /** Returns a hash of the definition hashes that does not depend on their order; 0 if there are none. */
    long combineHashes() {
        long combined = 0;
        for (NameResolver resolver : resolvers.values()) {
            combined += Hashes.hashId(1, resolver.getHash());
        }
        return combined;
    }

    private List<NamedLine> describeLines(List<BookedLine> lines) {
        return lines.stream()
                .map(line -> getResolver(line.departure()).describeLine(line))
                .toList();
    }

    private static @Nullable Instant toExpiryTime(BookingStatus status, long expiryTime) {
        return status == BookingStatus.HELD ? Instant.ofEpochMilli(expiryTime) : null;
    }
}
