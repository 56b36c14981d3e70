package io.cinnabar.timetable.rollingstock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.timetable.csv.CsvFile;
import io.cinnabar.timetable.csv.CsvRow;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.csv.Location;
import io.cinnabar.timetable.csv.TrainNumbers;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The coaches of each train. The user's layouts add to the built-in ones, and the compositions replace the default. */
public final class RollingStock {
    private static final String ANY_TRAIN = "*";
    private static final int MAX_ROW_COUNT = 500_000;
    private static final int MAX_LAYOUT_COUNT = 10_000;
    private static final List<String> LAYOUT_COLUMNS = List.of("layout", "class");
    private static final List<String> KNOWN_LAYOUT_COLUMNS = List.of(
            "layout",
            "class",
            "kind",
            "seat_count",
            SeatLabels.COLUMN,
            LayoutColumns.PROPERTIES,
            LayoutColumns.COMPARTMENT_SIZE);
    private static final List<String> COMPOSITION_COLUMNS = List.of("train", "coach", "layout");
    private static final List<String> KNOWN_COMPOSITION_COLUMNS = Stream.concat(
                    COMPOSITION_COLUMNS.stream(), ServiceDays.COLUMNS.stream())
            .toList();

    /** By lower-case name. A layout is a coach without its label. */
    private final Map<String, Coach> layouts = new TreeMap<>();

    /** By the key of the train's name. */
    private final Map<String, Map<ServiceDays, Composition>> compositions = new LinkedHashMap<>();

    private boolean hasLayoutsFile;
    private boolean hasCompositionsFile;
    private int rowCount;

    private record Composition(String train, ServiceDays days, Location location, List<Coach> coaches) {}

    private RollingStock() {}

    /** Reads the files that are not null. */
    public static RollingStock load(@Nullable Path layoutsFile, @Nullable Path compositionsFile, Charset encoding) {
        RollingStock stock = new RollingStock();
        stock.hasLayoutsFile = layoutsFile != null;
        stock.hasCompositionsFile = compositionsFile != null;
        stock.readLayouts("built-in layouts", openResource("layouts.csv"), UTF_8);
        if (layoutsFile != null) {
            stock.readLayouts(layoutsFile.toString(), CsvFile.open(layoutsFile), encoding);
        }
        if (compositionsFile == null) {
            stock.readCompositions("built-in compositions", openResource("compositions.csv"), UTF_8);
        } else {
            stock.readCompositions(compositionsFile.toString(), CsvFile.open(compositionsFile), encoding);
        }
        return stock;
    }

    /** Throws {@link IllegalArgumentException} for an unknown {@code layoutName}. */
    public Coach createCoach(String label, String layoutName) {
        Coach layout = layouts.get(layoutName.toLowerCase(Locale.ROOT));
        if (layout == null) {
            throw new IllegalArgumentException(
                    "layout=%s is unknown; the layouts are %s".formatted(layoutName, layouts.keySet()));
        }
        return layout.withLabel(label);
    }

    public boolean hasLayoutsFile() {
        return hasLayoutsFile;
    }

    public boolean hasCompositionsFile() {
        return hasCompositionsFile;
    }

    /** Returns the coaches of the first of a train's {@code names} that has rows for {@code date}, else of any train. */
    public List<Coach> getCoaches(List<String> names, LocalDate date) {
        return Stream.concat(names.stream().distinct().map(TrainNumbers::toKey), Stream.of(ANY_TRAIN))
                .flatMap(key -> findComposition(key, date).stream())
                .findFirst()
                .orElseThrow(() -> new InputException(
                        "the compositions have no row for train=%s on %s; add its coaches, or rows for train '%s'"
                                .formatted(InputException.quote(names.getFirst()), date, ANY_TRAIN)))
                .coaches();
    }

    /** Throws if a composition for one of {@code dates} names none of {@code trains}: a typo would select other coaches. */
    public void requireKnownTrains(Set<String> trains, List<LocalDate> dates) {
        Set<String> keys = trains.stream().map(TrainNumbers::toKey).collect(Collectors.toSet());
        compositions.forEach((key, byDays) -> {
            if (key.equals(ANY_TRAIN) || keys.contains(key)) {
                return;
            }
            for (Composition composition : byDays.values()) {
                if (dates.stream().anyMatch(composition.days()::contains)) {
                    throw composition
                            .location()
                            .createError(
                                    "train",
                                    composition.train(),
                                    "is not in the feed; correct it, remove its rows, or limit them to the dates on which it runs");
                }
            }
        });
    }

    private Optional<Composition> findComposition(String key, LocalDate date) {
        List<Composition> applicable = compositions.getOrDefault(key, Map.of()).values().stream()
                .filter(composition -> composition.days().contains(date))
                .toList();
        Optional<Composition> narrowest = applicable.stream()
                .reduce((first, second) -> second.days().isExceptionTo(first.days()) ? second : first);
        narrowest.ifPresent(chosen -> applicable.stream()
                .filter(other -> !chosen.days().isExceptionTo(other.days()))
                .forEach(other -> {
                    throw other.location()
                            .createError(
                                    "train",
                                    other.train(),
                                    "also has the coaches of line %d on %s, and neither period is within the other"
                                            .formatted(chosen.location().lineNumber(), date));
                }));
        return narrowest;
    }

    private void readLayouts(String fileName, InputStream input, Charset encoding) {
        Map<String, Coach> fileLayouts = new HashMap<>();
        CsvFile.read(fileName, input, encoding, LAYOUT_COLUMNS, row -> {
            countRow(row);
            row.requireKnownColumns(KNOWN_LAYOUT_COLUMNS);
            String name = row.requireText("layout").toLowerCase(Locale.ROOT);
            fileLayouts.put(name, extendLayout(fileLayouts.get(name), row));
            if (fileLayouts.size() > MAX_LAYOUT_COUNT) {
                throw row.createError("layout", "is beyond the limit of %d layouts".formatted(MAX_LAYOUT_COUNT));
            }
        });
        requireRows(fileName, fileLayouts);
        layouts.putAll(fileLayouts);
    }

    /** Returns {@code layout}, which is null before its first row, with the seats of {@code row} appended. */
    private static Coach extendLayout(@Nullable Coach layout, CsvRow row) {
        String travelClass = requireLabel(row, "class");
        Coach.Kind kind = switch (row.getText("kind").toLowerCase(Locale.ROOT)) {
            case "", "seat", "seats" -> Coach.Kind.SEATS;
            case "berth", "berths" -> Coach.Kind.BERTHS;
            default -> throw row.createError("kind", "is neither seats nor berths");
        };
        if (layout != null && (!layout.travelClass().equals(travelClass) || layout.kind() != kind)) {
            throw row.createError("layout", "has another class or kind in an earlier row");
        }
        List<String> labels = new ArrayList<>(layout == null ? List.of() : layout.seatLabels());
        List<String> rowLabels = SeatLabels.parse(row);
        if (rowLabels.isEmpty()) {
            if (row.getText("seat_count").isEmpty()) {
                throw row.createError("layout", "needs a value in the column seat_count or " + SeatLabels.COLUMN);
            }
            int seatCount = row.requireInteger("seat_count", 1, Limits.MAX_SEATS_PER_COACH);
            if (layout != null) {
                throw row.createError("layout", "has an earlier row, so this row needs " + SeatLabels.COLUMN);
            }
            rowLabels = IntStream.rangeClosed(1, seatCount)
                    .mapToObj(Integer::toString)
                    .toList();
        } else if (row.getText("seat_count").isEmpty()) {
            if (SeatLabels.mayBeMangled(rowLabels, layout == null)) {
                throw row.createError(
                        SeatLabels.COLUMN,
                        "may be a count, a date or a range in words; write a range as 1..12, or confirm the labels with seat_count=%d"
                                .formatted(rowLabels.size()));
            }
        } else if (row.requireInteger("seat_count", 1, Limits.MAX_SEATS_PER_COACH) != rowLabels.size()) {
            throw row.createError("seat_count", "differs from the row's %d labels".formatted(rowLabels.size()));
        }
        labels.addAll(rowLabels);
        Coach extended;
        try {
            extended = new Coach("layout", travelClass, kind, labels);
        } catch (IllegalArgumentException e) {
            throw row.createError(
                    SeatLabels.COLUMN,
                    "is invalid: " + String.valueOf(e.getMessage()).replace("coach=layout", "the layout"));
        }
        return LayoutColumns.applyColumns(extended, layout, rowLabels, row);
    }

    private void readCompositions(String fileName, InputStream input, Charset encoding) {
        CsvFile.read(fileName, input, encoding, COMPOSITION_COLUMNS, row -> {
            countRow(row);
            row.requireKnownColumns(KNOWN_COMPOSITION_COLUMNS);
            String train = TrainNumbers.requireLabel(row, "train");
            String label = requireLabel(row, "coach");
            Coach layout = layouts.get(row.requireText("layout").toLowerCase(Locale.ROOT));
            if (layout == null) {
                throw row.createError(
                        "layout",
                        "is not one of the layouts " + InputException.quote(String.join(", ", layouts.keySet())));
            }
            List<Coach> coaches = compositions
                    .computeIfAbsent(TrainNumbers.toKey(train), _ -> new LinkedHashMap<>())
                    .computeIfAbsent(
                            ServiceDays.read(row),
                            days -> new Composition(train, days, row.getLocation(), new ArrayList<>()))
                    .coaches();
            if (label.contains("/")) {
                throw row.createError("coach", "contains '/', which separates coach and seat");
            }
            if (coaches.stream().anyMatch(coach -> coach.label().equals(label))) {
                throw row.createError("coach", "appears twice in train=" + InputException.quote(train));
            }
            if (coaches.size() == Limits.MAX_COACHES) {
                throw row.createError("train", "has more than %d coaches".formatted(Limits.MAX_COACHES));
            }
            coaches.add(layout.withLabel(label));
        });
        requireRows(fileName, compositions);
    }

    private void countRow(CsvRow row) {
        if (++rowCount > MAX_ROW_COUNT) {
            throw row.getLocation().createError("the files have more than %d rows".formatted(MAX_ROW_COUNT));
        }
    }

    private static void requireRows(String fileName, Map<String, ?> entries) {
        if (entries.isEmpty()) {
            throw new InputException(fileName + " has a header, but no rows");
        }
    }

    private static String requireLabel(CsvRow row, String column) {
        String label = TrainNumbers.requireLabel(row, column);
        if (label.getBytes(UTF_8).length > Limits.MAX_LABEL_BYTES
                || label.chars().anyMatch(Character::isISOControl)) {
            throw row.createError(column, "is not one line of at most %d bytes".formatted(Limits.MAX_LABEL_BYTES));
        }
        return label;
    }

    private static InputStream openResource(String name) {
        return requireNonNull(RollingStock.class.getResourceAsStream(name));
    }
}
