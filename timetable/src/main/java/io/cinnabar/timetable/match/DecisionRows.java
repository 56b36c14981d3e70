package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.gtfs.AssignedNames;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.match.Matching.Ambiguity;
import java.util.List;
import java.util.Objects;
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
        String rows = Stream.concat(
                        trains.stream().map(train -> AssignedNames.formatRow(train, id)),
                        Stream.of(AssignedNames.formatRow(
                                id,
                                scope.isExpected(departure)
                                        ? AssignedNames.Status.CANCELLED
                                        : AssignedNames.Status.SEPARATE)))
                .collect(Collectors.joining("` or `", "decide in --train-names with `", "`"));
        String reason = departure.belongsToOtherFeed(scope.feedName())
                ? "it was imported with --feed-name %s, so pass that name if this is that feed, or name its trip and pass --overwrite-manual if the feed is renamed"
                        .formatted(departure.getFeedName())
                : ambiguity.reason();
        return Stream.of(summary, reason, rows).filter(Objects::nonNull).toList();
    }
}
