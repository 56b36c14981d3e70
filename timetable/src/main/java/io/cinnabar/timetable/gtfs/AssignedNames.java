package io.cinnabar.timetable.gtfs;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.timetable.csv.CsvFile;
import io.cinnabar.timetable.csv.CsvRow;
import io.cinnabar.timetable.csv.Location;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.itinerary.Call;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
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

/** The rows of {@code --train-names}: the departure names of trips, and the answers to an import's questions. */
public final class AssignedNames {
    public static final AssignedNames NONE = new AssignedNames();

    public static final List<String> COLUMNS =
            List.of("trip_id", "train", "date", "status", "start_time", "question_id");

    private static final Pattern QUESTION_ID = Pattern.compile("q[0-9a-f]{16}");
    private static final String WILDCARD = "*";
    private static final Pattern DATED_NAME = Pattern.compile("(.+)@([0-9]{4}-[0-9]{2}-[0-9]{2})");
    private static final Pattern NEEDS_QUOTES = Pattern.compile("[,\"\r\n]");

    /** An answer that names no train. */
    public enum Status {
        /** Its train does not run. */
        CANCELLED,
        /** The feed does not describe its train. */
        SEPARATE,
        /** The departure stays as it is, and the candidates are not loaded. */
        IGNORE,
        /** Two trains that run together have their own coaches. */
        COUPLED
    }

    /** A row with a {@code question_id}. Without a {@code status}, the question's departure is the row's trip. */
    public record Answer(
            @Nullable Status status,
            String tripId,
            @Nullable LocalDate date,
            int startSeconds,
            Location location) {
        /** A row without a trip selects every train. */
        public boolean selectsTrain(Train train) {
            return tripId.isEmpty()
                    || (tripId.equals(train.getTripId())
                            && (date == null || date.equals(train.getDate()))
                            && (startSeconds == Call.NO_TIME
                                    || startSeconds == train.getRun().getStartSeconds()));
        }
    }

    /**
     * The departure of a trip.
     *
     * @param departureDate null for the trip's date, or an adjacent one at about the trip's times
     * @param hasStartTime whether it applies to one start of a trip in {@code frequencies.txt}
     */
    record Assignment(String name, @Nullable LocalDate departureDate, boolean hasStartTime) {}

    private record Key(String tripId, @Nullable LocalDate date, int startSeconds) {}

    private record Row(Key key, Assignment assignment, Location location) {
        String format() {
            return formatCells(
                    key.tripId(),
                    assignment.name() + (assignment.departureDate() == null ? "" : "@" + assignment.departureDate()),
                    Objects.toString(key.date(), ""),
                    "",
                    formatStartTime(key.startSeconds()));
        }
    }

    private final Map<Key, Row> rows = new LinkedHashMap<>();
    private final Set<Optional<LocalDate>> wildcardDates = new HashSet<>();
    private final Map<String, List<Answer>> answersByQuestionId = new HashMap<>();
    private final Set<String> formattedRows = new LinkedHashSet<>();

    private AssignedNames() {}

    public static AssignedNames load(Path file, Charset encoding) {
        AssignedNames names = new AssignedNames();
        CsvFile.read(file.toString(), CsvFile.open(file), encoding, COLUMNS.subList(0, 2), row -> {
            row.requireKnownColumns(COLUMNS);
            if (names.formattedRows.add(
                    formatCells(COLUMNS.stream().map(row::getText).toArray(String[]::new)))) {
                names.readRow(row);
            }
            if (names.formattedRows.size() > Timetable.MAX_DEPARTURE_COUNT) {
                throw row.getLocation()
                        .createError("the file has more than %d rows".formatted(Timetable.MAX_DEPARTURE_COUNT));
            }
        });
        return names;
    }

    /** Writes these rows and those of {@code notesByRow}. The byte order mark makes the file independent of {@code --encoding}. */
    public void writeFile(Path file, Map<String, String> notesByRow) throws IOException {
        List<String> lines = new ArrayList<>(List.of("\uFEFF" + String.join(",", COLUMNS) + ",note"));
        formattedRows.forEach(row -> lines.add(row + ","));
        notesByRow.forEach((row, note) -> lines.add(row + "," + formatCells(note)));
        Files.write(file, lines);
    }

    /** Returns an answer about the departure {@code id}. Without a {@code status}, it is {@code train}. */
    public static String formatRow(@Nullable Train train, DepartureId id, @Nullable Status status, String questionId) {
        LocalDate date = train == null ? id.getServiceDate() : train.getDate();
        return formatCells(
                train == null ? "" : train.getTripId(),
                id.getServiceDate().equals(date) ? id.getTrain() : id.toString(),
                date.toString(),
                status == null ? "" : status.name().toLowerCase(Locale.ROOT),
                formatStartTime(
                        train != null && train.getRun().isRepetition()
                                ? train.getRun().getStartSeconds()
                                : Call.NO_TIME),
                questionId);
    }

    /** Returns one answer at most, or several that are {@link Status#IGNORE}. */
    public List<Answer> listAnswers(String questionId) {
        return answersByQuestionId.getOrDefault(questionId, List.of()).stream()
                .filter(answer -> answer.status() != Status.COUPLED)
                .toList();
    }

    /** Returns the hashes of the questions whose answer is {@link Status#COUPLED}. */
    public List<Long> listCoupledPairs() {
        return answersByQuestionId.entrySet().stream()
                .filter(entry -> entry.getValue().getFirst().status() == Status.COUPLED)
                .map(entry -> HexFormat.fromHexDigitsToLong(entry.getKey().substring(1)))
                .toList();
    }

    /** Returns whether the row for all separate departures exists with {@code date}, or without a date if it is null. */
    public boolean hasWildcard(@Nullable LocalDate date) {
        return wildcardDates.contains(Optional.ofNullable(date));
    }

    /** Returns the names that several rows assign. */
    public Set<String> listSharedNames() {
        Set<String> names = new HashSet<>();
        return rows.values().stream()
                .map(row -> row.assignment().name())
                .filter(name -> !names.add(name))
                .collect(Collectors.toSet());
    }

    /** Returns the rows that name trips, in canonical form. */
    public Set<String> listNamingRows() {
        return rows.values().stream().map(Row::format).collect(Collectors.toSet());
    }

    /** Returns those that merge the trips of {@code train}, each with its date or {@link LocalDate#MAX}. */
    public Map<String, LocalDate> listMergingRows(Train train) {
        Map<String, LocalDate> datesByRow = new HashMap<>();
        train.listTripsMergedByRows().stream()
                .flatMap(trip -> findRow(trip.getRun(), trip.getDate()).stream())
                .forEach(row -> datesByRow.put(
                        row.format(), requireNonNullElse(row.key().date(), LocalDate.MAX)));
        return datesByRow;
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
                new SimilarIds("trips.txt", tripIds).requireNoSimilarId(row.location(), "trip_id", key.tripId());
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

    private void readAssignment(CsvRow row) {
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
        Assignment assignment = new Assignment(name, departureDate, key.startSeconds() != Call.NO_TIME);
        Row earlier = rows.putIfAbsent(key, new Row(key, assignment, row.getLocation()));
        if (earlier != null && !earlier.assignment().equals(assignment)) {
            throw row.createError(
                    "trip_id", "has another train in line " + earlier.location().lineNumber());
        }
    }

    private static LocalDate parseDepartureDate(CsvRow row, String text) {
        row.requireDate("date");
        try {
            return LocalDate.parse(text);
        } catch (DateTimeParseException e) {
            throw row.createError("train", "ends in an invalid date");
        }
    }

    /** Without a {@code question_id}, only a trip's row and the wildcard have an effect. */
    private void readRow(CsvRow row) {
        Status status = switch (row.getText("status").toLowerCase(Locale.ROOT)) {
            case "", "new" -> null;
            case "cancelled", "canceled" -> Status.CANCELLED;
            case "separate" -> Status.SEPARATE;
            case "ignore" -> Status.IGNORE;
            case "coupled" -> Status.COUPLED;
            default -> throw row.createError("status", "is neither cancelled nor separate nor ignore nor coupled");
        };
        if (status != null
                && status != Status.IGNORE
                && !(row.getText("trip_id") + row.getText("start_time")).isEmpty()) {
            throw row.createError("status", "applies to a departure, so trip_id and start_time must be empty");
        }
        if (status != null && row.getText("train").equals(WILDCARD)) {
            if (status != Status.SEPARATE) {
                throw row.createError("train", "needs status=separate");
            }
            wildcardDates.add(Optional.ofNullable(row.getDate("date")));
        } else if (!row.getText("question_id").isEmpty() || status == Status.IGNORE || status == Status.COUPLED) {
            readAnswer(row, status);
        } else if (status == null) {
            readAssignment(row);
        }
    }

    private void readAnswer(CsvRow row, @Nullable Status status) {
        String questionId = row.requireText("question_id").toLowerCase(Locale.ROOT);
        if (!QUESTION_ID.matcher(questionId).matches()) {
            throw row.createError("question_id", "is not q and 16 hexadecimal digits, as an import prints it");
        }
        List<Answer> answers = answersByQuestionId.computeIfAbsent(questionId, _ -> new ArrayList<>());
        if (!answers.isEmpty() && (status == null || answers.getFirst().status() != status)) {
            throw row.createError(
                    "question_id",
                    "has another answer in line %d; to merge trips, give them one name in rows of --train-names without a question_id"
                            .formatted(answers.getFirst().location().lineNumber()));
        }
        answers.add(new Answer(
                status,
                status == null ? row.requireText("trip_id") : row.getText("trip_id"),
                row.getDate("date"),
                TripReader.parseTime(row, "start_time"),
                row.getLocation()));
    }

    private static String formatStartTime(int seconds) {
        return seconds == Call.NO_TIME ? "" : TripReader.formatTime(seconds);
    }

    private static String formatCells(String... cells) {
        return Stream.of(cells)
                .map(cell -> NEEDS_QUOTES.matcher(cell).find() ? '"' + cell.replace("\"", "\"\"") + '"' : cell)
                .collect(Collectors.joining(","));
    }
}
