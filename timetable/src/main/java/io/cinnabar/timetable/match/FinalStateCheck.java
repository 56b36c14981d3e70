package io.cinnabar.timetable.match;

import io.cinnabar.timetable.gtfs.LineNumbers;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.itinerary.OverlapIndex;
import io.cinnabar.timetable.match.Matching.Contradiction;
import io.cinnabar.timetable.match.Matching.Match;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The invariant of an import: each train that it loads is evidently different from each departure that keeps its stops
 * and is on sale or {@linkplain LoadedDeparture#isProtected protected} afterwards. It compares stations and absolute
 * times, so it depends on neither the service dates nor the rule that produced a match. The feed's reader has already
 * compared the trains with each other.
 */
final class FinalStateCheck {
    private static final long DAY_SECONDS = 24 * 3600;

    /** Up to this shift, a train is a version of its departure however close another departure is. */
    private static final long MAX_MINOR_SHIFT_SECONDS = 10 * 60;

    private final Timetable timetable;
    private final List<LoadedDeparture> departures;
    private final String feedName;
    private final FeedScope scope;

    /** Built on first use, because most imports need neither. */
    private @Nullable ItineraryIndex<Train> trainIndex;

    private @Nullable ItineraryIndex<LoadedDeparture> departureIndex;

    /** {@code departures} are all that run at the imported times, whatever their service dates. */
    FinalStateCheck(FeedScope scope, List<LoadedDeparture> departures) {
        this.scope = scope;
        this.departures = departures;
        timetable = scope.timetable();
        feedName = scope.feedName();
    }

    /** Returns {@code matching} with ambiguities in place of the matches that violate the invariant. */
    Matching enforceInvariant(Matching matching) {
        // The departure of a removed match keeps its stops, which can cause further violations.
        List<Contradiction> violations = findViolations(matching);
        while (!violations.isEmpty()) {
            matching = matching.withContradictions(violations);
            violations = findViolations(matching);
        }
        return matching;
    }

    private List<Contradiction> findViolations(Matching matching) {
        Map<LoadedDeparture, Match> matchesByDeparture = new HashMap<>();
        matching.matches().stream()
                .filter(match -> match.loaded() != null)
                .forEach(match -> matchesByDeparture.put(match.loaded(), match));
        // The loader keeps other trains off the sections of an ambiguous departure.
        Set<LoadedDeparture> excluded = new HashSet<>();
        matching.ambiguities().forEach(ambiguity -> excluded.add(ambiguity.departure()));
        // One that the feed lacks is withdrawn, or needs a confirmation.
        matching.unmatched().stream()
                .filter(departure -> scope.isExpected(departure) && !departure.isCancelled())
                .forEach(excluded::add);
        List<LoadedDeparture> retained = departures.stream()
                .filter(departure -> (departure.isOnSale() || departure.isProtected())
                        && !excluded.contains(departure)
                        && !scope.isExcluded(departure)
                        && !followsFeed(departure, matchesByDeparture.get(departure)))
                .toList();
        if (retained.isEmpty()) {
            return List.of();
        }
        ItineraryIndex<LoadedDeparture> index = new ItineraryIndex<>(
                retained, departure -> departure.getItinerary().withTimeBounds());
        OverlapIndex<LoadedDeparture> overlapIndex =
                new OverlapIndex<>(retained, LoadedDeparture::listTrainNumbers, LoadedDeparture::getItinerary);
        Map<Object, List<LoadedDeparture>> retainedByIdentifier = new HashMap<>();
        retained.forEach(departure -> streamIdentifiers(
                        departure.listTrainNumbers(), departure.getNumberKeys(), departure.getTripHash())
                .forEach(value -> retainedByIdentifier
                        .computeIfAbsent(value, _ -> new ArrayList<>())
                        .add(departure)));
        Set<String> lineKeys = LineNumbers.findKeys(timetable.trains());
        List<Contradiction> violations = new ArrayList<>();
        for (Match match : matching.matches()) {
            if (!match.isIn(timetable.settings().dates())) {
                continue;
            }
            Train train = match.train();
            List<LoadedDeparture> overlapping = lineKeys.contains(train.getNumberKey())
                    ? List.of()
                    : overlapIndex.findOverlapping(train.getDigits().listTrainNumbers(), train.getItinerary());
            Set<LoadedDeparture> nearby = new LinkedHashSet<>(
                    index.findNear(train.getItinerary().withTimeBounds(), Matching.MAX_SHIFT_SECONDS));
            nearby.addAll(overlapping);
            List<LoadedDeparture> namesakes = isUndecidedChange(match)
                    ? streamIdentifiers(
                                    train.getDigits().listTrainNumbers(),
                                    List.of(train.getNumberKey()),
                                    ImportRecord.hashTripId(train.getTripId()))
                            .flatMap(value -> retainedByIdentifier.getOrDefault(value, List.of()).stream())
                            .filter(departure -> departure.getItinerary().getStartSeconds()
                                            <= train.getItinerary().getEndSeconds()
                                    && train.getItinerary().getStartSeconds()
                                            <= departure.getItinerary().getEndSeconds()
                                    && isSimultaneousNamesake(
                                            match, departure, lineKeys.contains(train.getNumberKey())))
                            .toList()
                    : List.of();
            nearby.addAll(namesakes);
            for (LoadedDeparture departure : nearby) {
                boolean isOverlapping = overlapping.contains(departure) && departure.sharesWholeNumber(train);
                Match departureMatch = matchesByDeparture.get(departure);
                if (!departure.equals(match.loaded())
                        && (namesakes.contains(departure)
                                || !areEvidentlyDifferent(match, departure, departureMatch, isOverlapping))) {
                    violations.add(new Contradiction(
                            departure,
                            departureMatch == null ? null : departureMatch.train(),
                            match.train(),
                            describeViolation(departure)));
                }
            }
        }
        return violations;
    }

    static Stream<Object> streamIdentifiers(List<String> numbers, List<String> numberKeys, long tripHash) {
        return Stream.of(numbers, numberKeys, List.of(tripHash))
                .<Object>flatMap(List::stream)
                .distinct();
    }

    /** Returns whether a train of the feed stands for the departure after the import. */
    private boolean followsFeed(LoadedDeparture departure, @Nullable Match match) {
        return match != null
                && ((match.isIn(timetable.settings().dates()) && !departure.hasManualStops())
                        || departure.getItinerary().hasCallsOf(match.train().getItinerary()));
    }

    /** Returns whether a new train has the departure's number or trip id while that runs, whatever their stations. */
    private boolean isSimultaneousNamesake(Match match, LoadedDeparture departure, boolean isLine) {
        Train train = match.train();
        boolean isSameTrip = !departure.belongsToOtherFeed(feedName)
                && departure.getId().getServiceDate().equals(train.getDate())
                && departure.hasIdentifierOf(train)
                && departure.getTripHash() == ImportRecord.hashTripId(train.getTripId());
        return (isSameTrip || (!isLine && departure.mayHaveNumberOf(train)))
                && train.getItinerary().runsDuring(departure.getItinerary());
    }

    /** Returns whether the match is no train that the cluster has on sale at these times, and has no decision. */
    private static boolean isUndecidedChange(Match match) {
        LoadedDeparture loaded = match.loaded();
        return match.train().getAssignedName() == null
                && (loaded == null
                        || loaded.isWithdrawn()
                        || !loaded.getItinerary().runsDuring(match.train().getItinerary()));
    }

    /** {@code departureMatch} gives {@code departure} its own train, if the feed has one. {@code isOverlapping} means that both are on their common section at one time, with one train number. */
    private boolean areEvidentlyDifferent(
            Match match, LoadedDeparture departure, @Nullable Match departureMatch, boolean isOverlapping) {
        Train train = match.train();
        Alignment alignment = new Alignment(train.getItinerary(), departure.getItinerary());
        if (!alignment.hasCommonSection()) {
            return true;
        }
        // Trains of different numbers often meet at one station.
        long shiftSeconds =
                departure.hasOtherNumber(train) ? alignment.getMinShiftSeconds() : alignment.getMinCallShiftSeconds();
        if (!isOverlapping && shiftSeconds > getMaxShiftSeconds(train, departure, alignment)) {
            return true;
        }
        // The cluster has had both side by side, or the feed has both.
        LoadedDeparture loaded = match.loaded();
        if (loaded != null
                && (loaded.isOnSale() || loaded.isProtected() || !departure.isOnSale())
                && isCloserVersion(
                        loaded.getItinerary(),
                        train.getItinerary(),
                        departure.getItinerary(),
                        alignment,
                        shiftSeconds)) {
            return true;
        }
        if (departureMatch != null
                && isCloserVersion(
                        departureMatch.train().getItinerary(),
                        departure.getItinerary(),
                        train.getItinerary(),
                        alignment,
                        shiftSeconds)) {
            return true;
        }
        if (train.getAssignedName() != null) {
            boolean isSameTrip = departure.isOnSale()
                    && !departure.belongsToOtherFeed(feedName)
                    && departure.getTripHash() == ImportRecord.hashTripId(train.getTripId())
                    && departure.getId().getServiceDate().equals(train.getDate())
                    && shiftSeconds <= Candidate.NEAR_SECONDS;
            return departureMatch != null
                    || !(isSameTrip
                            || train.getAssignedName().equals(departure.getId().getTrain()));
        }
        return hasCounterpart(train, departure, alignment);
    }

    /** Returns the shift up to which they may be one train, or -1. */
    private long getMaxShiftSeconds(Train train, LoadedDeparture departure, Alignment alignment) {
        if (departure.getTripHash() == ImportRecord.hashTripId(train.getTripId())) {
            return Matching.MAX_SHIFT_SECONDS;
        }
        boolean hasOtherNumber = departure.hasOtherNumber(train);
        if (!departure.belongsToOtherFeed(feedName)) {
            return hasOtherNumber ? Candidate.NEAR_SECONDS : Matching.MAX_SHIFT_SECONDS;
        }
        // The trains of several operators share sections.
        if (hasOtherNumber) {
            return alignment.hasSameStations() ? 0 : -1;
        }
        return departure.isProtected() || alignment.hasSameStations() || areNumbered(train, departure)
                ? Candidate.NEAR_SECONDS
                : Alignment.MIN_MAIN_LINE_HEADWAY_SECONDS;
    }

    /**
     * Returns whether {@code version}, another version of {@code itinerary}, shares as many calls with {@code rival}, and
     * {@code rival} is not much closer to {@code itinerary}.
     *
     * @param rivalAlignment of {@code itinerary} and {@code rival}
     * @param rivalShiftSeconds how close those two are
     */
    private static boolean isCloserVersion(
            Itinerary version, Itinerary itinerary, Itinerary rival, Alignment rivalAlignment, long rivalShiftSeconds) {
        long shiftSeconds = new Alignment(version, itinerary).getShiftSeconds();
        return shiftSeconds <= Math.max(MAX_MINOR_SHIFT_SECONDS, 2 * rivalShiftSeconds)
                && new Alignment(version, rival).countCommonCalls() >= rivalAlignment.countCommonCalls();
    }

    /** Returns whether the feed lists the departure's train as another trip, on the train's date or a week from its own. */
    private boolean hasCounterpart(Train train, LoadedDeparture departure, Alignment alignment) {
        long dayCount = ChronoUnit.DAYS.between(departure.getId().getServiceDate(), train.getDate());
        long shiftSeconds = alignment.getMinShiftSeconds();
        boolean mayBeSection = alignment.getMinCallShiftSeconds() <= Candidate.NEAR_SECONDS
                && !alignment.hasSameStations()
                && departure.getNumberKeys().contains(train.getNumberKey());
        return dayCount != 0
                && !mayBeSection
                && LongStream.of(dayCount, 7L * Long.signum(dayCount))
                        .anyMatch(count -> hasCounterpart(train, departure, count * DAY_SECONDS, shiftSeconds));
    }

    /** A counterpart is less than half as far from the departure as {@code train} is, and closest to that departure. */
    private boolean hasCounterpart(Train train, LoadedDeparture departure, long offsetSeconds, long shiftSeconds) {
        if (trainIndex == null || departureIndex == null) {
            trainIndex = new ItineraryIndex<>(timetable.trains(), Train::getItinerary);
            departureIndex = new ItineraryIndex<>(departures, LoadedDeparture::getItinerary);
        }
        for (Train other : trainIndex.findAlong(departure.getItinerary().shiftTimes(offsetSeconds), shiftSeconds)) {
            Itinerary counterpart = other.getItinerary().shiftTimes(-offsetSeconds);
            long ownShiftSeconds = computeWholeShift(counterpart, departure);
            if (!other.getTripId().equals(train.getTripId())
                    && 2 * ownShiftSeconds < shiftSeconds
                    && departureIndex.findAlong(counterpart, ownShiftSeconds).stream()
                            .noneMatch(rival -> computeWholeShift(counterpart, rival) < ownShiftSeconds)) {
                return true;
            }
        }
        return false;
    }

    /** Returns {@link Alignment#UNRELATED} unless both have the same stations. */
    private static long computeWholeShift(Itinerary itinerary, LoadedDeparture departure) {
        Alignment alignment = new Alignment(itinerary, departure.getItinerary());
        return alignment.hasSameStations() ? alignment.getShiftSeconds() : Alignment.UNRELATED;
    }

    private static boolean areNumbered(Train train, LoadedDeparture departure) {
        return !train.getNumberKey().isEmpty() && !departure.getNumberKeys().isEmpty();
    }

    private String describeViolation(LoadedDeparture departure) {
        return timetable.settings().dates().contains(departure.getId().getServiceDate())
                ? "both would have the seats of one section at about the same time"
                : "it may have moved across midnight or be listed on two dates; name the trip in --train-names, or leave it out with --skip-conflicts";
    }
}
