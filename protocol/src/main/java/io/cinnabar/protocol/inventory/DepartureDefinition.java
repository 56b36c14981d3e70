package io.cinnabar.protocol.inventory;

import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stops and coaches of a departure.
 *
 * @param salesCloseTime the log time from which no seat is sold; null to sell each stop until the train leaves it
 * @param retireTime the log time from which the departure and its bookings no longer exist, but not before the train
 *     has arrived; null for never
 */
public record DepartureDefinition(
        DepartureId id,
        List<Stop> stops,
        List<Coach> coaches,
        @Nullable Instant salesCloseTime,
        @Nullable Instant retireTime) {
    /** In place of a {@link #computeHash definition hash}: the request is valid for any definition. */
    public static final int ANY_HASH = 0;

    public DepartureDefinition {
        Limits.checkRange("stop count", stops.size(), 2, Limits.MAX_STOPS);
        Limits.checkRange("coach count", coaches.size(), 1, Limits.MAX_COACHES);
        stops = List.copyOf(stops);
        coaches = List.copyOf(coaches);
        salesCloseTime = DefinitionCodec.normalizeTime("salesCloseTime", salesCloseTime);
        retireTime = DefinitionCodec.normalizeTime("retireTime", retireTime);
        Set<String> properties = new HashSet<>();
        Set<String> distinctLabels = new HashSet<>();
        for (Coach coach : coaches) {
            if (!distinctLabels.add(coach.label())) {
                throw new IllegalArgumentException(
                        "departure=%s has coach label=%s twice".formatted(id, coach.label()));
            }
            if (coach.seatProperties() != null) {
                properties.addAll(coach.seatProperties().keySet());
            }
        }
        Limits.checkRange("seat property count", properties.size(), 0, Limits.MAX_SEAT_PROPERTIES);
    }

    /** Creates a departure that neither closes nor retires by itself. */
    public DepartureDefinition(DepartureId id, List<Stop> stops, List<Coach> coaches) {
        this(id, stops, coaches, null, null);
    }

    /** Returns the distinct classes in order of their first coach. A class index is an index in this list. */
    public List<String> getClasses() {
        return coaches.stream().map(Coach::travelClass).distinct().toList();
    }

    /** Returns whether a coach has seat properties or compartments. */
    public boolean hasLayout() {
        return coaches.stream().anyMatch(Coach::hasLayout);
    }

    /** Returns the index of the first stop with {@code code} at or after {@code startIndex}, or -1. */
    public int findStop(String code, int startIndex) {
        for (int stopIndex = startIndex; stopIndex < stops.size(); stopIndex++) {
            if (stops.get(stopIndex).code().equals(code)) {
                return stopIndex;
            }
        }
        return -1;
    }

    public @Nullable Seat findSeat(String coachLabel, String seatLabel) {
        for (int coachIndex = 0; coachIndex < coaches.size(); coachIndex++) {
            if (coaches.get(coachIndex).label().equals(coachLabel)) {
                int seatIndex = coaches.get(coachIndex).seatLabels().indexOf(seatLabel);
                return seatIndex < 0 ? null : new Seat(coachIndex, seatIndex);
            }
        }
        return null;
    }

    /**
     * Returns the definition hash, never {@link #ANY_HASH}. A caller that resolves names to indexes with a cached
     * definition puts it in requests and compares it in results, and so detects that the definition was replaced.
     */
    public int computeHash() {
        byte[] encoded = DefinitionCodec.encode(this);
        return DefinitionCodec.computeHash(encoded, 0, encoded.length);
    }
}
