package io.cinnabar.timetable.gtfs;

import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** The service dates from {@code first} to {@code last}, both included. */
public record DateRange(LocalDate first, LocalDate last) {
    public List<LocalDate> listDates() {
        return first.datesUntil(last.plusDays(1)).toList();
    }

    public boolean contains(LocalDate date) {
        return !date.isBefore(first) && !date.isAfter(last);
    }

    public DateRange addMargin(int dayCount) {
        return new DateRange(first.minusDays(dayCount), last.plusDays(dayCount));
    }

    int indexOf(LocalDate date) {
        return (int) ChronoUnit.DAYS.between(first, date);
    }
}
