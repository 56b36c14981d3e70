package io.cinnabar.timetable.rollingstock;

import io.cinnabar.timetable.csv.CsvRow;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** The service dates to which a row of the compositions applies. */
record ServiceDays(LocalDate first, LocalDate last, Set<DayOfWeek> weekdays) {
    static final List<String> COLUMNS = List.of("date", "start_date", "end_date", "weekdays");

    private static final Pattern WEEKDAY_SEPARATOR = Pattern.compile("[\\h,;]+");

    static ServiceDays read(CsvRow row) {
        LocalDate date = row.getDate("date");
        LocalDate first = row.getDate("start_date");
        LocalDate last = row.getDate("end_date");
        Set<DayOfWeek> weekdays = readWeekdays(row);
        if (date != null) {
            if (first != null || last != null || !weekdays.contains(date.getDayOfWeek())) {
                throw row.createError("date", "excludes start_date, end_date and weekdays in the same row");
            }
            return new ServiceDays(date, date, EnumSet.allOf(DayOfWeek.class));
        }
        if (first != null && last != null && last.isBefore(first)) {
            throw row.createError("end_date", "is before start_date=" + first);
        }
        return new ServiceDays(
                Objects.requireNonNullElse(first, LocalDate.MIN),
                Objects.requireNonNullElse(last, LocalDate.MAX),
                weekdays);
    }

    boolean contains(LocalDate date) {
        return !date.isBefore(first) && !date.isAfter(last) && weekdays.contains(date.getDayOfWeek());
    }

    /** Returns whether these days are an exception to {@code other}: a shorter period within it, or fewer weekdays. */
    boolean isExceptionTo(ServiceDays other) {
        return (first.equals(other.first) && last.equals(other.last))
                ? other.weekdays.containsAll(weekdays)
                : !first.isBefore(other.first) && !last.isAfter(other.last);
    }

    private static Set<DayOfWeek> readWeekdays(CsvRow row) {
        String text = row.getText("weekdays").toUpperCase(Locale.ROOT);
        if (text.isEmpty()) {
            return EnumSet.allOf(DayOfWeek.class);
        }
        Set<DayOfWeek> weekdays = EnumSet.noneOf(DayOfWeek.class);
        WEEKDAY_SEPARATOR
                .splitAsStream(text)
                .forEach(name -> weekdays.add(EnumSet.allOf(DayOfWeek.class).stream()
                        .filter(day -> name.length() >= 2 && day.name().startsWith(name))
                        .findFirst()
                        .orElseThrow(() -> row.createError("weekdays", "is not a list such as 'Fri Sat Sun'"))));
        if (weekdays.isEmpty()) {
            throw row.createError("weekdays", "has no day; leave it empty for all days");
        }
        return weekdays;
    }
}
