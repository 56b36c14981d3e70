package io.cinnabar.protocol.inventory;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A coach of one class. Seats or berths that are adjacent in {@code seatLabels} count as together.
 *
 * @param seatProperties the labels of the seats that have each property, such as OSDM's {@code WINDOW}; null if none
 * @param compartments the labels of each, which are adjacent in {@code seatLabels}; null if none
 */
public record Coach(
        String label,
        String travelClass,
        Kind kind,
        List<String> seatLabels,
        @Nullable Map<String, List<String>> seatProperties,
        @Nullable List<List<String>> compartments) {
    private static final Pattern PROPERTY = Pattern.compile("[A-Z][A-Z0-9_]{0,47}");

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
        Map<String, Integer> indexesByLabel = new HashMap<>(2 * seatLabels.size());
        for (String seatLabel : seatLabels) {
            Limits.checkLabel("seat label", seatLabel);
            if (indexesByLabel.put(seatLabel, indexesByLabel.size()) != null) {
                throw new IllegalArgumentException("coach=%s has seat label=%s twice".formatted(label, seatLabel));
            }
        }
        seatProperties =
                seatProperties == null ? null : normalizeProperties(label, seatLabels, indexesByLabel, seatProperties);
        compartments =
                compartments == null ? null : normalizeCompartments(label, seatLabels, indexesByLabel, compartments);
    }

    /** Creates a coach without properties and compartments. */
    public Coach(String label, String travelClass, Kind kind, List<String> seatLabels) {
        this(label, travelClass, kind, seatLabels, null, null);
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

    /** Returns whether a seat with {@code property} is sold only to a line that requires it. */
    public static boolean isRestricted(String property) {
        return property.startsWith("WHEELCHAIR");
    }

    public Coach withLabel(String newLabel) {
        return new Coach(newLabel, travelClass, kind, seatLabels, seatProperties, compartments);
    }

    public boolean hasLayout() {
        return seatProperties != null || compartments != null;
    }

    /** Returns the properties of a seat, in alphabetical order. */
    public List<String> listProperties(String seatLabel) {
        int seatIndex = seatProperties == null ? -1 : seatLabels.indexOf(seatLabel);
        return seatProperties == null || seatIndex < 0
                ? List.of()
                : seatProperties.entrySet().stream()
                        .filter(entry -> SeatSubset.getIndexes(entry.getValue()).get(seatIndex))
                        .map(Map.Entry::getKey)
                        .toList();
    }

    /** Returns the labels of a seat's compartment, or none. */
    public List<String> findCompartment(String seatLabel) {
        return compartments == null
                ? List.of()
                : compartments.stream()
                        .filter(labels -> labels.contains(seatLabel))
                        .findFirst()
                        .orElse(List.of());
    }

    /** Returns those properties of a seat that are {@link #isRestricted restricted}. */
    public List<String> listRestrictions(String seatLabel) {
        return listProperties(seatLabel).stream().filter(Coach::isRestricted).toList();
    }

    /**
     * Returns whether a passenger can stay on the seat with this label in {@code replacement}, which has it. It must have the same class,
     * kind and restricted properties, and the same compartment if the line {@link LineTerms#dependsOnCompartment}. A line does
     * not store what it required, so a gained restricted property would become its requirement.
     */
    public boolean isSeatKept(String seatLabel, Coach replacement, boolean dependsOnCompartment) {
        return losesNoGuarantee(seatLabel, replacement, dependsOnCompartment)
                && listRestrictions(seatLabel).containsAll(replacement.listRestrictions(seatLabel));
    }

    /** As {@link #isSeatKept}, but the seat may gain restricted properties, as it could before format version 8. */
    public boolean losesNoGuarantee(String seatLabel, Coach replacement, boolean dependsOnCompartment) {
        return travelClass.equals(replacement.travelClass)
                && kind == replacement.kind
                && replacement.listRestrictions(seatLabel).containsAll(listRestrictions(seatLabel))
                && (!dependsOnCompartment
                        || Set.copyOf(findCompartment(seatLabel))
                                .equals(Set.copyOf(replacement.findCompartment(seatLabel))));
    }

    static void checkProperty(String property) {
        if (!PROPERTY.matcher(property).matches()) {
            throw new IllegalArgumentException(
                    "seat property=%.64s is not a name of up to 48 capital letters, digits and underscores, such as WINDOW"
                            .formatted(property));
        }
    }

    /** Returns the indexes of {@code labels}, which must be distinct seats of the coach. */
    private static BitSet findIndexes(String coachLabel, Map<String, Integer> indexesByLabel, List<String> labels) {
        BitSet indexes = new BitSet();
        for (String seatLabel : labels) {
            int index = indexesByLabel.getOrDefault(seatLabel, -1);
            if (index < 0 || indexes.get(index)) {
                throw new IllegalArgumentException(
                        "a property or compartment of coach=%s has seat label=%.64s, which is unknown or repeated"
                                .formatted(coachLabel, seatLabel));
            }
            indexes.set(index);
        }
        return indexes;
    }

    private static @Nullable Map<String, List<String>> normalizeProperties(
            String label,
            List<String> seatLabels,
            Map<String, Integer> indexesByLabel,
            Map<String, List<String>> properties) {
        Limits.checkRange("seat property count", properties.size(), 0, Limits.MAX_SEAT_PROPERTIES);
        Map<String, List<String>> sorted = new TreeMap<>();
        properties.forEach((property, labels) -> {
            checkProperty(property);
            sorted.put(
                    property,
                    labels instanceof SeatSubset subset && subset.isSubsetOf(seatLabels)
                            ? subset
                            : new SeatSubset(seatLabels, findIndexes(label, indexesByLabel, labels)));
        });
        sorted.values().removeIf(List::isEmpty);
        return sorted.isEmpty() ? null : Collections.unmodifiableMap(sorted);
    }

    private static @Nullable List<List<String>> normalizeCompartments(
            String label,
            List<String> seatLabels,
            Map<String, Integer> indexesByLabel,
            List<List<String>> compartments) {
        findIndexes(
                label,
                indexesByLabel,
                compartments.stream().flatMap(List::stream).toList());
        Map<Integer, List<String>> byFirstIndex = new TreeMap<>();
        for (List<String> labels : compartments) {
            Limits.checkRange("seat count of a compartment", labels.size(), 1, Limits.MAX_BOOKED_SEATS_PER_DEPARTURE);
            BitSet indexes = findIndexes(label, indexesByLabel, labels);
            if (indexes.length() - indexes.nextSetBit(0) != labels.size()) {
                throw new IllegalArgumentException(
                        "compartment=%s of coach=%s has seats that are not adjacent in its seat labels"
                                .formatted(labels, label));
            }
            byFirstIndex.put(
                    indexes.nextSetBit(0), List.copyOf(seatLabels.subList(indexes.nextSetBit(0), indexes.length())));
        }
        return byFirstIndex.isEmpty() ? null : List.copyOf(byFirstIndex.values());
    }
}
