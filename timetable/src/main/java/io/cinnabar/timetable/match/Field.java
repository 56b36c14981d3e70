package io.cinnabar.timetable.match;

import com.dynatrace.hash4j.hashing.Hashing;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A part of a definition that the feed or an operator owns. Stored by ordinal. */
public enum Field {
    STOPS,
    COACHES,
    SALES_CLOSE_TIME,
    RETIRE_TIME;

    /** Completes a field to a definition, whose encoding is stable across releases. Changing it invalidates stored hashes. */
    private static final DepartureDefinition FILLER = new DepartureDefinition(
            new DepartureId("0", LocalDate.EPOCH),
            List.of(new Stop("0", ""), new Stop("1", "")),
            List.of(Coach.createNumbered("0", "0", 1)));

    /** Hashes the fields of definitions. Encoding seat labels is slow, and most departures have the same coaches. */
    public static final class Hasher {
        /** With the largest compositions, about 50 MB. */
        private static final int MAX_COMPOSITION_COUNT = 64;

        private final Map<List<Coach>, Long> coachHashes = new HashMap<>();

        public long computeHash(Field field, DepartureDefinition definition) {
            if (coachHashes.size() == MAX_COMPOSITION_COUNT) {
                coachHashes.clear();
            }
            return field == COACHES
                    ? coachHashes.computeIfAbsent(definition.coaches(), _ -> field.computeHash(definition))
                    : field.computeHash(definition);
        }
    }

    /** Returns {@code base} with the {@code fields} of {@code source}. */
    public static DepartureDefinition replaceFields(
            DepartureDefinition base, Set<Field> fields, DepartureDefinition source) {
        return new DepartureDefinition(
                base.id(),
                (fields.contains(STOPS) ? source : base).stops(),
                (fields.contains(COACHES) ? source : base).coaches(),
                (fields.contains(SALES_CLOSE_TIME) ? source : base).salesCloseTime(),
                (fields.contains(RETIRE_TIME) ? source : base).retireTime());
    }

    /** Returns the hash that a {@link V1Record} has, in which both times are one part. */
    int computeV1Hash(DepartureDefinition definition) {
        Set<Field> schedule = Set.of(SALES_CLOSE_TIME, RETIRE_TIME);
        return replaceFields(FILLER, schedule.contains(this) ? schedule : Set.of(this), definition)
                .computeHash();
    }

    private long computeHash(DepartureDefinition definition) {
        return Hashing.komihash5_0()
                .hashBytesToLong(DefinitionCodec.encode(replaceFields(FILLER, Set.of(this), definition)));
    }
}
