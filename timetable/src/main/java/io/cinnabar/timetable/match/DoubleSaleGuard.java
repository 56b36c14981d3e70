package io.cinnabar.timetable.match;

import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.Call;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.itinerary.Station;
import io.cinnabar.timetable.match.ContradictoryEvidence.Contradiction;
import io.cinnabar.timetable.match.Matching.Ambiguity;
import io.cinnabar.timetable.match.Matching.Match;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a finished matching for one invariant: no train gets a departure while another departure with bookings, which
 * the import withdraws, keeps or moves, may be that train. The matcher trusts assigned names, station ids and the
 * feed's dates; this class does not.
 */
final class DoubleSaleGuard {
    private static final long DAY_SECONDS = 24 * 3600;

    private final Timetable timetable;
    private final String feedName;
    private final boolean isPartialFeed;

    /** The trains that the departures with bookings are matched with. */
    private final Map<LoadedDeparture, Train> trainsByDeparture = new HashMap<>();

    /** The departures with bookings that have no train, or only one that an assigned name gives them. */
    private final ItineraryIndex<LoadedDeparture> unconfirmedIndex;

    /** By start time: the unmatched departures with bookings that have no section between stations of the feed. */
    private final NavigableMap<Long, List<LoadedDeparture>> departuresOfUnknownStations = new TreeMap<>();

    private final ItineraryIndex<Train> boundaryTrainIndex;
    private final ItineraryIndex<LoadedDeparture> uncoveredDepartureIndex;

    private DoubleSaleGuard(Timetable timetable, Matching matching, String feedName, boolean isPartialFeed) {
        this.timetable = timetable;
        this.feedName = feedName;
        this.isPartialFeed = isPartialFeed;
        List<LoadedDeparture> unconfirmed = new ArrayList<>(matching.unmatched().stream()
                .filter(LoadedDeparture::hasBookings)
                .toList());
        if (!unconfirmed.isEmpty()) {
            indexDeparturesOfUnknownStations(unconfirmed);
        }
        boolean hasUncoveredBookings = unconfirmed.stream().anyMatch(departure -> !isCovered(departure));
        boundaryTrainIndex = new ItineraryIndex<>(
                timetable.trains().stream()
                        .filter(train -> hasUncoveredBookings && isAtBoundary(train.getDate()))
                        .toList(),
                Train::getItinerary);
        uncoveredDepartureIndex = new ItineraryIndex<>(
                matching.unmatched().stream()
                        .filter(departure -> hasUncoveredBookings && !isCovered(departure))
                        .toList(),
                LoadedDeparture::getItinerary);
        for (Match match : matching.matches()) {
            LoadedDeparture loaded = match.loaded();
            if (loaded != null && loaded.hasBookings() && match.train().getAssignedName() != null) {
                trainsByDeparture.put(loaded, match.train());
                unconfirmed.add(loaded);
            }
        }
        unconfirmedIndex = new ItineraryIndex<>(unconfirmed, LoadedDeparture::getItinerary);
    }

    /** Returns {@code matching} with an ambiguity in place of the matches that violate the invariant. */
    static Matching checkMatching(
            Timetable timetable,
            List<LoadedDeparture> departures,
            Matching matching,
            String feedName,
            boolean isPartialFeed) {
        DoubleSaleGuard guard = new DoubleSaleGuard(timetable, matching, feedName, isPartialFeed);
        Map<LoadedDeparture, Ambiguity> ambiguities = new LinkedHashMap<>();
        List<Contradiction> contradictions = new ArrayList<>();
        for (Match match : matching.matches()) {
            for (Candidate candidate : guard.findCloserDepartures(match)) {
                String reason = guard.findReason(match, candidate);
                if (reason != null) {
                    contradictions.add(new Contradiction(candidate.departure(), null, match.train(), reason));
                }
            }
        }
        contradictions.addAll(ContradictoryEvidence.findContradictions(timetable, departures, matching, feedName));
        Set<Train> suspects = new HashSet<>();
        for (Contradiction contradiction : contradictions) {
            List<Train> trains = ambiguities
                    .computeIfAbsent(
                            contradiction.departure(),
                            departure -> new Ambiguity(departure, new ArrayList<>(), null, contradiction.reason()))
                    .trains();
            Stream.concat(Stream.ofNullable(contradiction.matchedTrain()), Stream.of(contradiction.rival()))
                    .filter(train -> !trains.contains(train))
                    .forEach(trains::add);
            suspects.add(contradiction.rival());
        }
        return new Matching(
                matching.matches().stream()
                        .filter(match -> !suspects.contains(match.train()) && !ambiguities.containsKey(match.loaded()))
                        .toList(),
                matching.unmatched().stream()
                        .filter(departure -> !ambiguities.containsKey(departure))
                        .toList(),
                Stream.concat(matching.ambiguities().stream(), ambiguities.values().stream())
                        .toList());
    }

    private void indexDeparturesOfUnknownStations(List<LoadedDeparture> departures) {
        Set<Station> stations = new HashSet<>();
        timetable.trains().forEach(train -> train.getItinerary().calls().forEach(call -> stations.add(call.station())));
        for (LoadedDeparture departure : departures) {
            Itinerary itinerary = departure.getItinerary();
            if (itinerary.calls().stream()
                            .map(Call::station)
                            .filter(stations::contains)
                            .count()
                    < 2) {
                departuresOfUnknownStations
                        .computeIfAbsent(itinerary.getStartSeconds(), _ -> new ArrayList<>(1))
                        .add(departure);
            }
        }
    }

    /** Returns the unconfirmed departures that may fit the train better than its own departure, if it has one. */
    private List<Candidate> findCloserDepartures(Match match) {
        Train train = match.train();
        Itinerary itinerary = train.getItinerary();
        List<LoadedDeparture> nearby =
                new ArrayList<>(unconfirmedIndex.findAlong(itinerary, Matching.MAX_SHIFT_SECONDS));
        if (nearby.isEmpty() && departuresOfUnknownStations.isEmpty()) {
            return List.of();
        }
        long ownShiftSeconds = match.loaded() == null
                ? Alignment.UNRELATED
                : Candidate.compare(train, match.loaded()).shiftSeconds();
        if (ownShiftSeconds == 0) {
            return List.of();
        }
        boolean isNew = ownShiftSeconds == Alignment.UNRELATED;
        if (isNew) {
            long start = itinerary.getStartSeconds();
            departuresOfUnknownStations
                    .subMap(start - Matching.MAX_SHIFT_SECONDS, true, start + Matching.MAX_SHIFT_SECONDS, true)
                    .values()
                    .forEach(nearby::addAll);
        }
        DateRange dates = timetable.settings().dates();
        return nearby.stream()
                .distinct()
                .filter(departure -> !departure.equals(match.loaded())
                        && (dates.contains(train.getDate())
                                || dates.contains(departure.getId().getServiceDate())))
                .map(departure -> Candidate.compare(train, departure))
                .filter(candidate -> isNew || 2 * candidate.shiftSeconds() < ownShiftSeconds)
                .toList();
    }

    /** Returns why the candidate's departure may be the train of {@code match}, or null if it cannot be. */
    private @Nullable String findReason(Match match, Candidate candidate) {
        LoadedDeparture departure = candidate.departure();
        String assignedName = match.train().getAssignedName();
        boolean hasCompatibleIdentity = candidate.hasCompatibleNumber() || candidate.isIdentical();
        Train assignedTrain = trainsByDeparture.get(departure);
        if (assignedTrain != null) {
            boolean isUndecided = assignedName == null
                    || (candidate.isIdentical()
                            && isEarlierAssignment(assignedTrain, departure)
                            && isEarlierAssignment(match.train(), match.loaded()));
            return isUndecided
                            && hasCompatibleIdentity
                            && candidate.shiftSeconds() <= Matching.MAX_SHIFT_SECONDS
                            && 2 * candidate.shiftSeconds()
                                    < Candidate.compare(assignedTrain, departure)
                                            .shiftSeconds()
                    ? "--train-names moves it to the more distant %s; remove the rows of earlier editions, or name both trips"
                            .formatted(assignedTrain)
                    : null;
        }
        if (departure.belongsToOtherFeed(feedName)) {
            return null;
        }
        if (assignedName != null) {
            // A partial feed, or one that lacks the date, does not say that the departure's own train has gone.
            long maxShiftSeconds = isAbsent(departure) || candidate.hasSameTripId() ? Candidate.NEAR_SECONDS : 0;
            return (hasCompatibleIdentity || candidate.hasSameTripId()) && candidate.shiftSeconds() <= maxShiftSeconds
                    ? describeWrongName(assignedName)
                    : null;
        }
        if (hasTimesOfUnknownStations(candidate)) {
            return "the feed lacks its stations, which may have other ids and names now";
        }
        return !isCovered(departure) && hasCompatibleIdentity && mayHaveCrossedMidnight(candidate)
                ? "it may have moved across midnight, from a date that the feed does not cover"
                : null;
    }

    static String describeWrongName(String assignedName) {
        return "--train-names gives that trip train=%s; correct the row, or first cancel or exchange the bookings"
                .formatted(assignedName);
    }

    /** Returns whether an earlier import has applied the row that names {@code train}, so the row may be stale. */
    private static boolean isEarlierAssignment(Train train, @Nullable LoadedDeparture departure) {
        return departure != null
                && departure.getInputs().contains(ImportRecord.Input.ASSIGNED_NAME)
                && departure.getTripHash() == ImportRecord.hashTripId(train.getTripId());
    }

    /** Without common stations only times are evidence, and they must be equal unless the departure is absent. */
    private boolean hasTimesOfUnknownStations(Candidate candidate) {
        LoadedDeparture departure = candidate.departure();
        Itinerary loaded = departure.getItinerary();
        Itinerary listed = candidate.train().getItinerary();
        if (!departuresOfUnknownStations
                .getOrDefault(loaded.getStartSeconds(), List.of())
                .contains(departure)) {
            return false;
        }
        long shiftSeconds = Math.abs(loaded.getStartSeconds() - listed.getStartSeconds());
        if (isAbsent(departure) && !departure.getState().removedFromTimetable()) {
            return shiftSeconds
                    <= (candidate.hasCompatibleNumber() ? Matching.MAX_SHIFT_SECONDS : Candidate.NEAR_SECONDS);
        }
        return shiftSeconds == 0 && candidate.hasCompatibleNumber() && loaded.getEndSeconds() == listed.getEndSeconds();
    }

    /** They are two trains if either has a closer counterpart, a day apart, in the edition of the other. */
    private boolean mayHaveCrossedMidnight(Candidate candidate) {
        Train train = candidate.train();
        LoadedDeparture departure = candidate.departure();
        long offsetSeconds = DAY_SECONDS
                * (train.getDate().toEpochDay()
                        - departure.getId().getServiceDate().toEpochDay());
        long shiftSeconds = candidate.shiftSeconds();
        return shiftSeconds <= Matching.MAX_SHIFT_SECONDS
                && !hasCounterpart(
                        boundaryTrainIndex, Train::getItinerary, departure.getItinerary(), offsetSeconds, shiftSeconds)
                && !hasCounterpart(
                        uncoveredDepartureIndex,
                        LoadedDeparture::getItinerary,
                        train.getItinerary(),
                        -offsetSeconds,
                        shiftSeconds);
    }

    private static <T> boolean hasCounterpart(
            ItineraryIndex<T> index,
            Function<T, Itinerary> getItinerary,
            Itinerary itinerary,
            long offsetSeconds,
            long maxShiftSeconds) {
        Itinerary shifted = new Itinerary(itinerary.originSeconds() + offsetSeconds, itinerary.calls());
        return index.findAlong(shifted, maxShiftSeconds).stream()
                .map(item -> new Alignment(shifted, getItinerary.apply(item)))
                .anyMatch(alignment -> alignment.hasSameStations() && alignment.getShiftSeconds() < maxShiftSeconds);
    }

    /** Returns whether the feed would list the unmatched {@code departure} if its train still ran. */
    private boolean isAbsent(LoadedDeparture departure) {
        return !isPartialFeed && !departure.isCreatedByOperator() && isCovered(departure);
    }

    private boolean isCovered(LoadedDeparture departure) {
        return timetable.coveredDates().contains(departure.getId().getServiceDate());
    }

    private boolean isAtBoundary(LocalDate date) {
        return !timetable.coveredDates().containsAll(List.of(date.minusDays(1), date.plusDays(1)));
    }
}
