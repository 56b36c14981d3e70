package io.cinnabar.timetable.gtfs;

import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** The service dates from {@code first} to {@code last}, both included. */
public record DateRange(LocalDate first, LocalDate last) {
    public static final int MAX_DAY_COUNT = 1100;

    public DateRange {
        long dayCount = ChronoUnit.DAYS.between(first, last) + 1;
        if (dayCount < 1 || dayCount > MAX_DAY_COUNT || first.getYear() < 1971 || last.getYear() > 9998) {
            throw new IllegalArgumentException("from=%s and to=%s must span 1 to %d days in the years 1971 to 9998"
                    .formatted(first, last, MAX_DAY_COUNT));
        }
    }

    public List<LocalDate> listDates() {
        return first.datesUntil(last.plusDays(1)).toList();
    }

    boolean contains(LocalDate date) {
        return !date.isBefore(first) && !date.isAfter(last);
    }

    int indexOf(LocalDate date) {
        return (int) ChronoUnit.DAYS.between(first, date);
    }
}
