package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.gtfs.AssignedNames;
import io.cinnabar.timetable.gtfs.Train;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The question whether two trains that run together have their own coaches.
 *
 * @param hash of the pair of keys, so that one answer holds for all dates
 * @param trains those of the feed, which are not loaded without an answer
 */
record Overlap(long hash, List<Train> trains, @Nullable LoadedDeparture departure) {
    static Overlap createForTrains(List<Train> pair) {
        long firstKey = TrainHashes.hashKey(pair.getFirst());
        long secondKey = TrainHashes.hashKey(pair.getLast());
        return new Overlap(
                TrainHashes.combineHashes(Math.min(firstKey, secondKey), Math.max(firstKey, secondKey)), pair, null);
    }

    /** Equal keys do not tell the two apart on another date, so that answer holds for one departure. */
    static Overlap createForDeparture(Train train, LoadedDeparture departure, String feedName) {
        long key = TrainHashes.hashKey(train);
        long otherKey = departure.getRecord().keys().getFirst();
        if (departure.belongsToOtherFeed(feedName)) {
            otherKey = TrainHashes.combineHashes(otherKey, TrainHashes.hashText(departure.getFeedName()));
        } else if (departure.hasKeyOf(train)) {
            otherKey = departure.getId().getSegmentKey();
        }
        return new Overlap(
                TrainHashes.combineHashes(Math.min(key, otherKey), Math.max(key, otherKey)), List.of(train), departure);
    }

    Question toQuestion() {
        Train train = trains.getFirst();
        DepartureId id = departure == null ? new DepartureId(train.getBaseName(), train.getDate()) : departure.getId();
        String questionId = Question.formatId(hash);
        return new Question(
                questionId,
                id.getTrain(),
                id.getServiceDate(),
                "%s and %s run together, so they are either coupled trains with their own coaches, or one train whose trips need one name in --train-names"
                        .formatted(train, departure == null ? trains.getLast() : departure),
                "%s and %s have their own coaches on every date; if they are one train, its seats are sold twice"
                        .formatted(
                                train.getBaseName(),
                                departure == null
                                        ? trains.getLast().getBaseName()
                                        : departure.getId().getTrain()),
                List.of(AssignedNames.formatRow(null, id, AssignedNames.Status.COUPLED, questionId)));
    }
}
