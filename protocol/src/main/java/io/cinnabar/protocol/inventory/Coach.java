package io.cinnabar.protocol.inventory;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A coach of one class. Seats or berths that are adjacent in {@code seatLabels} count as together. */
public record Coach(String label, String travelClass, Kind kind, List<String> seatLabels) {
    /** What the coach's labels name. Both kinds are sold alike. */
    public enum Kind {
        SEATS,
        BERTHS
    }

    public Coach {
        Limits.checkLabel("coach label", label);
        Limits.checkLabel("travelClass", travelClass);
        Limits.checkRange("seat count", seatLabels.size(), 1, Limits.MAX_SEATS_PER_COACH);
        seatLabels = List.copyOf(seatLabels);
        Set<String> distinctLabels = new HashSet<>(2 * seatLabels.size());
        for (String seatLabel : seatLabels) {
            Limits.checkLabel("seat label", seatLabel);
            if (!distinctLabels.add(seatLabel)) {
                throw new IllegalArgumentException("coach=%s has seat label=%s twice".formatted(label, seatLabel));
            }
        }
    }

    /** Creates a coach of seats labelled 1 to {@code seatCount}. */
    public static Coach createNumbered(String label, String travelClass, int seatCount) {
        Limits.checkRange("seatCount", seatCount, 1, Limits.MAX_SEATS_PER_COACH);
        return new Coach(
                label,
                travelClass,
                Kind.SEATS,
                IntStream.rangeClosed(1, seatCount).mapToObj(Integer::toString).toList());
    }
}
