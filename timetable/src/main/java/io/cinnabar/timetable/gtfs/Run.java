package io.cinnabar.timetable.gtfs;

import io.cinnabar.timetable.csv.Location;
import io.cinnabar.timetable.csv.NumberDigits;
import io.cinnabar.timetable.itinerary.Call;
import java.util.BitSet;
import java.util.List;

/**
 * A trip, or one repetition of a trip in {@code frequencies.txt}, that runs on at least one date that is read.
 *
 * @param number the train number, or empty if the feed gives none
 * @param numberKey equal for all spellings of {@code number}
 * @param days the indexes of its dates in the range that is read
 * @param shiftSeconds added to every time in {@code calls}, which repetitions share
 */
record Run(
        Location location,
        String tripId,
        String routeId,
        String number,
        String numberKey,
        NumberDigits digits,
        BitSet days,

        List<Call> calls,
        int shiftSeconds,
        boolean isRepetition) {
    /** Returns the time of its first departure, as the feed writes it. */
    int getStartSeconds() {
        return calls.getFirst().departureSeconds() + shiftSeconds;
    }
}
