package io.cinnabar.timetable.gtfs;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.timetable.csv.CsvFile;
import io.cinnabar.timetable.csv.CsvRow;
import io.cinnabar.timetable.csv.Location;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.itinerary.Call;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's decisions about identity, each for one date or for all: the departure name of a trip, or that a
 * departure is none of the trips.
 */
public final class AssignedNames {
    public static final AssignedNames NONE = new AssignedNames();

    public static final List<String> COLUMNS = List.of("trip_id", "train", "date", "status", "start_time");

    /** The status of a trip's row, which declares that its train is not a cancelled or separate departure. */
    public static final String NEW_TRAIN_STATUS = "new";

    private static final String WILDCARD = "*";
    private static final Pattern DATED_NAME = Pattern.compile("(.+)@([0-9]{4}-[0-9]{2}-[0-9]{2})");
    private static final Pattern NEEDS_QUOTES = Pattern.compile("[,\"\r\n]");

    /** Why the feed has no train for a departure. */
    public enum Status {
        /** Its train does not run. */
        CANCELLED,
        /** The feed does not describe its train. */
        SEPARATE
    }

    /**
     * The departure of a trip.
     *
     * @param departureDate null for the trip's date, or an adjacent one at about the trip's times
     * @param hasStartTime whether it applies to one start of a trip in {@code frequencies.txt}
     * @param hasDate whether it applies to one service date
     */
    record Assignment(String name, @Nullable LocalDate departureDate, boolean hasStartTime, boolean hasDate) {}

    private record Key(String tripId, @Nullable LocalDate date, int startSeconds) {}

    private record Row(Assignment assignment, Location location) {}

    private record DepartureKey(String name, @Nullable LocalDate date) {}

    private final Map<Key, Row> rows = new LinkedHashMap<>();
    private final Map<DepartureKey, Status> statuses = new HashMap<>();
    private final Set<Key> newTrainKeys = new HashSet<>();

    private AssignedNames() {}

    public static AssignedNames load(Path file, Charset encoding) {
        AssignedNames names = new AssignedNames();
        CsvFile.read(file.toString(), CsvFile.open(file), encoding, COLUMNS.subList(0, 2), row -> {
            row.requireKnownColumns(COLUMNS);
            if (row.getText("status").isEmpty()) {
                names.readAssignment(row);
            } else if (row.getText("status").equalsIgnoreCase(NEW_TRAIN_STATUS)) {
                row.requireDate("date");
                names.newTrainKeys.add(names.readAssignment(row));
            } else {
                names.readStatus(row);
            }
            if (names.rows.size() + names.statuses.size() > Timetable.MAX_DEPARTURE_COUNT) {
                throw row.getLocation()
                        .createError("the file has more than %d rows".formatted(Timetable.MAX_DEPARTURE_COUNT));
            }
        });
        return names;
    }

    /**
     * Returns the row that identifies {@code train} as the departure {@code id}, for a message that puts it in backticks. If
     * rows merge its trips, it returns one for each, because a single row would split the train.
     */
    public static String formatRow(Train train, DepartureId id) {
        return formatRow(train, id, "");
    }

    /** The same with a {@code status}, which is empty or {@link #NEW_TRAIN_STATUS}. */
    public static String formatRow(Train train, DepartureId id, String status) {
        return train.listNamingTrips().stream()
                .map(trip -> formatCells(
                        trip.getTripId(),
                        Math.abs(id.getServiceDate().toEpochDay()
                                                        - trip.getDate().toEpochDay())
                                                == 1
                                        || !id.getServiceDate().equals(train.getDate())
                                ? id.toString()
                                : id.getTrain(),
                        trip.getDate().toString(),
                        status,
                        formatStartTime(trip)))
                .collect(Collectors.joining("` and `"));
    }

    private static String formatStartTime(Train train) {
        return train.getRun().isRepetition()
                ? TripReader.formatTime(train.getRun().getStartSeconds())
                : "";
    }

    /** Returns the row that gives the departure {@code id} a status. */
    public static String formatRow(DepartureId id, Status status) {
        return formatCells(
                "", id.getTrain(), id.getServiceDate().toString(), status.name().toLowerCase(Locale.ROOT), "");
    }

    public @Nullable Status findStatus(DepartureId id) {
        return statuses.getOrDefault(
                new DepartureKey(id.getTrain(), id.getServiceDate()),
                statuses.get(new DepartureKey(id.getTrain(), null)));
    }

    /** Returns whether the row for all separate departures exists with {@code date}, or without a date if it is null. */
    public boolean hasWildcard(@Nullable LocalDate date) {
        return statuses.containsKey(new DepartureKey(WILDCARD, date));
    }

    /** Returns the names that the rows for {@code date} and those without a date give to several trips. */
    public Set<String> findSharedNames(LocalDate date) {
        Map<String, Key> firstKeysByName = new HashMap<>();
        Set<String> names = new HashSet<>();
        rows.forEach((key, row) -> {
            if (key.date() == null || key.date().equals(date)) {
                Key tripKey = new Key(key.tripId(), null, key.startSeconds());
                String name = row.assignment().name();
                if (!firstKeysByName.computeIfAbsent(name, _ -> tripKey).equals(tripKey)) {
                    names.add(name);
                }
            }
        });
        return names;
    }

    /** Returns whether the rows without a date give one name to all trips of {@code train} that have a row. */
    public boolean hasCommonUndatedName(Train train) {
        Set<Optional<String>> names = train.listNamingTrips().stream()
                .map(trip ->
                        findRow(trip.getRun(), null).map(row -> row.assignment().name()))
                .collect(Collectors.toSet());
        return names.size() == 1 && !names.contains(Optional.empty());
    }

    /** Returns whether each row that names a trip of {@code train} has {@link #NEW_TRAIN_STATUS}. */
    public boolean isDeclaredNew(Train train) {
        return train.listNamingTrips().stream()
                .allMatch(trip -> Stream.of(trip.getRun().getStartSeconds(), Call.NO_TIME)
                        .anyMatch(start -> newTrainKeys.contains(new Key(trip.getTripId(), trip.getDate(), start))));
    }

    @Nullable
    Assignment findAssignment(Run run, LocalDate date) {
        return findRow(run, date).map(Row::assignment).orElse(null);
    }

    private Optional<Row> findRow(Run run, @Nullable LocalDate date) {
        return rows.isEmpty()
                ? Optional.empty()
                : Stream.of(run.getStartSeconds(), Call.NO_TIME)
                        .flatMap(start ->
                                Stream.of(new Key(run.tripId(), date, start), new Key(run.tripId(), null, start)))
                        .map(rows::get)
                        .filter(Objects::nonNull)
                        .findFirst();
    }

    /** Checks each {@code NAME@DATE} after the merge, because a section may have a later service date than its train. */
    void requireAdjacentDates(Train train) {
        for (Train trip : train.listNamingTrips()) {
            LocalDate departureDate = trip.getAssignedDate();
            if (departureDate == null) {
                continue;
            }
            DateRange adjacentDates = new DateRange(departureDate, departureDate).addMargin(1);
            if (!adjacentDates.contains(trip.getDate()) && !adjacentDates.contains(train.getDate())) {
                throw findRow(trip.getRun(), trip.getDate())
                        .orElseThrow()
                        .location()
                        .createError(
                                "train",
                                trip.getAssignedName() + "@" + departureDate,
                                "ends in a date that is more than one day from the row's date");
            }
        }
    }

    /** A row for an unknown trip is mistyped or belongs to another edition, whose ids may now mean other trains. */
    void requireKnownTrips(Set<String> tripIds) {
        rows.forEach((key, row) -> {
            if (!tripIds.contains(key.tripId())) {
                throw row.location().createError("trip_id", key.tripId(), "is not in trips.txt");
            }
        });
    }

    /** The same for a start that a trip of {@code runs} does not have. */
    void requireKnownStarts(List<Run> runs) {
        Map<String, Set<Integer>> startsByTripId = runs.stream()
                .collect(Collectors.groupingBy(
                        Run::tripId, Collectors.mapping(Run::getStartSeconds, Collectors.toSet())));
        rows.forEach((key, row) -> {
            Set<Integer> starts = requireNonNullElse(startsByTripId.get(key.tripId()), Set.of(key.startSeconds()));
            if (row.assignment().hasStartTime() && !starts.contains(key.startSeconds())) {
                throw row.location()
                        .createError(
                                "start_time", TripReader.formatTime(key.startSeconds()), "is no start of the trip");
            }
        });
    }

    private Key readAssignment(CsvRow row) {
        Key key = new Key(row.requireText("trip_id"), row.getDate("date"), TripReader.parseTime(row, "start_time"));
        String name = TrainNumbers.requireLabel(row, "train");
        LocalDate departureDate = null;
        Matcher datedName = DATED_NAME.matcher(name);
        if (datedName.matches()) {
            name = datedName.group(1);
            departureDate = parseDepartureDate(row, datedName.group(2));
        }
        if (!name.equals(Labels.toLabel(name))) {
            throw row.createError("train", "is not one line of at most %d bytes".formatted(Limits.MAX_LABEL_BYTES));
        }
        Assignment assignment =
                new Assignment(name, departureDate, key.startSeconds() != Call.NO_TIME, key.date() != null);
        Row earlier = rows.putIfAbsent(key, new Row(assignment, row.getLocation()));
        if (earlier != null && !earlier.assignment().equals(assignment)) {
            throw row.createError(
                    "trip_id", "has another train in line " + earlier.location().lineNumber());
        }
        return key;
    }

    private static LocalDate parseDepartureDate(CsvRow row, String text) {
        row.requireDate("date");
        try {
            return LocalDate.parse(text);
        } catch (DateTimeParseException e) {
            throw row.createError("train", "ends in an invalid date");
        }
    }

    private void readStatus(CsvRow row) {
        Status status = switch (row.getText("status").toLowerCase(Locale.ROOT)) {
            case "cancelled", "canceled" -> Status.CANCELLED;
            case "separate" -> Status.SEPARATE;
            default -> throw row.createError("status", "is neither cancelled nor separate nor new");
        };
        if (!row.getText("trip_id").isEmpty() || !row.getText("start_time").isEmpty()) {
            throw row.createError("status", "applies to a departure, so trip_id and start_time must be empty");
        }
        if (status == Status.CANCELLED && row.getText("train").equals(WILDCARD)) {
            throw row.createError("train", "needs status=separate; list each cancelled departure");
        }
        // Release 0.1 did not normalize the numbers in its names.
        for (String name : List.of(row.requireText("train"), TrainNumbers.requireLabel(row, "train"))) {
            if (statuses.computeIfAbsent(new DepartureKey(name, row.getDate("date")), _ -> status) != status) {
                throw row.createError("status", "differs from that of an earlier row for the departure");
            }
        }
    }

    private static String formatCells(String... cells) {
        return Stream.of(cells)
                .map(cell -> NEEDS_QUOTES.matcher(cell).find() ? '"' + cell.replace("\"", "\"\"") + '"' : cell)
                .collect(Collectors.joining(","));
    }
}
