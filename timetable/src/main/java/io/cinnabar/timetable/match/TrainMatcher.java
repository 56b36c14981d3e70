package io.cinnabar.timetable.match;

import static java.util.Objects.requireNonNull;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.match.Matching.Ambiguity;
import io.cinnabar.timetable.match.Matching.Match;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Matches the trains of a feed with loaded departures, from the strongest evidence to the weakest. The result is a
 * proposal: a protected departure also needs a {@link Confirmation}.
 */
public final class TrainMatcher {
    /** Wide enough to find a call whose dwell time has changed. */
    private static final long SIMULTANEOUS_WINDOW_SECONDS = 60;

    /** Among departures that duplicate one train, the greatest remains. */
    private static final Comparator<Candidate> PRIORITY = Comparator.comparing(
                    (Candidate candidate) -> candidate.departure().hasBookings())
            .thenComparing(candidate -> candidate.departure().hasRevocableProtection())
            .thenComparing(candidate -> candidate.departure().isOnSale())
            .thenComparing(Candidate::isIdentical)
            .thenComparing(Candidate::hasSameName);

    private final FeedScope scope;
    private final Timetable timetable;
    private final List<LoadedDeparture> departures;
    private final String feedName;
    private final boolean isPartialFeed;

    private final Map<DepartureId, LoadedDeparture> departuresById = new HashMap<>();
    private final Set<Train> remainingTrains;
    private final Set<LoadedDeparture> remainingDepartures;
    private final List<Match> matches = new ArrayList<>();
    private final List<Ambiguity> ambiguities = new ArrayList<>();

    private TrainMatcher(FeedScope scope, List<LoadedDeparture> departures) {
        this.scope = scope;
        this.departures = departures;
        timetable = scope.timetable();
        feedName = scope.feedName();
        isPartialFeed = scope.isPartialFeed();
        departures.forEach(departure -> departuresById.put(departure.getId(), departure));
        remainingTrains = new LinkedHashSet<>(timetable.trains());
        remainingDepartures = new LinkedHashSet<>(departures);
        remainingDepartures.removeIf(scope::isExcluded);
    }

    /** {@code departures} are those of the compared dates, and those of earlier dates that are still running. */
    public static Matching match(FeedScope scope, List<LoadedDeparture> departures) {
        List<LoadedDeparture> compared = departures.stream()
                .filter(departure -> scope.timetable()
                        .comparedDates()
                        .contains(departure.getId().getServiceDate()))
                .toList();
        Matching matching = new TrainMatcher(scope, compared).match();
        return new FinalStateCheck(scope, departures)
                .enforceInvariant(new Matching(
                        matching.matches(),
                        Stream.concat(matching.unmatched().stream(), streamLongerRuns(scope.timetable(), departures))
                                .toList(),
                        matching.ambiguities()));
    }

    /** Returns the departures that are still running, although they started before any trip of the feed could. */
    private static Stream<LoadedDeparture> streamLongerRuns(Timetable timetable, List<LoadedDeparture> departures) {
        long startSeconds = timetable.trains().stream()
                .filter(train -> timetable.settings().dates().contains(train.getDate()))
                .mapToLong(train -> train.getItinerary().getStartSeconds())
                .min()
                .orElseThrow();
        return departures.stream()
                .filter(departure ->
                        !timetable.comparedDates().contains(departure.getId().getServiceDate())
                                && departure.getItinerary().getEndSeconds() > startSeconds);
    }

    private Matching match() {
        matchAssignedNames();
        // A withdrawn departure without bookings or manual changes must not take the train of a departure that is in
        // use.
        Map<Boolean, List<LoadedDeparture>> byObsolescence =
                remainingDepartures.stream().collect(Collectors.partitioningBy(TrainMatcher::isObsolete));
        matchByEvidence(byObsolescence.getOrDefault(false, List.of()));
        matchAdjacentSections();
        remainingTrains.removeIf(train -> !timetable.settings().dates().contains(train.getDate()));
        matchByEvidence(byObsolescence.getOrDefault(true, List.of()));
        nameNewTrains();
        findDuplicateDepartures();
        matches.sort(Comparator.comparing(match -> match.id().getServiceDate()));
        departures.stream().filter(scope::isExcluded).forEach(remainingDepartures::add);
        return new Matching(matches, List.copyOf(remainingDepartures), ambiguities);
    }

    private void matchAssignedNames() {
        // Release 0.1 did not normalize the numbers in its names.
        Map<String, LoadedDeparture> departuresByKey = new HashMap<>();
        if (timetable.trains().stream().anyMatch(train -> train.getAssignedName() != null)) {
            departures.forEach(departure -> departuresByKey.put(toKey(departure.getId()), departure));
        }
        for (Train train : timetable.trains()) {
            if (train.getAssignedName() != null) {
                Stream.of(0, -1, 1)
                        .map(dayCount ->
                                new DepartureId(train.getName(), train.getDate().plusDays(dayCount)))
                        .filter(id -> train.getAssignedDate() == null
                                || id.getServiceDate().equals(train.getAssignedDate()))
                        .map(id -> departuresById.getOrDefault(id, departuresByKey.get(toKey(id))))
                        .filter(remainingDepartures::contains)
                        .map(departure -> Candidate.compare(train, departure))
                        .filter(candidate -> candidate.hasSameDate()
                                || train.getAssignedDate() != null
                                || candidate.shiftSeconds() <= Matching.MAX_SHIFT_SECONDS)
                        .min(Comparator.comparingLong(Candidate::shiftSeconds))
                        .ifPresent(this::accept);
            }
        }
    }

    private static String toKey(DepartureId id) {
        return TrainNumbers.toKey(id.getTrain()) + "@" + id.getServiceDate();
    }

    private void matchByEvidence(List<LoadedDeparture> pool) {
        if (pool.isEmpty()) {
            return;
        }
        ItineraryIndex<LoadedDeparture> index = new ItineraryIndex<>(pool, LoadedDeparture::getItinerary);
        // Most trains are unchanged, and need no comparison with the trains before and after them.
        CandidateGraph simultaneous = CandidateGraph.create(
                findCandidates(itinerary -> index.findNear(itinerary, SIMULTANEOUS_WINDOW_SECONDS))
                        .filter(candidate -> candidate.isSimultaneous() && candidate.hasCompatibleNumber()));
        Identifiers identifiers = new Identifiers(timetable.trains(), pool, simultaneous.streamCandidates());
        matchSimultaneous(simultaneous, identifiers, true);

        List<Candidate> nearby = findCandidates(itinerary -> index.findAlong(itinerary, 2 * Candidate.NEAR_SECONDS))
                .toList();
        // A retimed train can get the former times of another line on a section that they share.
        CandidateGraph nearbyGraph = CandidateGraph.create(nearby.stream());
        List<Candidate> overlapping = simultaneous
                .streamCandidates()
                .filter(candidate -> !nearbyGraph.isCoincidence(candidate))
                .toList();
        matchSections(overlapping.stream());
        matchSections(nearby.stream()
                .filter(candidate -> candidate.hasCompatibleNumber()
                        && candidate.shiftSeconds() <= Candidate.NEAR_SECONDS
                        && !nearbyGraph.isCoincidence(candidate)));
        matchSimultaneous(CandidateGraph.create(overlapping.stream().filter(this::isOpen)), identifiers, false);
        matchShifted(nearby, identifiers);
    }

    /** Returns the remaining departures that have a section of a remaining train, and no other number or its times. */
    private Stream<Candidate> findCandidates(Function<Itinerary, List<LoadedDeparture>> search) {
        return streamUndecidedTrains()
                .flatMap(train -> search.apply(train.getItinerary()).stream()
                        .filter(departure -> remainingDepartures.contains(departure)
                                && (Candidate.haveCompatibleNumbers(train, departure)
                                        || departure.getItinerary().getStartSeconds()
                                                == train.getItinerary().getStartSeconds()))
                        .map(departure -> Candidate.compare(train, departure)))
                .filter(candidate -> candidate.hasCommonSection()
                        && !hasCollidingCodes(candidate)
                        && (candidate.hasCompatibleNumber() || candidate.isIdentical())
                        && (candidate.isSimultaneous() || isInScope(candidate)));
    }

    private void matchSimultaneous(CandidateGraph graph, Identifiers identifiers, boolean requiresIdentical) {
        graph.byTrain().forEach((train, candidates) -> {
            Candidate best = candidates.stream().max(PRIORITY).orElseThrow();
            // Trains that run coupled compete for the same departures, and only their own stops tell them apart.
            boolean isContested = candidates.stream()
                    .flatMap(graph::streamAlternatives)
                    .anyMatch(other -> !other.train().equals(train));
            if (isContested) {
                List<Candidate> identical =
                        candidates.stream().filter(Candidate::isIdentical).toList();
                if (identical.size() != 1
                        || graph.streamAlternatives(identical.getFirst()).anyMatch(Candidate::isIdentical)) {
                    return;
                }
                best = identical.getFirst();
            }
            // The train's id may belong to a departure that has moved to these times.
            if ((best.isIdentical() || !requiresIdentical)
                    && (best.hasSameTripId()
                            || identifiers.findIdentified(train).stream()
                                    .filter(this::isOpen)
                                    .allMatch(other -> graph.byDeparture().containsKey(other.departure())))) {
                accept(best);
            }
        });
    }

    private void matchSections(Stream<Candidate> candidates) {
        CandidateGraph graph = CandidateGraph.create(candidates.filter(this::isOpen));
        graph.byDeparture().forEach((departure, sections) -> {
            if (sections.stream().allMatch(this::isOpen)) {
                joinTrains(sections.stream().map(Candidate::train).toList(), departure)
                        .ifPresent(train -> {
                            sections.forEach(this::remove);
                            matches.add(new Match(train, departure.getId(), departure));
                        });
            }
        });
        graph.byTrain().forEach((train, sections) -> {
            List<Match> cut = Sections.cutTrain(
                    train, sections.stream().map(Candidate::departure).toList());
            if (!cut.isEmpty() && sections.stream().allMatch(this::isOpen)) {
                sections.forEach(this::remove);
                matches.addAll(cut);
            }
        });
    }

    /** Accepts an identifier that nothing contradicts, and without one the clearly nearest train. */
    private void matchShifted(List<Candidate> nearby, Identifiers identifiers) {
        Set<Candidate> identified = Stream.concat(
                        streamUndecidedTrains()
                                .flatMap(train -> identifiers.findIdentified(train).stream())
                                // A unique number also follows its train from a date before or after the feed's.
                                .filter(candidate -> isInScope(candidate) || identifiers.hasUniqueNumber(candidate)),
                        nearby.stream().filter(Candidate::isIdentical))
                .filter(this::isOpen)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        CandidateGraph graph = CandidateGraph.create(
                Stream.concat(identified.stream(), nearby.stream().filter(this::isOpen))
                        .distinct());
        graph.streamCandidates()
                .filter(candidate -> graph.streamAlternatives(candidate).noneMatch(identified::contains))
                .filter(candidate -> {
                    long shift = candidate.shiftSeconds();
                    Stream<Candidate> rivals =
                            graph.streamAlternatives(candidate).filter(other -> !candidate.outranks(other));
                    if (identified.contains(candidate)) {
                        return rivals.noneMatch(other -> 2 * other.shiftSeconds() < shift);
                    }
                    return shift <= Candidate.NEAR_SECONDS
                            && (!isPartialFeed || candidate.hasSameNumber())
                            && rivals.allMatch(other -> other.shiftSeconds() > 2 * shift && !other.outranks(candidate));
                })
                .forEach(this::accept);
    }

    /** Adds the remaining trains and departures that precede or follow a match to it. */
    private void matchAdjacentSections() {
        ItineraryIndex<Train> trainIndex =
                new ItineraryIndex<>(streamUndecidedTrains().toList(), Train::getItinerary);
        ItineraryIndex<LoadedDeparture> departureIndex = new ItineraryIndex<>(
                remainingDepartures.stream()
                        .filter(departure -> !isObsolete(departure))
                        .toList(),
                LoadedDeparture::getItinerary);
        List<Match> earlierMatches = List.copyOf(matches);
        matches.clear();
        for (Match match : earlierMatches) {
            LoadedDeparture loaded = requireNonNull(match.loaded());
            List<Train> trains = findImportedSections(match, trainIndex)
                    .orElseGet(() -> trainIndex.findConsecutive(
                            match.train(),
                            other -> remainingTrains.contains(other)
                                    && Candidate.haveCompatibleNumbers(other, loaded)
                                    && hasShiftOf(match, Candidate.compare(other, loaded))));
            Optional<Train> joined = joinTrains(trains, loaded);
            joined.ifPresent(_ -> trains.forEach(remainingTrains::remove));
            Match extended = new Match(joined.orElse(match.train()), match.id(), loaded);
            List<Match> cut = Sections.cutTrain(
                    extended.train(),
                    departureIndex.findConsecutive(
                            loaded, other -> remainingDepartures.contains(other) && isSectionOf(extended, other)));
            matches.addAll(cut.isEmpty() ? List.of(extended) : cut);
            cut.forEach(section -> remainingDepartures.remove(section.loaded()));
        }
    }

    /** Returns the consecutive trains of the departure's number that together have its stops from before an operator changed them. */
    private Optional<List<Train>> findImportedSections(Match match, ItineraryIndex<Train> trainIndex) {
        LoadedDeparture loaded = requireNonNull(match.loaded());
        if (!loaded.hasManualStops() || !Candidate.haveCompatibleNumbers(match.train(), loaded)) {
            return Optional.empty();
        }
        List<Train> chain = trainIndex
                .findConsecutive(
                        match.train(),
                        other -> remainingTrains.contains(other) && Candidate.haveCompatibleNumbers(other, loaded))
                .stream()
                .sorted(Comparator.comparingLong(train -> train.getItinerary().getStartSeconds()))
                .toList();
        int matchIndex = chain.indexOf(match.train());
        for (int startIndex = 0; startIndex <= matchIndex; startIndex++) {
            for (int endIndex = matchIndex + 1; endIndex <= chain.size(); endIndex++) {
                List<Train> sections = chain.subList(startIndex, endIndex);
                if (joinTrains(sections, loaded)
                        .filter(train -> loaded.wasImportedWith(train.getItinerary()))
                        .isPresent()) {
                    return Optional.of(sections);
                }
            }
        }
        return Optional.empty();
    }

    /** A departure has one composition, so it cannot stand for sections with different coaches. */
    private Optional<Train> joinTrains(List<Train> sections, LoadedDeparture departure) {
        return Sections.joinTrains(sections)
                .filter(_ -> sections.stream()
                                .filter(train -> timetable.settings().dates().contains(train.getDate()))
                                .map(train -> timetable
                                        .createDefinition(train, departure.getId())
                                        .coaches())
                                .distinct()
                                .count()
                        <= 1);
    }

    /** A section of another number is kept only for its bookings or an operator's changes. */
    private boolean isSectionOf(Match match, LoadedDeparture departure) {
        Candidate candidate = Candidate.compare(match.train(), departure);
        return hasShiftOf(match, candidate)
                && isInScope(candidate)
                && !hasCollidingCodes(candidate)
                && (candidate.hasCompatibleNumber()
                        || departure.getNumberKeys().stream()
                                .anyMatch(requireNonNull(match.loaded()).getNumberKeys()::contains)
                        || (!isReplaceable(departure) && candidate.shiftSeconds() <= Candidate.NEAR_SECONDS));
    }

    /** The sections of one train move together; a section with another shift belongs to an earlier or later train. */
    private static boolean hasShiftOf(Match match, Candidate section) {
        long shiftSeconds =
                Candidate.compare(match.train(), requireNonNull(match.loaded())).shiftSeconds();
        return section.hasCommonSection() && Math.abs(section.shiftSeconds() - shiftSeconds) <= Candidate.NEAR_SECONDS;
    }

    private void nameNewTrains() {
        Set<DepartureId> usedIds = new HashSet<>(departuresById.keySet());
        List<Train> displacedTrains = new ArrayList<>();
        for (Train train : remainingTrains) {
            DepartureId id = new DepartureId(train.getName(), train.getDate());
            LoadedDeparture namesake = departuresById.get(id);
            if (usedIds.add(id)) {
                matches.add(new Match(train, id, null));
            } else if (namesake != null && isReplaceable(namesake) && remainingDepartures.remove(namesake)) {
                matches.add(new Match(train, id, namesake, true));
            } else {
                displacedTrains.add(train);
            }
        }
        for (Train train : displacedTrains) {
            String name = train.findFreeName(candidate -> usedIds.add(new DepartureId(candidate, train.getDate())));
            matches.add(new Match(train, new DepartureId(name, train.getDate()), null));
        }
    }

    /** Finds departures that the feed lacks, but whose seats another departure would sell again. */
    private void findDuplicateDepartures() {
        List<LoadedDeparture> occupied = remainingDepartures.stream()
                .filter(departure -> departure.hasBookings()
                        || departure.hasBlockedSeats()
                        || (isPartialFeed && departure.isOnSale()))
                .filter(departure ->
                        !departure.isCancelled() && !departure.getInputs().contains(ImportRecord.Input.ASSIGNED_NAME))
                .toList();
        ItineraryIndex<LoadedDeparture> index = new ItineraryIndex<>(occupied, LoadedDeparture::getItinerary);
        Set<Match> duplicatingMatches = new HashSet<>();
        for (Match match : occupied.isEmpty() ? List.<Match>of() : matches) {
            for (LoadedDeparture departure :
                    index.findAlong(match.train().getItinerary(), SIMULTANEOUS_WINDOW_SECONDS)) {
                if (isAffected(match.train(), departure) && isDuplicate(match, departure)) {
                    duplicatingMatches.add(match);
                    remainingDepartures.remove(departure);
                    ambiguities.add(new Ambiguity(departure, List.of(match.train()), match.id(), null));
                }
            }
        }
        matches.removeIf(duplicatingMatches::contains);
    }

    private boolean isDuplicate(Match match, LoadedDeparture departure) {
        Candidate candidate = Candidate.compare(match.train(), departure);
        boolean isUnassigned = match.train().getAssignedName() == null;
        // Without a record, a name that is not the train's number may be a trip id.
        return candidate.isSimultaneous()
                && (candidate.hasCompatibleNumber() || (isUnassigned && departure.getRecord() == null));
    }

    /** Returns false if the departure is absent from the feed only because the feed does not describe it. */
    private boolean isInScope(Candidate candidate) {
        LoadedDeparture departure = candidate.departure();
        return (candidate.hasSameDate()
                        || timetable.coveredDates().contains(departure.getId().getServiceDate()))
                && (!departure.belongsToOtherFeed(feedName)
                        || (candidate.hasSameNumber() && candidate.hasCommonSection()));
    }

    /** Two feeds may use one code for unrelated stations, so they need two common names if they have any names. */
    private boolean hasCollidingCodes(Candidate candidate) {
        if (!candidate.departure().belongsToOtherFeed(feedName)) {
            return false;
        }
        Set<String> trainNames = collectStationNames(candidate.train().getItinerary());
        Set<String> departureNames = collectStationNames(candidate.departure().getItinerary());
        return !trainNames.contains("")
                && !departureNames.contains("")
                && trainNames.stream().filter(departureNames::contains).count() < 2;
    }

    private static Set<String> collectStationNames(Itinerary itinerary) {
        return itinerary.calls().stream().map(call -> call.station().name()).collect(Collectors.toSet());
    }

    private boolean isReplaceable(LoadedDeparture departure) {
        return !departure.isProtected()
                && !departure.belongsToOtherFeed(feedName)
                && !(isPartialFeed && departure.isOnSale());
    }

    private static boolean isObsolete(LoadedDeparture departure) {
        return departure.getState().removedFromTimetable() && !departure.hasRevocableProtection();
    }

    /** Returns whether this import would load the train or withdraw the departure. If not, a later import asks. */
    private boolean isAffected(Train train, LoadedDeparture departure) {
        DateRange dates = timetable.settings().dates();
        return dates.contains(train.getDate())
                || (dates.contains(departure.getId().getServiceDate())
                        && !departure.getState().removedFromTimetable());
    }

    private Stream<Train> streamUndecidedTrains() {
        return remainingTrains.stream().filter(train -> train.getAssignedName() == null);
    }

    private boolean isOpen(Candidate candidate) {
        return remainingTrains.contains(candidate.train())
                && remainingDepartures.contains(candidate.departure())
                && !hasCollidingCodes(candidate);
    }

    private void accept(Candidate candidate) {
        remove(candidate);
        matches.add(new Match(candidate.train(), candidate.departure().getId(), candidate.departure()));
    }

    private void remove(Candidate candidate) {
        remainingTrains.remove(candidate.train());
        remainingDepartures.remove(candidate.departure());
    }
}
