package io.cinnabar.timetable.match;

import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.Call;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.itinerary.Station;
import io.cinnabar.timetable.match.Matching.Contradiction;
import io.cinnabar.timetable.match.Matching.Match;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the protected departures that the matching loses because it trusts an assigned name or the ids and names of
 * stations. {@link FinalStateCheck} trusts those too.
 */
final class DoubleSaleGuard {
    private final Timetable timetable;
    private final String feedName;
    private final boolean isPartialFeed;

    /** The trains that the protected departures are matched with. */
    private final Map<LoadedDeparture, Train> trainsByDeparture = new HashMap<>();

    /** The protected departures that have no train, or only one that an assigned name gives them. */
    private final ItineraryIndex<LoadedDeparture> unconfirmedIndex;

    /** By start time: the unmatched protected departures that have no section between stations of the feed. */
    private final NavigableMap<Long, List<LoadedDeparture>> departuresOfUnknownStations = new TreeMap<>();

    private DoubleSaleGuard(Timetable timetable, Matching matching, String feedName, boolean isPartialFeed) {
        this.timetable = timetable;
        this.feedName = feedName;
        this.isPartialFeed = isPartialFeed;
        List<LoadedDeparture> unconfirmed = new ArrayList<>(matching.unmatched().stream()
                .filter(LoadedDeparture::hasRevocableProtection)
                .toList());
        if (!unconfirmed.isEmpty()) {
            indexDeparturesOfUnknownStations(unconfirmed);
        }
        for (Match match : matching.matches()) {
            LoadedDeparture loaded = match.loaded();
            if (loaded != null
                    && loaded.hasRevocableProtection()
                    && match.train().getAssignedName() != null) {
                trainsByDeparture.put(loaded, match.train());
                unconfirmed.add(loaded);
            }
        }
        unconfirmedIndex = new ItineraryIndex<>(unconfirmed, LoadedDeparture::getItinerary);
    }

    /** Returns {@code matching} with an ambiguity in place of the contradicted matches. */
    static Matching checkMatching(
            Timetable timetable,
            List<LoadedDeparture> departures,
            Matching matching,
            String feedName,
            boolean isPartialFeed) {
        DoubleSaleGuard guard = new DoubleSaleGuard(timetable, matching, feedName, isPartialFeed);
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
        return matching.withContradictions(contradictions);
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
        return hasTimesOfUnknownStations(candidate)
                ? "the feed lacks its stations, which may have other ids and names now"
                : null;
    }

    static String describeWrongName(String assignedName) {
        return "--train-names gives that trip train=%s; correct the row, or first cancel or exchange the bookings and undo the manual changes"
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

    /** Returns whether the feed would list the unmatched {@code departure} if its train still ran. */
    private boolean isAbsent(LoadedDeparture departure) {
        return !isPartialFeed
                && !departure.isCreatedByOperator()
                && timetable.coveredDates().contains(departure.getId().getServiceDate());
    }
}
