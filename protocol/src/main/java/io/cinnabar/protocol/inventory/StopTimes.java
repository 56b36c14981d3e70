package io.cinnabar.protocol.inventory;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log times by which a train has left each stop, delay included. A stop without a time takes that of the next stop
 * with one. If no such stop follows, the train has left once its service date has ended in every time zone.
 */
public final class StopTimes {
    /** From the start of a date in UTC to its end in UTC-12. */
    private static final Duration SERVICE_DATE_END = Duration.ofHours(36);

    private final long[] leaveTimes;

    public StopTimes(DepartureId id, List<Stop> stops, int delayMinutes) {
        long serviceDateEnd = Duration.ofDays(id.getServiceDate().toEpochDay())
                .plus(SERVICE_DATE_END)
                .toMillis();
        long delayMillis = Duration.ofMinutes(delayMinutes).toMillis();
        long nextTime = Math.max(serviceDateEnd, findLatestTime(stops));
        leaveTimes = new long[stops.size()];
        for (int index = stops.size() - 1; index >= 0; index--) {
            Stop stop = stops.get(index);
            long leaveTime = toMillis(stop.departureTime(), toMillis(stop.arrivalTime(), nextTime));
            leaveTimes[index] = leaveTime + delayMillis;
            nextTime = toMillis(stop.arrivalTime(), leaveTime);
        }
    }

    /** Returns the latest time that any of {@code stops} has, or 0. */
    public static long findLatestTime(List<Stop> stops) {
        long latestTime = 0;
        for (Stop stop : stops) {
            latestTime = Math.max(latestTime, toMillis(stop.departureTime(), toMillis(stop.arrivalTime(), 0)));
        }
        return latestTime;
    }

    public long getLeaveTime(int stopIndex) {
        return leaveTimes[stopIndex];
    }

    public long getFirstLeaveTime() {
        return Arrays.stream(leaveTimes).min().orElseThrow();
    }

    /** Returns when the train has left every stop at which a journey can start. */
    public long getLastLeaveTime() {
        return Arrays.stream(leaveTimes, 0, leaveTimes.length - 1).max().orElseThrow();
    }

    public long getArrivalTime() {
        return Arrays.stream(leaveTimes).max().orElseThrow();
    }

    private static long toMillis(@Nullable Instant time, long defaultMillis) {
        return time == null ? defaultMillis : time.toEpochMilli();
    }
}
