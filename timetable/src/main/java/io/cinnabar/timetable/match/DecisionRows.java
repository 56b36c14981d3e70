package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.gtfs.AssignedNames;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.match.Matching.Ambiguity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes an ambiguity with the rows of {@code --train-names} that decide it. */
public final class DecisionRows {
    private static final int MAX_NAMED_CANDIDATES = 5;

    private DecisionRows() {}

    public static List<String> describeAmbiguity(FeedScope scope, Ambiguity ambiguity) {
        LoadedDeparture departure = ambiguity.departure();
        DepartureId id = departure.getId();
        List<Train> trains =
                ambiguity.trains().stream().limit(MAX_NAMED_CANDIDATES).toList();
        String candidates = trains.stream()
                .map(train -> train
                        + (train.getAssignedName() == null
                                ? ""
                                : ", which a row gives train=" + train.getAssignedName()))
                .collect(Collectors.joining(" or ", "", ambiguity.trains().size() > trains.size() ? " or others" : ""));
        String summary = ambiguity.duplicateOf() == null
                ? "%s may be %s".formatted(departure.getItinerary(), trains.isEmpty() ? "a changed train" : candidates)
                : "%s may duplicate %s, which is %s"
                        .formatted(departure.getItinerary(), ambiguity.duplicateOf(), candidates);
        List<String> rows = ambiguity.rows() != null
                ? ambiguity.rows()
                : Stream.concat(
                                trains.stream().map(train -> AssignedNames.formatRow(train, id)),
                                Stream.of(AssignedNames.Status.SEPARATE, AssignedNames.Status.CANCELLED)
                                        .filter(status -> status == AssignedNames.Status.SEPARATE
                                                ? scope.acceptsSeparateRow(departure)
                                                : scope.isExpected(departure))
                                        .map(status -> AssignedNames.formatRow(id, status)))
                        .toList();
        String advice =
                rows.isEmpty() ? null : "decide in --train-names with `%s`".formatted(String.join("` or `", rows));
        String reason = departure.belongsToOtherFeed(scope.feedName())
                ? "it was imported with --feed-name %s, so pass that name if this is that feed, or name its trip and pass --overwrite-manual if the feed is renamed"
                        .formatted(departure.getFeedName())
                : ambiguity.reason();
        return Stream.of(summary, reason, advice).filter(Objects::nonNull).toList();
    }

    /** Returns a dated row for each of {@code trains}, with a name that selects no departure and merges no trip. */
    public static List<String> formatNewTrainRows(Timetable timetable, Matching matching, List<Train> trains) {
        return formatNewTrainRows(timetable, matching, trains, "");
    }

    static List<String> formatNewTrainRows(Timetable timetable, Matching matching, List<Train> trains, String status) {
        Map<String, List<LoadedDeparture>> departuresByKey = Stream.of(
                        matching.matches().stream().flatMap(match -> Stream.ofNullable(match.loaded())),
                        matching.unmatched().stream(),
                        matching.ambiguities().stream().map(Ambiguity::departure))
                .flatMap(departures -> departures)
                .collect(Collectors.groupingBy(departure ->
                        TrainNumbers.toSpellingKey(departure.getId().getTrain())));
        Map<String, List<Train>> trainsByKey = timetable.trains().stream()
                .collect(Collectors.groupingBy(train -> TrainNumbers.toSpellingKey(train.getName())));
        List<String> rows = new ArrayList<>();
        for (Train train : trains) {
            Predicate<String> isFree = name -> {
                String key = TrainNumbers.toSpellingKey(name);
                return departuresByKey.getOrDefault(key, List.of()).stream()
                                .noneMatch(departure -> maySelectDeparture(train, departure))
                        && trainsByKey.getOrDefault(key, List.of()).stream()
                                .noneMatch(other -> mayShareDeparture(train, other));
            };
            String name = isFree.test(train.getName()) ? train.getName() : train.findFreeName(isFree);
            rows.add(AssignedNames.formatRow(train, new DepartureId(name, train.getDate()), status));
        }
        return rows;
    }

    private static boolean maySelectDeparture(Train train, LoadedDeparture departure) {
        Candidate candidate = Candidate.compare(train, departure);
        return candidate.hasSameDate()
                || candidate.shiftSeconds() <= Matching.MAX_SHIFT_SECONDS
                || (!candidate.hasSameTripId() && areNearInTime(train.getItinerary(), departure.getItinerary()));
    }

    private static boolean mayShareDeparture(Train train, Train other) {
        return !train.hasRunOf(other)
                && (train.getDate().equals(other.getDate())
                        || train.getDate().equals(other.getAssignedDate())
                        || areNearInTime(train.getItinerary(), other.getItinerary()));
    }

    private static boolean areNearInTime(Itinerary first, Itinerary second) {
        return first.getStartSeconds() <= second.getEndSeconds() + Matching.MAX_SHIFT_SECONDS
                && second.getStartSeconds() <= first.getEndSeconds() + Matching.MAX_SHIFT_SECONDS;
    }
}
