package io.cinnabar.timetable.gtfs;

import io.cinnabar.timetable.csv.CsvRow;
import io.cinnabar.timetable.csv.InputException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Reads on which dates each service runs. */
final class ServiceCalendar {
    private static final String CALENDAR_FILE = "calendar.txt";
    private static final String EXCEPTIONS_FILE = "calendar_dates.txt";
    private static final List<String> CALENDAR_COLUMNS = List.of(
            "monday",
            "tuesday",
            "wednesday",
            "thursday",
            "friday",
            "saturday",
            "sunday",
            "service_id",
            "start_date",
            "end_date");
    private static final List<String> EXCEPTION_COLUMNS = List.of("service_id", "date", "exception_type");
    private static final int EXCEPTION_ADDED = 1;
    private static final int EXCEPTION_REMOVED = 2;

    private ServiceCalendar() {}

    /**
     * Returns the services by id. Only the rows for {@code dates} are checked against each other.
     *
     * @param addedServices gets the first row that gives a service one of {@code dates}, except additions to a weekly service
     */
    static Map<String, BitSet> readServices(
            Feed feed, DateRange dates, Warnings warnings, Map<String, CsvRow> addedServices) {
        if (!feed.hasFile(CALENDAR_FILE) && !feed.hasFile(EXCEPTIONS_FILE)) {
            throw new InputException("the feed has neither %s nor %s".formatted(CALENDAR_FILE, EXCEPTIONS_FILE));
        }
        Map<String, BitSet> services = new HashMap<>();

        List<LocalDate> allDates = dates.listDates();
        // Several rows for one service are not in the reference, but can only mean their union.
        feed.readOptionalFile(CALENDAR_FILE, CALENDAR_COLUMNS, row -> {
            LocalDate start = row.requireDate("start_date");
            LocalDate end = row.requireDate("end_date");
            if (end.isBefore(start)) {
                throw row.createError("end_date", "is before start_date=" + row.getText("start_date"));
            }
            Set<DayOfWeek> weekdays = EnumSet.allOf(DayOfWeek.class);
            weekdays.removeIf(day -> row.requireInteger(CALENDAR_COLUMNS.get(day.ordinal()), 0, 1) == 0);
            String serviceId = row.requireText("service_id");
            BitSet days = services.computeIfAbsent(serviceId, _ -> new BitSet());
            int lastIndex = Math.min(dates.indexOf(end), allDates.size() - 1);
            for (int index = Math.max(dates.indexOf(start), 0); index <= lastIndex; index++) {
                if (weekdays.contains(allDates.get(index).getDayOfWeek())) {
                    days.set(index);
                    addedServices.putIfAbsent(serviceId, row);
                }
            }
        });
        Set<String> weeklyServices = Set.copyOf(services.keySet());
        SimilarIds similarServices = new SimilarIds(CALENDAR_FILE, weeklyServices);
        Map<Map.Entry<String, LocalDate>, Integer> exceptions = new HashMap<>();
        feed.readOptionalFile(EXCEPTIONS_FILE, EXCEPTION_COLUMNS, row -> {
            String serviceId = row.requireText("service_id");
            LocalDate date = row.requireDate("date");
            int type = row.requireInteger("exception_type", EXCEPTION_ADDED, EXCEPTION_REMOVED);
            BitSet days = services.computeIfAbsent(serviceId, _ -> new BitSet());
            if (dates.contains(date)) {
                if (type == EXCEPTION_ADDED && !weeklyServices.contains(serviceId)) {
                    addedServices.putIfAbsent(serviceId, row);
                } else if (!weeklyServices.contains(serviceId)) {
                    similarServices.requireNoSimilarId(row, "service_id");
                    warnings.add(
                            row.getLocation(),
                            "service_id",
                            serviceId,
                            "is not in calendar.txt, so the row removes nothing");
                }
                if (exceptions.computeIfAbsent(Map.entry(serviceId, date), _ -> type) != type) {
                    throw row.createError(
                            "date", "is both added to and removed from service_id=" + InputException.quote(serviceId));
                }

                days.set(dates.indexOf(date), type == EXCEPTION_ADDED);
            }
        });
        return services;
    }

    /** Returns the dates of {@code feed_info.txt}, and for those that it omits the extremes of the calendar. */
    static DateRange readValidity(Feed feed) {
        NavigableSet<LocalDate> dates = new TreeSet<>();
        feed.readOptionalFile(CALENDAR_FILE, CALENDAR_COLUMNS, row -> {
            dates.add(row.requireDate("start_date"));
            dates.add(row.requireDate("end_date"));
        });
        feed.readOptionalFile(EXCEPTIONS_FILE, EXCEPTION_COLUMNS, row -> dates.add(row.requireDate("date")));
        if (dates.isEmpty()) {
            throw new InputException("the feed has no row in %s or %s".formatted(CALENDAR_FILE, EXCEPTIONS_FILE));
        }
        LocalDate[] ends = {dates.first(), dates.last()};
        readDeclaredDates(
                feed, (row, column) -> ends[column.equals("feed_start_date") ? 0 : 1] = row.requireDate(column));
        return new DateRange(ends[0], ends[1]);
    }

    static void checkValidity(Feed feed, DateRange dates, Warnings warnings) {
        readDeclaredDates(feed, (row, column) -> {
            LocalDate date = row.requireDate(column);
            if (column.equals("feed_start_date")
                    ? dates.first().isBefore(date)
                    : dates.last().isAfter(date)) {
                warnings.add(
                        row.getLocation(),
                        column,
                        row.getText(column),
                        "excludes some of the imported dates, whose timetable may be incomplete");
            }
        });
    }

    private static void readDeclaredDates(Feed feed, BiConsumer<CsvRow, String> consumer) {
        feed.readOptionalFile(
                "feed_info.txt",
                List.of("feed_publisher_name"),
                row -> Stream.of("feed_start_date", "feed_end_date")
                        .filter(column -> !row.getText(column).isEmpty())
                        .forEach(column -> consumer.accept(row, column)));
    }
}
