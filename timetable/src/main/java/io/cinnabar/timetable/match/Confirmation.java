package io.cinnabar.timetable.match;

import static java.util.Objects.requireNonNull;

import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.gtfs.AssignedNames;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.Call;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.itinerary.Station;
import io.cinnabar.timetable.itinerary.StopMapping;
import io.cinnabar.timetable.match.Matching.Ambiguity;
import io.cinnabar.timetable.match.Matching.Match;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the train of a departure is known. The matcher only proposes one. While a protected departure is not
 * confirmed, any train that gains a section on its date or an adjacent one may be that departure's.
 */
public final class Confirmation {
    private static final List<Integer> RECURRENCE_DAY_COUNTS = List.of(1, -1, 7, -7);

    /** {@code value} is a number's key, or the hash of a trip id. */
    private record Identifier(LocalDate date, Object value) {}

    private final FeedScope scope;
    private final Timetable timetable;
    private final Matching matching;
    private final Set<Station> stations;
    private final Set<String> stationNames;
    private final boolean areCodesReused;

    /** The trains that gain a section, each with its departure if it has one. */
    private final Map<Train, @Nullable LoadedDeparture> changedTrains = new HashMap<>();

    private final TreeMap<Long, Train> changedTrainsByStart = new TreeMap<>();
    private final ItineraryIndex<Train> changedIndex;
    private final ItineraryIndex<Train> untimedChangedIndex;
    private final ItineraryIndex<LoadedDeparture> unmatchedIndex;

    private final Function<LocalDate, List<DepartureSummary>> listDepartures;
    private final Map<LocalDate, List<ImportRecord>> recordsByDate = new HashMap<>();

    /** Built on first use, because most imports confirm every departure without it. */
    private @Nullable Map<Identifier, List<Train>> trainsByIdentifier;

    /** {@code listDepartures} returns the cluster's departures of any date. */
    public Confirmation(
            FeedScope scope, Matching matching, Function<LocalDate, List<DepartureSummary>> listDepartures) {
        this.listDepartures = listDepartures;
        this.scope = scope;
        this.matching = matching;
        timetable = scope.timetable();
        stations = timetable.trains().stream()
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
        untimedChangedIndex = new ItineraryIndex<>(
                trains,
                train -> boundUntimedCalls(
                        train.getItinerary(), train.getItinerary().getEndSeconds(), false));
        unmatchedIndex = new ItineraryIndex<>(matching.unmatched(), LoadedDeparture::getItinerary);
    }

    /** A code identifies a renamed station only within one feed, and only if the edition keeps its codes. */
    public StopMapping mapStops(LoadedDeparture departure, Itinerary itinerary) {
        return new StopMapping(
                departure.getItinerary(),
                itinerary,
                name -> areCodesReused || departure.belongsToOtherFeed(scope.feedName()) || stationNames.contains(name),
                stations);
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
                        .noneMatch(
                                rival -> (isCloser(rival, train, 1) && !isOtherLine(rival)) || hasTakenTripId(rival));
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
        Stream<Train> closerTrains = streamChangedTrains(departure, Matching.MAX_SHIFT_SECONDS)
                .filter(rival -> isCloser(rival, train, 2)
                        && (rival.hasCompatibleNumber() || rival.isIdentical())
                        && (rival.train().getAssignedName() == null
                                || (rival.isIdentical()
                                        && isEarlierAssignment(train, departure)
                                        && isEarlierAssignment(rival.train(), changedTrains.get(rival.train())))))
                .map(Candidate::train);
        Stream<Train> namesakes = isEarlierAssignment(train, departure) && !departure.hasIdentifierOf(train)
                ? streamUndecidedNamesakes(departure)
                : Stream.empty();
        return Stream.concat(closerTrains, namesakes)
                .findFirst()
                .map(
                        rival -> new Ambiguity(
                                departure,
                                List.of(train, rival),
                                null,
                                "--train-names moves it to the less likely trip; remove the rows of earlier editions, or name both trips"))
                .orElse(null);
    }

    /** Returns whether {@code train} is over {@code factor} times as far from the departure as the rival, by calls or legs. */
    private static boolean isCloser(Candidate rival, Train train, int factor) {
        Itinerary itinerary = rival.departure().getItinerary();
        return factor * rival.shiftSeconds()
                        < Candidate.compare(train, rival.departure()).shiftSeconds()
                || factor * new Alignment(rival.train().getItinerary(), itinerary).getLegShiftSeconds()
                        < new Alignment(train.getItinerary(), itinerary).getLegShiftSeconds();
    }

    /** Returns the question about a departure that has no train, or null if none is needed. */
    public @Nullable Ambiguity findDoubt(LoadedDeparture unmatched) {
        boolean hasRow = scope.isExcluded(unmatched) || scope.isSeparate(unmatched);
        if (hasRow || unmatched.isCancelled()) {
            // A stored cancellation says nothing about a new train, which may be the cancelled one again. Nor does
            // the row that stored it.
            boolean hasCurrentRow = scope.isSeparate(unmatched) || (hasRow && !unmatched.isCancelled());
            Stream<Train> nearbyTrains = streamChangedTrains(unmatched, Matching.MAX_SHIFT_SECONDS)
                    .map(Candidate::train)
                    .filter(train -> train.getAssignedName() == null
                            && (resembles(train, unmatched)
                                    || (!hasCurrentRow && unmatched.isProtected() && isNew(train))));
            return Stream.concat(nearbyTrains, streamReturnedTrains(unmatched))
                    .findFirst()
                    .map(train -> createReturnAmbiguity(unmatched, train, hasRow))
                    .or(() -> findContradictoryRows(unmatched))
                    .or(() -> findReturnedMerge(unmatched))
                    .orElse(null);
        }
        return !unmatched.isProtected()
                        || unmatched.hasArrived()
                        || (recursOnCoveredDate(unmatched) && !hasExtraTrainNearby(unmatched))
                ? null
                : createAmbiguity(unmatched, null, "no train of the feed is confirmed as this departure");
    }

    /** The departure already has a status, so only a row for {@code train} decides it. */
    private Ambiguity createReturnAmbiguity(LoadedDeparture departure, Train train, boolean hasRow) {
        List<String> rows = listAlternativeRows(AssignedNames.formatRow(train, departure.getId()), train);
        String reason = hasRow
                ? "a row declares it cancelled or separate, but the feed may list it; if so, remove that row and use the first row below"
                : "it was declared cancelled, but the feed may list it; if so, use the first row below";
        return new Ambiguity(
                departure, List.of(train), null, reason + ", or the last if the trip is a new train", rows);
    }

    /** Returns {@code firstRow}, the row for the train's own departure if it has one, and the row for a new train. */
    private List<String> listAlternativeRows(String firstRow, Train train) {
        return Stream.of(
                        Stream.of(firstRow),
                        Stream.ofNullable(changedTrains.get(train))
                                .map(own -> AssignedNames.formatRow(train, own.getId())),
                        DecisionRows.formatNewTrainRows(timetable, matching, List.of(train)).stream())
                .flatMap(rows -> rows)
                .toList();
    }

    /**
     * Merging rows need a name, so they do not declare that their train is not a cancelled or separate one. Dated rows do
     * if they override undated merging rows, or have {@link AssignedNames#NEW_TRAIN_STATUS}.
     */
    private Optional<Ambiguity> findReturnedMerge(LoadedDeparture departure) {
        if (!departure.isProtected() || !(departure.isCancelled() || scope.isExcluded(departure))) {
            return Optional.empty();
        }
        List<Train> trains = Stream.concat(
                        streamChangedTrains(departure, Matching.MAX_SHIFT_SECONDS)
                                .filter(rival -> rival.shiftSeconds() <= Matching.MAX_SHIFT_SECONDS),
                        streamIdentifiedTrains(departure, departure.getId().getServiceDate())
                                .map(train -> Candidate.compare(train, departure))
                                .filter(Candidate::hasCommonSection))
                .filter(rival -> rival.train().getMerge() == Train.Merge.BY_NAME
                        && ((departure.isCancelled()
                                        && (rival.hasSameDate() || rival.shiftSeconds() <= Matching.MAX_SHIFT_SECONDS))
                                || rival.isSimultaneous()
                                || sharesIdentifier(rival)
                                || resembles(rival.train(), departure)))
                .map(Candidate::train)
                .filter(train -> changedTrains.containsKey(train) && changedTrains.get(train) == null)
                .distinct()
                .toList();
        return trains.stream()
                .filter(Train::isMergedByUndatedRows)
                .findFirst()
                .map(train -> createReturnAmbiguity(departure, train, scope.isExcluded(departure)))
                .or(() -> findReturnedDatedMerge(departure, trains));
    }

    /** The rows for a new train would equal the merging rows, so they have a status. A row for {@code departure} may be outdated. */
    private Optional<Ambiguity> findReturnedDatedMerge(LoadedDeparture departure, List<Train> mergedTrains) {
        AssignedNames names = timetable.settings().assignedNames();
        List<Train> trains = mergedTrains.stream()
                .filter(train -> !names.hasCommonUndatedName(train) && !names.isDeclaredNew(train))
                .sorted(Comparator.comparingLong(
                        train -> Candidate.compare(train, departure).shiftSeconds()))
                .toList();
        if (trains.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(new Ambiguity(
                departure,
                trains,
                null,
                "it was declared cancelled or separate, but dated rows may merge its trips under another name; if so, replace them with that train's rows below and remove any row that declares this, or else replace them with the last rows, which have status=new",
                Stream.concat(
                                trains.stream().map(train -> AssignedNames.formatRow(train, departure.getId())),
                                Stream.of(String.join(
                                        "` and `",
                                        DecisionRows.formatNewTrainRows(
                                                timetable, matching, trains, AssignedNames.NEW_TRAIN_STATUS))))
                        .toList()));
    }

    /** A status exempts the departure from the matching, so a trip with its name would become a second departure. */
    private Optional<Ambiguity> findContradictoryRows(LoadedDeparture departure) {
        if (!scope.isExcluded(departure)) {
            return Optional.empty();
        }
        return matching.listNewTrains().stream()
                .filter(train -> isAssignedTo(train, departure))
                .findFirst()
                .map(train -> new Ambiguity(
                        departure,
                        List.of(train),
                        null,
                        "a row declares it cancelled or separate, but another gives a trip its name; remove that row with the status, or if the trip is another train, change the name in its rows",
                        List.of()));
    }

    private static boolean isAssignedTo(Train train, LoadedDeparture departure) {
        if (train.getAssignedName() == null
                || !TrainNumbers.toKey(train.getName())
                        .equals(TrainNumbers.toKey(departure.getId().getTrain()))) {
            return false;
        }
        Candidate candidate = Candidate.compare(train, departure);
        return train.getAssignedDate() != null
                ? departure.getId().getServiceDate().equals(train.getAssignedDate())
                : candidate.hasSameDate() || candidate.shiftSeconds() <= Matching.MAX_SHIFT_SECONDS;
    }

    /** Returns the question about a departure that a row once named, if a trip that rows merged into it may be new. */
    public @Nullable Ambiguity findOmittedMerge(Match match) {
        LoadedDeparture departure = requireNonNull(match.loaded());
        if (!departure.getInputs().contains(ImportRecord.Input.ASSIGNED_NAME)) {
            return null;
        }
        return Stream.of(departure.getItinerary(), match.train().getItinerary())
                .flatMap(itinerary -> changedIndex.findAlong(itinerary, Candidate.NEAR_SECONDS).stream()
                        .filter(train -> new Alignment(train.getItinerary(), itinerary).isSimultaneous()))
                .filter(train -> !train.equals(match.train()) && train.getAssignedName() == null && isNew(train))
                .findFirst()
                .map(train -> new Ambiguity(
                        departure,
                        List.of(match.train(), train),
                        null,
                        "a row named it in an earlier import, and may have merged both trips; pass those rows, or give the new trip its own name",
                        listAlternativeRows(
                                AssignedNames.formatRow(match.train(), departure.getId()) + "` and `"
                                        + AssignedNames.formatRow(train, departure.getId()),
                                train)))
                .orElse(null);
    }

    /** Returns the question about a departure with manual stops, if another trip may be a section that they lack or keep. */
    public @Nullable Ambiguity findSplitOfManualStops(Match match) {
        LoadedDeparture departure = requireNonNull(match.loaded());
        if (!departure.hasManualStops() || departure.belongsToOtherFeed(scope.feedName())) {
            return null;
        }
        List<Train> sections = Stream.of(
                        streamRemovedSections(match),
                        streamKeptSections(match),
                        streamKeptEnd(match, true),
                        streamKeptEnd(match, false))
                .flatMap(trains -> trains)
                .filter(train -> !train.equals(match.train())
                        && !repeatsWholeRun(train, match)
                        && (train.getAssignedName() == null || train.isMergedByUndatedRows()))
                .distinct()
                .toList();
        if (sections.isEmpty()) {
            return null;
        }
        String ownRows = streamJoinedTrains(match)
                .map(train -> AssignedNames.formatRow(train, departure.getId()))
                .collect(Collectors.joining("` and `"));
        String separateRows = sections.stream()
                .map(train -> Optional.ofNullable(changedTrains.get(train))
                        .map(own -> AssignedNames.formatRow(train, own.getId()))
                        .orElseGet(() -> DecisionRows.formatNewTrainRows(timetable, matching, List.of(train))
                                .getFirst()))
                .collect(Collectors.joining("` and `"));
        return new Ambiguity(
                departure,
                Stream.concat(Stream.of(match.train()), sections.stream()).toList(),
                null,
                "another trip may be a section that its manual stops lack or keep; if so, pass --keep-manual and the rows that give both trips its name, or the last rows if the other trips have their own coaches",
                Stream.concat(
                                sections.stream()
                                        .map(train -> ownRows + "` and `"
                                                + AssignedNames.formatRow(train, departure.getId())),
                                Stream.of(separateRows))
                        .toList());
    }

    /**
     * Returns the new trains that continue or precede the match's train. If that is unchanged, only those of its date
     * count, whose section an earlier edition may have had.
     */
    private Stream<Train> streamRemovedSections(Match match) {
        LoadedDeparture departure = requireNonNull(match.loaded());
        Itinerary itinerary = match.train().getItinerary();
        if (departure.getRecord() == null) {
            return Stream.empty();
        }
        return changedIndex.findNear(itinerary, Matching.MAX_SHIFT_SECONDS).stream()
                .filter(train -> isNew(train)
                        && (itinerary.isContinuedBy(train.getItinerary())
                                || train.getItinerary().isContinuedBy(itinerary))
                        && (train.getDate().equals(match.train().getDate()) || !departure.wasImportedWith(itinerary))
                        && !isKnownConnection(train, departure));
    }

    /** Returns whether {@code train} has another number, and its own unchanged departure on the date of the unmerged {@code departure}. */
    private boolean isKnownConnection(Train train, LoadedDeparture departure) {
        int dayCount =
                (int) ChronoUnit.DAYS.between(train.getDate(), departure.getId().getServiceDate());
        return dayCount != 0
                && !Candidate.haveCompatibleNumbers(train, departure)
                && !departure.getInputs().contains(ImportRecord.Input.TRAIN_NAMES)
                && isLoadedAfter(train, dayCount);
    }

    /** Returns the trains that gain a call of the match's departure that its own train lacks. */
    private Stream<Train> streamKeptSections(Match match) {
        LoadedDeparture departure = requireNonNull(match.loaded());
        Itinerary itinerary = departure.getItinerary();
        Alignment ownAlignment = new Alignment(match.train().getItinerary(), itinerary);
        long shiftSeconds = ownAlignment.getShiftSeconds() == Alignment.UNRELATED ? 0 : ownAlignment.getShiftSeconds();
        return IntStream.range(0, itinerary.calls().size())
                .filter(index -> ownAlignment.findFirstIndex(index) < 0)
                .boxed()
                .flatMap(index -> Stream.concat(
                                streamChangedTrains(departure, Matching.MAX_SHIFT_SECONDS + shiftSeconds)
                                        .map(Candidate::train),
                                streamUndecidedNamesakes(departure))
                        .filter(train -> gainsCall(train, itinerary, index)));
    }

    /**
     * Returns the trains that gain a leg at any stop of the section that the departure keeps after or before its own train.
     * One common stop suffices, because an operator may have removed the others.
     */
    private Stream<Train> streamKeptEnd(Match match, boolean isAfter) {
        LoadedDeparture departure = requireNonNull(match.loaded());
        Itinerary ownItinerary = match.train().getItinerary();
        Alignment alignment = new Alignment(ownItinerary, departure.getItinerary());
        List<Call> calls = departure.getItinerary().calls();
        List<Call> inwardCalls = Stream.concat(
                        IntStream.range(0, calls.size())
                                .map(offset -> isAfter ? calls.size() - 1 - offset : offset)
                                .takeWhile(index -> alignment.findFirstIndex(index) < 0)
                                .mapToObj(calls::get),
                        Stream.of(
                                isAfter
                                        ? ownItinerary.calls().getLast()
                                        : ownItinerary.calls().getFirst()))
                .toList();
        if (inwardCalls.size() == 1) {
            return Stream.empty();
        }
        List<Call> section = isAfter ? inwardCalls.reversed() : inwardCalls;
        long shiftSeconds = alignment.getShiftSeconds() == Alignment.UNRELATED ? 0 : alignment.getShiftSeconds();
        Itinerary untimedCalls = boundUntimedCalls(
                new Itinerary(departure.getItinerary().originSeconds(), inwardCalls.subList(0, inwardCalls.size() - 1)),
                isAfter ? ownItinerary.getEndSeconds() : ownItinerary.getStartSeconds(),
                isAfter);
        long windowSeconds = Matching.MAX_SHIFT_SECONDS + shiftSeconds;
        Stream<Train> nearTrains = Stream.of(changedIndex, untimedChangedIndex)
                .flatMap(index -> Stream.of(departure.getItinerary(), ownItinerary, untimedCalls)
                        .flatMap(itinerary -> index.findNear(itinerary, windowSeconds).stream()));
        return Stream.concat(nearTrains, streamUndecidedNamesakes(departure, _ -> true))
                .filter(train -> gainsLeg(train, section, true) || gainsLeg(train, section, false));
    }

    /**
     * Returns the untimed calls of {@code keptEnd}, which lists its outermost call first, each with a stay that spans
     * {@code junctionSeconds} and all its times. An untimed outermost call extends that by {@link
     * Alignment#MAX_OVERLAP_SHIFT_SECONDS}.
     */
    private static Itinerary boundUntimedCalls(Itinerary keptEnd, long junctionSeconds, boolean isAfter) {
        LongSummaryStatistics times = keptEnd.calls().stream()
                .filter(Call::hasTime)
                .mapToLong(call -> keptEnd.originSeconds() + call.departureSeconds())
                .summaryStatistics();
        times.accept(junctionSeconds);
        int marginSeconds = keptEnd.calls().getFirst().hasTime() ? 0 : Alignment.MAX_OVERLAP_SHIFT_SECONDS;
        int departureSeconds = Math.clamp(times.getMax() - times.getMin() + marginSeconds, 0, Integer.MAX_VALUE);
        return new Itinerary(
                times.getMin() - (isAfter ? 0 : marginSeconds),
                keptEnd.calls().stream()
                        .filter(call -> !call.hasTime())
                        .map(call -> new Call(
                                call.station(), 0, departureSeconds, call.pickupAllowed(), call.dropOffAllowed()))
                        .toList());
    }

    /** Returns whether the train newly leaves, or else newly arrives at, a station where {@code section} does the same. */
    private boolean gainsLeg(Train changedTrain, List<Call> section, boolean isLeaving) {
        LoadedDeparture own = changedTrains.get(changedTrain);
        Itinerary itinerary = changedTrain.getItinerary();
        return streamLegStations(section, isLeaving)
                .filter(station ->
                        streamLegStations(itinerary.calls(), isLeaving).anyMatch(station::matches))
                .anyMatch(station -> own == null
                        || own.isWithdrawn()
                        || (!own.wasImportedWith(itinerary)
                                && streamLegStations(own.getItinerary().calls(), isLeaving)
                                        .noneMatch(station::matches)));
    }

    private static Stream<Station> streamLegStations(List<Call> calls, boolean isLeaving) {
        return calls.stream().skip(isLeaving ? 0 : 1).limit(calls.size() - 1L).map(Call::station);
    }

    /** Returns whether {@code train} is another day's run over all stops of the match's train, and so no section of it. */
    private static boolean repeatsWholeRun(Train train, Match match) {
        Itinerary ownItinerary = match.train().getItinerary();
        Alignment alignment = new Alignment(train.getItinerary(), ownItinerary);
        return !train.getDate().equals(match.id().getServiceDate())
                && alignment.countCommonCalls() == ownItinerary.calls().size()
                && alignment.getMinCallShiftSeconds() >= Alignment.MAX_OVERLAP_SHIFT_SECONDS
                && new Alignment(
                                        train.getItinerary(),
                                        requireNonNull(match.loaded()).getItinerary())
                                .getMinCallShiftSeconds()
                        >= Alignment.MAX_OVERLAP_SHIFT_SECONDS;
    }

    private boolean gainsCall(Train changedTrain, Itinerary itinerary, int callIndex) {
        LoadedDeparture own = changedTrains.get(changedTrain);
        return new Alignment(changedTrain.getItinerary(), itinerary).findFirstIndex(callIndex) >= 0
                && (own == null
                        || own.isWithdrawn()
                        || (!own.wasImportedWith(changedTrain.getItinerary())
                                && new Alignment(own.getItinerary(), itinerary).findFirstIndex(callIndex) < 0));
    }

    /** Returns the match's train, or the trains of the feed that {@link Sections} has joined to it. */
    private Stream<Train> streamJoinedTrains(Match match) {
        if (timetable.trains().contains(match.train())) {
            return Stream.of(match.train());
        }
        Itinerary itinerary = match.train().getItinerary();
        Set<Train> matchedTrains = matching.matches().stream().map(Match::train).collect(Collectors.toSet());
        return timetable.trains().stream()
                .filter(train -> !matchedTrains.contains(train)
                        && new Alignment(train.getItinerary(), itinerary).isSimultaneous());
    }

    /** A row that names a departure exempts it from the matching and the final check, but its train may have returned. */
    private Stream<Train> streamReturnedTrains(LoadedDeparture departure) {
        if (!departure.isProtected()) {
            return Stream.empty();
        }
        if (!scope.isExcluded(departure)) {
            return departure.isCancelled() ? streamUndecidedNamesakes(departure) : Stream.empty();
        }
        return Stream.concat(
                streamChangedTrains(departure, Matching.MAX_SHIFT_SECONDS)
                        .filter(rival -> rival.isSimultaneous() || sharesIdentifier(rival))
                        .map(Candidate::train)
                        .filter(this::isUndecided),
                streamUndecidedNamesakes(departure));
    }

    /** Returns the undecided trains on the departure's adjacent dates that have its number or trip id, and a section. */
    private Stream<Train> streamUndecidedNamesakes(LoadedDeparture departure) {
        return streamUndecidedNamesakes(departure, Candidate::hasCommonSection);
    }

    private Stream<Train> streamUndecidedNamesakes(LoadedDeparture departure, Predicate<Candidate> isOnRoute) {
        return departure.listAdjacentDates().stream()
                .flatMap(date -> streamIdentifiedTrains(departure, date))
                .distinct()
                .filter(this::isUndecided)
                .map(train -> Candidate.compare(train, departure))
                .filter(rival -> isOnRoute.test(rival) && sharesIdentifier(rival) && !isRunOfOtherDate(rival))
                .sorted(Comparator.comparingLong(Candidate::shiftSeconds))
                .map(Candidate::train);
    }

    private static boolean sharesIdentifier(Candidate rival) {
        LoadedDeparture departure = rival.departure();
        return rival.hasSameTripId()
                || departure.mayHaveNumberOf(rival.train())
                || (departure.sharesWholeNumber(rival.train()) && !departure.hasOtherNumber(rival.train()));
    }

    /** Returns whether the rival's train has another date than its departure, and recurs unchanged. */
    private boolean isRunOfOtherDate(Candidate rival) {
        if (rival.hasSameDate()) {
            return false;
        }
        Train train = rival.train();
        LocalDate date = rival.departure().getId().getServiceDate();
        Itinerary itinerary = shiftDate(train, (int) ChronoUnit.DAYS.between(train.getDate(), date));
        if (streamIdentifiedTrains(rival.departure(), date)
                .filter(other -> hasCommonIdentifier(train, other))
                .map(Train::getItinerary)
                .anyMatch(itinerary::hasCallsOf)) {
            return true;
        }
        // A permanent move recurs too, so only the departure's own trip can rely on the calendar or later dates.
        boolean hasTripMoved = rival.hasSameTripId()
                && Stream.of(date.minusWeeks(1), date, date.plusWeeks(1)).noneMatch(train::runsOnDate);
        if (hasTripMoved
                && rival.hasCompatibleNumber()
                && !rival.departure().getItinerary().hasCallsOf(itinerary)) {
            return false;
        }
        boolean mayHaveMoved =
                !rival.hasSameTripId() || hasTripMoved || rival.shiftSeconds() < Alignment.MAX_OVERLAP_SHIFT_SECONDS;
        return isRecurring(train, true)
                || RECURRENCE_DAY_COUNTS.stream()
                        .anyMatch(dayCount -> mayHaveMoved
                                ? dayCount < 0 && isLoadedAfter(train, dayCount)
                                : train.runsOnDate(train.getDate().plusDays(dayCount))
                                        || isLoadedAfter(train, dayCount));
    }

    /** Returns whether the cluster has {@code train} unchanged {@code dayCount} days later. */
    private boolean isLoadedAfter(Train train, int dayCount) {
        LocalDate date = train.getDate().plusDays(dayCount);
        int stopsHash = DefinitionPart.hashStops(shiftDate(train, dayCount).toStops());
        return recordsByDate.computeIfAbsent(date, this::listRecords).stream()
                .anyMatch(record -> record.getPartHash(DefinitionPart.STOPS) == stopsHash
                        && (train.mayHaveNumber(record.number())
                                || record.tripHash() == ImportRecord.hashTripId(train.getTripId())));
    }

    private List<ImportRecord> listRecords(LocalDate date) {
        return listDepartures.apply(date).stream()
                .filter(summary -> !summary.state().removedFromTimetable())
                .flatMap(summary ->
                        Stream.ofNullable(ImportRecord.parse(summary.state().importSource())))
                .toList();
    }

    /** Returns whether {@code train} gains a section, has no row, and resembles no departure of its own. */
    private boolean isUndecided(Train train) {
        LoadedDeparture own = changedTrains.get(train);
        return changedTrains.containsKey(train)
                && train.getAssignedName() == null
                && (own == null || !resembles(train, own));
    }

    /** Returns whether a train near the departure runs on no other date, and so may be the departure, moved once. */
    private boolean hasExtraTrainNearby(LoadedDeparture departure) {
        return streamChangedTrains(departure, Matching.MAX_SHIFT_SECONDS)
                .filter(rival -> rival.shiftSeconds() <= Matching.MAX_SHIFT_SECONDS)
                .map(Candidate::train)
                .anyMatch(train -> isUndecided(train) && isExtra(train));
    }

    /** A feed may have a trip id for each date, so only stops and times identify a train without a number. */
    private boolean isExtra(Train train) {
        if (isRecurring(train, !train.getNumberKey().isEmpty())) {
            return false;
        }
        return !isRecurring(train, false)
                || RECURRENCE_DAY_COUNTS.stream()
                        .noneMatch(dayCount ->
                                train.runsOnDate(train.getDate().plusDays(dayCount)) || isLoadedAfter(train, dayCount));
    }

    /** With {@code requiresIdentifier}, the other run must also have the train's number or trip id. */
    private boolean isRecurring(Train train, boolean requiresIdentifier) {
        return RECURRENCE_DAY_COUNTS.stream().anyMatch(dayCount -> {
            Itinerary itinerary = shiftDate(train, dayCount);
            return Stream.concat(
                            changedIndex.findAlong(itinerary, 0).stream()
                                    .filter(other -> !requiresIdentifier || hasCommonIdentifier(train, other))
                                    .map(Train::getItinerary),
                            unmatchedIndex.findAlong(itinerary, 0).stream()
                                    .filter(other -> !requiresIdentifier
                                            || other.mayHaveNumberOf(train)
                                            || other.getTripHash() == ImportRecord.hashTripId(train.getTripId()))
                                    .map(LoadedDeparture::getItinerary))
                    .anyMatch(itinerary::hasCallsOf);
        });
    }

    private static boolean hasCommonIdentifier(Train train, Train other) {
        return train.getTripId().equals(other.getTripId()) || train.mayHaveNumber(other.getNumber());
    }

    private Itinerary shiftDate(Train train, int dayCount) {
        return timetable.shiftDate(
                train.getItinerary(), train.getDate(), train.getDate().plusDays(dayCount));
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
                && RECURRENCE_DAY_COUNTS.stream()
                        .anyMatch(dayCount -> streamIdentifiedTrains(departure, date.plusDays(dayCount))
                                .anyMatch(train -> departure.hasIdentifierOf(train)
                                        && mapStops(departure, shiftDate(train, -dayCount))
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
                    .flatMap(train -> FinalStateCheck.streamIdentifiers(
                                    train.getDigits().listTrainNumbers(),
                                    List.of(train.getNumberKey()),
                                    ImportRecord.hashTripId(train.getTripId()))
                            .map(value -> Map.entry(new Identifier(train.getDate(), value), train)))
                    .collect(Collectors.groupingBy(
                            Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        }
        Map<Identifier, List<Train>> trains = trainsByIdentifier;
        return FinalStateCheck.streamIdentifiers(
                        departure.listTrainNumbers(), departure.getNumberKeys(), departure.getTripHash())
                .flatMap(value -> trains.getOrDefault(new Identifier(date, value), List.of()).stream());
    }
}
