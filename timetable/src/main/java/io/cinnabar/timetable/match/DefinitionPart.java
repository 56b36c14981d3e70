package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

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

    /** Returns the hash of each part, by ordinal. */
    public static List<Integer> computeHashes(DepartureDefinition definition) {
        return Stream.of(values())
                .map(part -> replaceParts(FILLER, Set.of(part), definition).computeHash())
                .toList();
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
