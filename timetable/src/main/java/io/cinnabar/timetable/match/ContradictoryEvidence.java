package io.cinnabar.timetable.match;

import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.match.Matching.Contradiction;
import io.cinnabar.timetable.match.Matching.Match;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the departures whose number, trip id or times identify a train that the matching does not give them. The
 * matcher stops at the first evidence that decides: an assigned name, a feed name or a number. This class reads the rest.
 */
final class ContradictoryEvidence {
    /** Up to this shift, a train with its former number and trip id is retimed, whichever train is closer. */
    static final long MAX_MINOR_SHIFT_SECONDS = 10 * 60;

    private record TripOnDate(long tripHash, LocalDate date) {}

    private final Timetable timetable;
    private final String feedName;

    /** The departures that could be sold twice: unmatched ones, and those that the matching retimes. */
    private final Set<LoadedDeparture> departuresAtRisk = new LinkedHashSet<>();

    private final Map<LoadedDeparture, Candidate> matchesByDeparture = new HashMap<>();

    private ContradictoryEvidence(Timetable timetable, Matching matching, String feedName) {
        this.timetable = timetable;
        this.feedName = feedName;
        matching.unmatched().stream()
                .filter(departure -> departure.hasRevocableProtection()
                        || (departure.belongsToOtherFeed(feedName) && departure.isOnSale()))
                .forEach(departuresAtRisk::add);
        for (Match match : matching.matches()) {
            LoadedDeparture loaded = match.loaded();
            if (loaded != null
                    && loaded.hasRevocableProtection()
                    && match.train().getAssignedName() == null) {
                Candidate candidate = Candidate.compare(match.train(), loaded);
                if (candidate.shiftSeconds() > 0) {
                    departuresAtRisk.add(loaded);
                    matchesByDeparture.put(loaded, candidate);
                }
            }
        }
    }

    /** {@code departures} are all that the matcher was given. */
    static List<Contradiction> findContradictions(
            Timetable timetable, List<LoadedDeparture> departures, Matching matching, String feedName) {
        ContradictoryEvidence evidence = new ContradictoryEvidence(timetable, matching, feedName);
        return evidence.departuresAtRisk.isEmpty() ? List.of() : evidence.checkMatches(matching.matches(), departures);
    }

    private List<Contradiction> checkMatches(List<Match> matches, List<LoadedDeparture> departures) {
        ItineraryIndex<LoadedDeparture> index =
                new ItineraryIndex<>(List.copyOf(departuresAtRisk), LoadedDeparture::getItinerary);
        Map<TripOnDate, List<LoadedDeparture>> departuresByTrip = new HashMap<>();
        departuresAtRisk.forEach(departure -> departuresByTrip
                .computeIfAbsent(
                        new TripOnDate(
                                departure.getTripHash(), departure.getId().getServiceDate()),
                        _ -> new ArrayList<>(1))
                .add(departure));
        Identifiers identifiers = new Identifiers(timetable.trains(), departures, Stream.empty());
        List<Contradiction> contradictions = new ArrayList<>();
        for (Match match : matches) {
            Train train = match.train();
            Candidate own = match.loaded() == null ? null : Candidate.compare(train, match.loaded());
            if (own != null && own.shiftSeconds() == 0) {
                continue;
            }
            List<LoadedDeparture> identified = train.getAssignedName() == null
                    ? List.of()
                    : identifiers.findIdentified(train).stream()
                            .map(Candidate::departure)
                            .filter(departuresAtRisk::contains)
                            .toList();
            TripOnDate trip = new TripOnDate(ImportRecord.hashTripId(train.getTripId()), train.getDate());
            Stream.of(
                            index.findAlong(train.getItinerary(), Matching.MAX_SHIFT_SECONDS),
                            departuresByTrip.getOrDefault(trip, List.of()),
                            identified)
                    .flatMap(List::stream)
                    .distinct()
                    .filter(departure -> !departure.equals(match.loaded()) && isInScope(train, departure))
                    .forEach(departure -> {
                        Candidate matched = matchesByDeparture.get(departure);
                        String reason =
                                findReason(Candidate.compare(train, departure), own, identified.contains(departure));
                        if (reason != null) {
                            contradictions.add(new Contradiction(
                                    departure, matched == null ? null : matched.train(), train, reason));
                        }
                    });
        }
        return contradictions;
    }

    private boolean isInScope(Train train, LoadedDeparture departure) {
        DateRange dates = timetable.settings().dates();
        LocalDate date = departure.getId().getServiceDate();
        return (dates.contains(train.getDate()) || dates.contains(date))
                && (date.equals(train.getDate()) || timetable.coveredDates().contains(date));
    }

    /**
     * Returns why the train of {@code rival} may be its departure, or null.
     *
     * @param own that train with the departure that the matching gives it, or null if it is new
     * @param isIdentified whether a unique number or trip id connects the two
     */
    private @Nullable String findReason(Candidate rival, @Nullable Candidate own, boolean isIdentified) {
        long ownShiftSeconds = own == null ? Alignment.UNRELATED : own.shiftSeconds();
        boolean fitsOwnDeparture = own != null
                && (own.outranks(rival) || ownShiftSeconds <= Math.min(Candidate.NEAR_SECONDS, rival.shiftSeconds()));
        if (!rival.hasCommonSection() || fitsOwnDeparture) {
            return null;
        }
        LoadedDeparture departure = rival.departure();
        Candidate matched = matchesByDeparture.get(departure);
        String assignedName = rival.train().getAssignedName();
        ImportRecord record = departure.getRecord();
        if (matched == null && record != null && departure.belongsToOtherFeed(feedName)) {
            return assignedName == null && mayBeTrainOfOtherFeed(rival, ownShiftSeconds)
                    ? "it was imported with --feed-name %s; pass that name, or list the trip in --train-names: with a new name if it is another train, or with this departure's name and --overwrite-manual if the feed is renamed"
                            .formatted(record.feedName())
                    : null;
        }
        if (assignedName != null) {
            return matched == null && (isIdentified || (rival.hasSameNumber() && hasCurrentTripId(rival)))
                    ? DoubleSaleGuard.describeWrongName(assignedName)
                    : null;
        }
        // The matcher has compared the trains of a compatible number with the one that it chose.
        if (matched != null && rival.hasCompatibleNumber()) {
            return null;
        }
        boolean hasTimes = hasCloserTimes(rival, matched, ownShiftSeconds);
        return hasTimes || hasContradictingTripId(rival, matched)
                ? "trip_id=%s has its %s, but not its number, so the trains may be renumbered; give the correct trip this departure's name in --train-names"
                        .formatted(
                                InputException.quote(rival.train().getTripId()),
                                hasTimes ? "approximate times" : "trip id")
                : null;
    }

    /** Feeds of several operators share sections, so a departure without bookings needs all its stops in common. */
    private static boolean mayBeTrainOfOtherFeed(Candidate rival, long ownShiftSeconds) {
        if (hasCurrentTripId(rival) && (rival.hasCompatibleNumber() || rival.hasSameStations())) {
            return true;
        }
        long maxShiftSeconds;
        if (rival.departure().hasRevocableProtection()) {
            maxShiftSeconds = rival.hasSameStations() ? Matching.MAX_SHIFT_SECONDS : Candidate.NEAR_SECONDS;
        } else {
            maxShiftSeconds = rival.hasSameStations() ? Candidate.NEAR_SECONDS : 0;
        }
        return (rival.hasCompatibleNumber() || rival.isIdentical())
                && rival.shiftSeconds() <= Math.min(maxShiftSeconds, ownShiftSeconds);
    }

    private static boolean hasCloserTimes(Candidate rival, @Nullable Candidate matched, long ownShiftSeconds) {
        if (rival.shiftSeconds() > Candidate.NEAR_SECONDS || 2 * rival.shiftSeconds() >= ownShiftSeconds) {
            return false;
        }
        return matched == null
                || (2 * rival.shiftSeconds() < matched.shiftSeconds()
                        && !matched.outranks(rival)
                        && !(matched.hasSameTripId() && matched.shiftSeconds() <= MAX_MINOR_SHIFT_SECONDS));
    }

    /** Feeds reuse trip ids, so a distant train does not contradict one that has the number and about the times. */
    private static boolean hasContradictingTripId(Candidate rival, @Nullable Candidate matched) {
        return hasCurrentTripId(rival)
                && (matched == null
                        || (!matched.hasSameTripId()
                                && (matched.shiftSeconds() > Candidate.NEAR_SECONDS
                                        || rival.shiftSeconds() <= Matching.MAX_SHIFT_SECONDS)));
    }

    /** A withdrawn departure has the trip id of an older edition. */
    private static boolean hasCurrentTripId(Candidate candidate) {
        return candidate.hasSameTripId() && !candidate.departure().getState().removedFromTimetable();
    }
}
