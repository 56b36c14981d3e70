package io.cinnabar.timetable.rollingstock;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.timetable.csv.CsvRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the seat properties and compartments of a layout's row. */
final class LayoutColumns {
    /** Such as {@code SILENCE; WINDOW=1A..12A 1D..12D}. A name without labels applies to all seats of the row. */
    static final String PROPERTIES = "properties";

    /** Divides the seats of the row into compartments of this size. */
    static final String COMPARTMENT_SIZE = "compartment_size";

    private LayoutColumns() {}

    /** Returns {@code coach} with the properties and compartments of {@code earlier}, which has the earlier rows, and of {@code row}. */
    static Coach applyColumns(Coach coach, @Nullable Coach earlier, List<String> rowLabels, CsvRow row) {
        Map<String, List<String>> properties =
                new HashMap<>(earlier == null ? Map.of() : requireNonNullElse(earlier.seatProperties(), Map.of()));
        for (String item : row.getText(PROPERTIES).split(";", -1)) {
            String[] parts = item.split("=", 2);
            if (!CsvRow.stripSpaces(item).isEmpty()) {
                List<String> labels = parts.length == 1 ? rowLabels : SeatLabels.parse(row, PROPERTIES, parts[1]);
                if (labels.isEmpty()) {
                    throw row.createError(PROPERTIES, "has no seat label after '='");
                }
                properties.merge(
                        CsvRow.stripSpaces(parts[0]).toUpperCase(Locale.ROOT),
                        labels,
                        (first, second) ->
                                Stream.concat(first.stream(), second.stream()).toList());
            }
        }
        requireNoSeatLabel(properties.keySet(), coach, row);
        List<List<String>> compartments =
                new ArrayList<>(earlier == null ? List.of() : requireNonNullElse(earlier.compartments(), List.of()));
        compartments.addAll(readCompartments(rowLabels, row));
        try {
            return new Coach(
                    coach.label(), coach.travelClass(), coach.kind(), coach.seatLabels(), properties, compartments);
        } catch (IllegalArgumentException e) {
            throw row.createError(
                    PROPERTIES,
                    "is not of the form SILENCE; WINDOW=1 4 5..8: "
                            + String.valueOf(e.getMessage()).replace("coach=layout", "the layout"));
        }
    }

    /** A semicolon also separates seat labels, so {@code WHEELCHAIR=A1; A2} would define the property {@code A2}. */
    private static void requireNoSeatLabel(Set<String> propertyNames, Coach coach, CsvRow row) {
        for (String label : coach.seatLabels()) {
            if (propertyNames.contains(label.toUpperCase(Locale.ROOT))) {
                throw row.createError(
                        PROPERTIES,
                        "uses seat label=%s of the layout as a property name; separate the labels of a property with spaces"
                                .formatted(label));
            }
        }
    }

    private static List<List<String>> readCompartments(List<String> rowLabels, CsvRow row) {
        if (row.getText(COMPARTMENT_SIZE).isEmpty()) {
            return List.of();
        }
        int size = row.requireInteger(COMPARTMENT_SIZE, 1, Limits.MAX_BOOKED_SEATS_PER_DEPARTURE);
        if (rowLabels.size() % size != 0) {
            throw row.createError(COMPARTMENT_SIZE, "does not divide the row's %d seats".formatted(rowLabels.size()));
        }
        return rowLabels.stream().gather(Gatherers.windowFixed(size)).toList();
    }
}
