package io.cinnabar.timetable.match;

import static java.util.Objects.requireNonNull;

import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Call;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.itinerary.Station;
import io.cinnabar.timetable.itinerary.StopMapping;
import io.cinnabar.timetable.match.Matching.Ambiguity;
import io.cinnabar.timetable.match.Matching.Match;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the train of a departure is known. The matcher only proposes one. While a protected departure is not
 * confirmed, any train that gains a section on its date or an adjacent one may be that departure's.
 */
public final class Confirmation {
    private static final long DAY_SECONDS = 24 * 3600;

    /** {@code value} is a number's key, or the hash of a trip id. */
    private record Identifier(LocalDate date, Object value) {}

    private final FeedScope scope;
    private final Timetable timetable;
    private final Set<String> stationNames;
    private final boolean areCodesReused;

    /** The trains that gain a section, each with its departure if it has one. */
    private final Map<Train, @Nullable LoadedDeparture> changedTrains = new HashMap<>();

    private final TreeMap<Long, Train> changedTrainsByStart = new TreeMap<>();
    private final ItineraryIndex<Train> changedIndex;

    /** Built on first use, because most imports confirm every departure without it. */
    private @Nullable Map<Identifier, List<Train>> trainsByIdentifier;

    public Confirmation(FeedScope scope, Matching matching) {
        this.scope = scope;
        timetable = scope.timetable();
        Set<Station> stations = timetable.trains().stream()
                .flatMap(train -> train.getItinerary().calls().stream())
                .map(Call::station)
                .collect(Collectors.toSet());
        stationNames = stations.stream().map(Station::name).collect(Collectors.toSet());
        areCodesReused = findReusedCode(stations, stationNames, matching.matches());
        List<Match> changedMatches =
                matching.matches().stream().filter(this::gainsSection).toList();
        changedMatches.forEach(match -> changedTrains.put(match.train(), match.loaded()));
        List<Train> trains = Stream.concat(
                        changedMatches.stream().map(Match::train),
                        matching.ambiguities().stream().flatMap(ambiguity -> ambiguity.trains().stream()))
                .distinct()
                .toList();
        trains.forEach(train -> changedTrainsByStart.put(train.getItinerary().getStartSeconds(), train));
        changedIndex = new ItineraryIndex<>(trains, Train::getItinerary);
    }

    /** A code identifies a renamed station only within one feed, and only if the edition keeps its codes. */
    public StopMapping mapStops(LoadedDeparture departure, Itinerary itinerary) {
        return new StopMapping(
                departure.getItinerary(),
                itinerary,
                name -> areCodesReused
                        || departure.belongsToOtherFeed(scope.feedName())
                        || stationNames.contains(name));
    }

    /** Returns whether the match's train is known without a decision, and keeps its first and last stop. */
    public boolean isEvident(Match match) {
        LoadedDeparture departure = requireNonNull(match.loaded());
        Train train = match.train();
        if (departure.getItinerary().hasCallsOf(train.getItinerary())
                || (departure.hasManualStops() && departure.wasImportedWith(train.getItinerary()))) {
            return true;
        }
        if (!resembles(train, departure)) {
            return false;
        }
        long shiftSeconds = Candidate.compare(train, departure).shiftSeconds();
        return shiftSeconds == 0
                || streamChangedTrains(departure, Matching.MAX_SHIFT_SECONDS)
                        .filter(rival -> !rival.train().equals(train))
                        .noneMatch(rival ->
                                (rival.shiftSeconds() < shiftSeconds && !isOtherLine(rival)) || hasTakenTripId(rival));
    }

    /** Returns the question about a match of a protected departure, or null if evidence or a decision confirms it. */
    public @Nullable Ambiguity findDoubt(Match match) {
        LoadedDeparture departure = requireNonNull(match.loaded());
        Train train = match.train();
        if (!departure.isProtected() || isEvident(match)) {
            return null;
        }
        if (train.getAssignedName() == null) {
            return createAmbiguity(
                    departure, train, "its stops or times change, and the feed does not confirm its train");
        }
        // Feeds reuse trip ids, so the row of an earlier edition may now name another train.
        long shiftSeconds = Candidate.compare(train, departure).shiftSeconds();
        return streamChangedTrains(departure, Matching.MAX_SHIFT_SECONDS)
                .filter(rival -> 2 * rival.shiftSeconds() < shiftSeconds
                        && (rival.hasCompatibleNumber() || rival.isIdentical())
                        && (rival.train().getAssignedName() == null
                                || (rival.isIdentical()
                                        && isEarlierAssignment(train, departure)
                                        && isEarlierAssignment(rival.train(), changedTrains.get(rival.train())))))
                .findFirst()
                .map(
                        rival -> new Ambiguity(
                                departure,
                                List.of(train, rival.train()),
                                null,
                                "--train-names moves it to the more distant trip; remove the rows of earlier editions, or name both trips"))
                .orElse(null);
    }

    /** Returns the question about a departure that has no train, or null if none is needed. */
    public @Nullable Ambiguity findDoubt(LoadedDeparture unmatched) {
        boolean hasRow = scope.isExcluded(unmatched) || scope.isSeparate(unmatched);
        if (hasRow || unmatched.isCancelled()) {
            // A stored cancellation says nothing about a new train, which may be the cancelled one again.
            return streamChangedTrains(unmatched, Matching.MAX_SHIFT_SECONDS)
                    .map(Candidate::train)
                    .filter(train -> train.getAssignedName() == null
                            && (resembles(train, unmatched) || (!hasRow && unmatched.isProtected() && isNew(train))))
                    .findFirst()
                    .map(
                            train -> new Ambiguity(
                                    unmatched,
                                    List.of(train),
                                    null,
                                    "it was declared cancelled or separate, but the feed may list it; remove that row, or name the trip"))
                    .orElse(null);
        }
        return !unmatched.isProtected() || unmatched.hasArrived() || recursOnCoveredDate(unmatched)
                ? null
                : createAmbiguity(unmatched, null, "no train of the feed is confirmed as this departure");
    }

    private boolean gainsSection(Match match) {
        LoadedDeparture loaded = match.loaded();
        Itinerary itinerary = match.train().getItinerary();
        return loaded == null
                || loaded.isWithdrawn()
                || (!loaded.getItinerary().hasCallsOf(itinerary)
                        && mapStops(loaded, itinerary).gainsSection());
    }

    private boolean isNew(Train changedTrain) {
        LoadedDeparture own = changedTrains.get(changedTrain);
        return own == null || own.isWithdrawn();
    }

    private boolean resembles(Train train, LoadedDeparture departure) {
        StopMapping mapping = mapStops(departure, train.getItinerary());
        return mapping.isIdentical()
                || (mapping.getEndShiftSeconds() <= Candidate.NEAR_SECONDS && departure.hasIdentifierOf(train));
    }

    /** Returns whether the rival's train has all stops of another departure, and only shares a part of this one's. */
    private boolean isOtherLine(Candidate rival) {
        LoadedDeparture own = changedTrains.get(rival.train());
        return own != null && Candidate.compare(rival.train(), own).outranks(rival);
    }

    /** Returns whether the rival's train has the departure's trip id, and resembles no departure of its own. */
    private boolean hasTakenTripId(Candidate rival) {
        LoadedDeparture own = changedTrains.get(rival.train());
        return rival.hasSameTripId() && !rival.hasCompatibleNumber() && (own == null || !resembles(rival.train(), own));
    }

    /** Returns whether the feed has given the code of a matched departure's station to another station. */
    private static boolean findReusedCode(Set<Station> stations, Set<String> names, List<Match> matches) {
        Set<String> codes = stations.stream().map(Station::code).collect(Collectors.toSet());
        return matches.stream()
                .flatMap(match -> Stream.ofNullable(match.loaded()))
                .flatMap(departure -> departure.getItinerary().calls().stream())
                .map(Call::station)
                .anyMatch(station -> !stations.contains(station)
                        && names.contains(station.name())
                        && codes.contains(station.code())
                        && !station.name().isEmpty());
    }

    /** Returns whether the feed lacks the departure's date, but lists its train unchanged a day or a week away. */
    private boolean recursOnCoveredDate(LoadedDeparture departure) {
        LocalDate date = departure.getId().getServiceDate();
        return !timetable.coveredDates().contains(date)
                && Stream.of(1, -1, 7, -7)
                        .anyMatch(dayCount -> streamIdentifiedTrains(departure, date.plusDays(dayCount))
                                .anyMatch(train -> departure.hasIdentifierOf(train)
                                        && mapStops(
                                                        departure,
                                                        train.getItinerary().shiftTimes(-dayCount * DAY_SECONDS))
                                                .isIdentical()));
    }

    /** Returns whether an earlier import has applied the row that names {@code train}. */
    private static boolean isEarlierAssignment(Train train, @Nullable LoadedDeparture departure) {
        return departure != null
                && departure.getInputs().contains(ImportRecord.Input.ASSIGNED_NAME)
                && departure.getTripHash() == ImportRecord.hashTripId(train.getTripId());
    }

    /** Lists the likeliest trains. They only help the operator, and decide nothing. */
    private Ambiguity createAmbiguity(LoadedDeparture departure, @Nullable Train matchedTrain, String reason) {
        List<Train> trains = Stream.concat(
                        Stream.ofNullable(matchedTrain),
                        Stream.concat(
                                        streamIdentifiedTrains(
                                                        departure,
                                                        departure.getId().getServiceDate())
                                                .filter(changedTrains::containsKey)
                                                .map(train -> Candidate.compare(train, departure)),
                                        streamChangedTrains(departure, Matching.MAX_SHIFT_SECONDS))
                                .sorted(Comparator.comparingLong(Candidate::shiftSeconds))
                                .map(Candidate::train))
                .distinct()
                .toList();
        if (trains.isEmpty()) {
            long startSeconds = departure.getItinerary().getStartSeconds();
            trains = Stream.of(
                            changedTrainsByStart.floorEntry(startSeconds),
                            changedTrainsByStart.higherEntry(startSeconds))
                    .filter(Objects::nonNull)
                    .map(Map.Entry::getValue)
                    .toList();
        }
        return new Ambiguity(departure, trains, null, reason);
    }

    private Stream<Candidate> streamChangedTrains(LoadedDeparture departure, long windowSeconds) {
        return changedIndex.findAlong(departure.getItinerary(), windowSeconds).stream()
                .map(train -> Candidate.compare(train, departure))
                .filter(Candidate::hasCommonSection);
    }

    private Stream<Train> streamIdentifiedTrains(LoadedDeparture departure, LocalDate date) {
        if (trainsByIdentifier == null) {
            trainsByIdentifier = timetable.trains().stream()
                    .flatMap(train -> Stream.<Object>of(
                                    train.getNumberKey(), ImportRecord.hashTripId(train.getTripId()))
                            .map(value -> Map.entry(new Identifier(train.getDate(), value), train)))
                    .collect(Collectors.groupingBy(
                            Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        }
        Map<Identifier, List<Train>> trains = trainsByIdentifier;
        return Stream.<Object>concat(departure.getNumberKeys().stream(), Stream.of(departure.getTripHash()))
                .flatMap(value -> trains.getOrDefault(new Identifier(date, value), List.of()).stream());
    }
}
