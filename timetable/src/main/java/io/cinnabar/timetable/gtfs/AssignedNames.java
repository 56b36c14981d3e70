package io.cinnabar.timetable.gtfs;

import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.timetable.csv.CsvFile;
import io.cinnabar.timetable.csv.Location;
import io.cinnabar.timetable.csv.TrainNumbers;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The operator's decisions about identity: the departure name of a trip, on one date or on all. */
public final class AssignedNames {
    public static final AssignedNames NONE = new AssignedNames();

    private static final List<String> COLUMNS = List.of("trip_id", "train", "date");

    private record Key(String tripId, @Nullable LocalDate date) {}

    private record Row(String name, Location location) {}

    private final Map<Key, Row> rows = new LinkedHashMap<>();

    private AssignedNames() {}

    public static AssignedNames load(Path file, Charset encoding) {
        AssignedNames names = new AssignedNames();
        CsvFile.read(file.toString(), CsvFile.open(file), encoding, COLUMNS.subList(0, 2), row -> {
            row.requireKnownColumns(COLUMNS);
            String name = TrainNumbers.requireLabel(row, "train");
            if (!name.equals(Labels.toLabel(name))) {
                throw row.createError("train", "is not one line of at most %d bytes".formatted(Limits.MAX_LABEL_BYTES));
            }
            Key key = new Key(row.requireText("trip_id"), row.getDate("date"));
            Row earlier = names.rows.putIfAbsent(key, new Row(name, row.getLocation()));
            if (earlier != null && !earlier.name().equals(name)) {
                throw row.createError(
                        "trip_id",
                        "has another train in line " + earlier.location().lineNumber());
            }
            if (names.rows.size() > Timetable.MAX_DEPARTURE_COUNT) {
                throw row.getLocation()
                        .createError("the file has more than %d rows".formatted(Timetable.MAX_DEPARTURE_COUNT));
            }
        });
        return names;
    }

    @Nullable
    String findName(String tripId, LocalDate date) {
        Row row = rows.getOrDefault(new Key(tripId, date), rows.get(new Key(tripId, null)));
        return row == null ? null : row.name();
    }

    /** A row for an unknown trip is mistyped or belongs to another edition, whose ids may now mean other trains. */
    void requireKnownTrips(Set<String> tripIds) {
        rows.forEach((key, row) -> {
            if (!tripIds.contains(key.tripId())) {
                throw row.location().createError("trip_id", key.tripId(), "is not in trips.txt");
            }
        });
    }
}
