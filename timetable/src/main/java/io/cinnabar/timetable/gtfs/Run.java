package io.cinnabar.timetable.gtfs;

import io.cinnabar.timetable.csv.Location;
import java.util.BitSet;
import java.util.List;

/**
 * A trip, or one repetition of a trip in {@code frequencies.txt}, that runs on at least one imported date.
 *
 * @param number the {@code trip_short_name}, or the {@code trip_id} if that is empty
 * @param days the indexes of its dates in the imported range
 * @param shiftSeconds added to every time in {@code calls}, which repetitions share
 */
record Run(
        Location location,
        String tripId,
        String number,
        BitSet days,
        List<Call> calls,
        int shiftSeconds,
        boolean isRepetition) {
    int getStartSeconds() {
        return calls.getFirst().departureSeconds() + shiftSeconds;
    }

    List<Call> shiftCalls() {
        return calls.stream().map(call -> call.shiftTimes(shiftSeconds)).toList();
    }
}
