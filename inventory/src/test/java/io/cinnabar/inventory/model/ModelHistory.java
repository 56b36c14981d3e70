package io.cinnabar.inventory.model;

import static io.cinnabar.inventory.model.RejectedException.rejectIf;

import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The used ids and forwards of all departures, as docs/inventory.md describes them, without their limits. */
final class ModelHistory {
    private record Key(long segmentKey, BookingId id) {}

    /** {@code seller} is null if a retirement wrote it. */
    private record Forward(BookingReference reference, int version, String seller) {
        boolean isHiddenFrom(String retailer) {
            return retailer != null && !retailer.equals(seller);
        }
    }

    /** The largest number of departures that a booking had when its id was recorded. */
    private final Map<Key, Integer> departureCounts = new HashMap<>();

    /** The same for retirements, whose records outlast a timed id. */
    private final Map<Key, Integer> retiredDepartureCounts = new HashMap<>();

    private final Map<Key, Forward> forwards = new HashMap<>();

    void recordUse(BookingId id, Iterable<Long> segmentKeys, int departureCount) {
        segmentKeys.forEach(segmentKey -> departureCounts.merge(new Key(segmentKey, id), departureCount, Math::max));
    }

    void recordMove(Set<Long> oldKeys, Receipt receipt, String seller) {
        BookingReference reference = receipt.reference();
        if (!oldKeys.equals(Set.copyOf(listKeys(reference)))) {
            Forward forward = new Forward(reference, receipt.version(), seller);
            oldKeys.forEach(segmentKey -> forwards.put(new Key(segmentKey, reference.id()), forward));
            listKeys(reference).forEach(segmentKey -> forwards.replace(new Key(segmentKey, reference.id()), forward));
        }
    }

    void recordHoldChange(ModelBooking hold) {
        hold.coachMasks
                .keySet()
                .forEach(segmentKey ->
                        departureCounts.putIfAbsent(new Key(segmentKey, hold.id), hold.coachMasks.size()));
    }

    void recordRetirement(long segmentKey, ModelBooking booking) {
        if (booking.status == BookingStatus.PURCHASED) {
            retiredDepartureCounts.merge(new Key(segmentKey, booking.id), booking.coachMasks.size(), Math::max);
            if (booking.coachMasks.size() > 1) {
                forwards.putIfAbsent(
                        new Key(segmentKey, booking.id),
                        new Forward(booking.getReference(Set.of(segmentKey)), booking.version, null));
            }
        }
    }

    /** {@code retailer} is null for any other caller, as in the following methods. */
    void checkUnused(BookingId id, Set<Long> segmentKeys, long now, String retailer) {
        List<Long> keys = List.copyOf(segmentKeys);
        rejectIfMoved(id, keys, Cause.BOOKING_MOVED, retailer);
        rejectIf(
                findForward(id, keys).isPresent()
                        || findDepartureCount(id, keys, now).isPresent(),
                Cause.BOOKING_ENDED);
    }

    void checkNotMoved(BookingReference reference, String retailer) {
        rejectIfMoved(reference.id(), listKeys(reference), Cause.STALE_REFERENCE, retailer);
    }

    void checkNoForeignForward(BookingId id, long segmentKey, String retailer) {
        Forward forward = forwards.get(new Key(segmentKey, id));
        rejectIf(forward != null && forward.seller() != null && forward.isHiddenFrom(retailer), Cause.BOOKING_ENDED);
    }

    /** Returns whether a booking that was not found has ended, and had no departure beyond those of the reference. */
    boolean hasEndedWithin(BookingReference reference, long now) {
        List<Long> keys = listKeys(reference);
        return findForward(reference.id(), keys)
                .map(forward -> keys.containsAll(listKeys(forward.reference())))
                .or(() -> findDepartureCount(reference.id(), keys, now).map(count -> count <= keys.size()))
                .orElse(isExpired(reference.id(), now) && isIssued(reference));
    }

    private static boolean isExpired(BookingId id, long now) {
        return TimedIds.isTimed(id.high()) && now > TimedIds.getExpiryTime(id.high());
    }

    /** A reference that a caller builds from an id declares all coaches. */
    private static boolean isIssued(BookingReference reference) {
        return reference.keys().stream().noneMatch(key -> key.coachMask() == Parts.ALL_COACHES);
    }

    private void rejectIfMoved(BookingId id, List<Long> keys, Cause cause, String retailer) {
        Forward forward = findForward(id, keys).orElse(null);
        if (forward != null && !forward.isHiddenFrom(retailer) && !keys.containsAll(listKeys(forward.reference()))) {
            throw new RejectedException(
                    new Rejection(cause, Rejection.NO_LINE, forward.reference(), forward.version()));
        }
    }

    private Optional<Forward> findForward(BookingId id, List<Long> keys) {
        return keys.stream()
                .map(segmentKey -> forwards.get(new Key(segmentKey, id)))
                .filter(Objects::nonNull)
                .max(Comparator.comparingInt(Forward::version));
    }

    private Optional<Integer> findDepartureCount(BookingId id, List<Long> keys, long now) {
        return keys.stream()
                .map(segmentKey -> new Key(segmentKey, id))
                .flatMap(key -> Stream.of(
                        retiredDepartureCounts.get(key), isExpired(id, now) ? null : departureCounts.get(key)))
                .filter(Objects::nonNull)
                .max(Comparator.naturalOrder());
    }

    private static List<Long> listKeys(BookingReference reference) {
        return reference.keys().stream().map(BookingReference.Key::segmentKey).toList();
    }
}
