package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A part of a definition that an operator and an import can change independently. */
public enum DefinitionPart {
    STOPS,
    COACHES,
    /** The times at which sales close and the departure retires. */
    SCHEDULE;

    /** Completes a part to a definition, whose hash is stable across releases. Changing it invalidates stored hashes. */
    private static final DepartureDefinition FILLER = new DepartureDefinition(
            new DepartureId("0", LocalDate.EPOCH),
            List.of(new Stop("0", ""), new Stop("1", "")),
            List.of(Coach.createNumbered("0", "0", 1)));

    /** Hashes the parts of definitions. Encoding seat labels is slow, and most departures have the same coaches. */
    public static final class Hasher {
        /** With the largest compositions, about 50 MB. */
        private static final int MAX_COMPOSITION_COUNT = 64;

        private final Map<List<Coach>, Integer> coachHashes = new HashMap<>();

        /** Returns the hash of each part, by ordinal. */
        public List<Integer> computeHashes(DepartureDefinition definition) {
            if (coachHashes.size() == MAX_COMPOSITION_COUNT) {
                coachHashes.clear();
            }
            return List.of(
                    STOPS.computeHash(definition),
                    coachHashes.computeIfAbsent(definition.coaches(), _ -> COACHES.computeHash(definition)),
                    SCHEDULE.computeHash(definition));
        }
    }

    public static int hashStops(List<Stop> stops) {
        return STOPS.computeHash(new DepartureDefinition(FILLER.id(), stops, FILLER.coaches()));
    }

    private int computeHash(DepartureDefinition definition) {
        return replaceParts(FILLER, Set.of(this), definition).computeHash();
    }

    /** Returns {@code base} with the {@code parts} of {@code source}. */
    public static DepartureDefinition replaceParts(
            DepartureDefinition base, Set<DefinitionPart> parts, DepartureDefinition source) {
        DepartureDefinition schedule = parts.contains(SCHEDULE) ? source : base;
        return new DepartureDefinition(
                base.id(),
                (parts.contains(STOPS) ? source : base).stops(),
                (parts.contains(COACHES) ? source : base).coaches(),
                schedule.salesCloseTime(),
                schedule.retireTime());
    }
}
