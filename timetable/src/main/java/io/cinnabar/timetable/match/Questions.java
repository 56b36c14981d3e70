package io.cinnabar.timetable.match;

import static java.util.Objects.requireNonNull;

import io.cinnabar.timetable.csv.NumberDigits;
import io.cinnabar.timetable.gtfs.PossibleDuplicates;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the trains that may be a departure which a {@link Matching} gives another train, or none. */
final class Questions {
    private static final int DAYS_PER_WEEK = 7;

    private final FeedScope scope;
    private final Timetable timetable;
    private final Map<LoadedDeparture, Matching.Match> matchesByDeparture = new HashMap<>();

    /** The trains that the plan loads for the first time, reopens, extends, or moves by more than {@link Matching#MAX_SHIFT_SECONDS}. */
    private final NavigableMap<LocalDate, List<Train>> additionsByDate = new TreeMap<>();

    /** The additions and the other trains whose calls or times change, each with its shift in seconds. */
    private final Map<Train, Long> changedTrains = new LinkedHashMap<>();

    private final ItineraryIndex<Train> changedIndex;
    private final Map<String, List<Train>> changedTrainsByNumber = new HashMap<>();

    /** The additions on newly loaded dates that repeat the departure of seven days earlier. */
    private final Set<Train> weeklyAdditions = new HashSet<>();

    private final Set<Long> feedRuns = new HashSet<>();

    Questions(FeedScope scope, Matching matching, List<LoadedDeparture> departures) {
        this.scope = scope;
        timetable = scope.timetable();
        Set<Long> loadedRuns = new HashSet<>();
        Set<LocalDate> loadedDates = new HashSet<>();
        for (LoadedDeparture departure : departures) {
            if (!departure.belongsToOtherFeed(scope.feedName()) && !departure.isCreatedByOperator()) {
                loadedRuns.add(hashRun(departure, 0));
                loadedDates.add(departure.getId().getServiceDate());
            }
        }
        for (Matching.Match match : matching.matches()) {
            Train train = match.train();
            feedRuns.add(hashRun(train, 0));
            if (match.loaded() != null) {
                matchesByDeparture.put(match.loaded(), match);
            }
            if (scope.isLoaded(match) && recordChange(match)) {
                additionsByDate
                        .computeIfAbsent(train.getDate(), _ -> new ArrayList<>())
                        .add(train);
                if (!loadedDates.contains(train.getDate()) && loadedRuns.contains(hashRun(train, -DAYS_PER_WEEK))) {
                    weeklyAdditions.add(train);
                }
            }
        }
        changedIndex = new ItineraryIndex<>(
                List.copyOf(changedTrains.keySet()),
                train -> train.getItinerary().withTimeBounds());
    }

    @Nullable
    Train findTrain(LoadedDeparture departure) {
        Matching.Match match = matchesByDeparture.get(departure);
        return match == null ? null : match.train();
    }

    /** Returns whether a second departure of its train would sell a seat twice, or lack an operator's change. */
    boolean needsIdentity(LoadedDeparture departure) {
        Matching.Match match = matchesByDeparture.get(departure);
        return departure.isProtected()
                || (departure.canGainBookings()
                        && (match == null ? !scope.isExpected(departure) : !scope.isLoaded(match)));
    }

    boolean isChanged(Train train) {
        return changedTrains.containsKey(train);
    }

    /** Returns the trains that make the identity of {@code departure} uncertain, which can include its own. */
    Stream<Train> streamCandidates(LoadedDeparture departure) {
        Matching.Match match = matchesByDeparture.get(departure);
        LocalDate date = departure.getId().getServiceDate();
        if (match == null) {
            boolean recurs = !timetable.coveredDates().contains(date)
                    && !departure.getState().removedFromTimetable()
                    && feedRuns.contains(hashRun(departure, DAYS_PER_WEEK));
            return scope.isSeparate(departure)
                    ? Stream.empty()
                    : Stream.concat(
                            recurs || !departure.isProtected()
                                    ? streamRelatedAdditions(departure)
                                    : streamNearbyAdditions(departure),
                            streamCloserTrains(departure, Matching.MAX_SHIFT_SECONDS)
                                    .filter(train -> isCloserThanOwnDeparture(departure, train)));
        }
        Train train = match.train();
        Alignment alignment = departure.alignRecordedCalls(train);
        boolean isUnchanged = departure.hasRecordedCallsOf(train);
        long shiftSeconds = isUnchanged ? 0 : alignment.getMaxShiftSeconds();
        boolean isNear = shiftSeconds <= Matching.MAX_SHIFT_SECONDS;
        Stream<Train> additions = Stream.empty();
        if (!isNear || !alignment.hasEndsOfFirst() || departure.isEditedByOperator()) {
            additions = streamRelatedAdditions(departure);
        } else if (!isUnchanged || !departure.hasKeyOf(train)) {
            additions = additionsByDate.getOrDefault(date, List.of()).stream()
                    .filter(other -> departure.hasKeyOf(other) || departure.hasTripIdOf(other));
        }
        boolean isMatchUncertain = scope.isImported(match) && (!isNear || departure.isContradictedByRowOf(train));
        return Stream.concat(
                Stream.of(train).filter(_ -> isMatchUncertain),
                Stream.concat(
                                additions,
                                streamCloserTrains(departure, Math.min(shiftSeconds, Matching.MAX_SHIFT_SECONDS)))
                        .filter(other -> !other.equals(train)));
    }

    /** Returns the changed trains that run together with {@code departure}, if that keeps stops which are not the feed's. */
    Stream<Train> streamOverlappingTrains(LoadedDeparture departure) {
        Matching.Match match = matchesByDeparture.get(departure);
        boolean keepsManualStops = departure.hasManualStops() && !scope.overwritesManual();
        if (match != null
                && (scope.isLoaded(match)
                        ? !keepsManualStops
                        : departure.getItinerary().hasCallsOf(match.train().getItinerary()))) {
            return Stream.empty();
        }
        String number = departure.getRecord().number();
        return Stream.concat(
                        changedIndex
                                .findNear(departure.getItinerary().withTimeBounds(), Matching.MAX_SHIFT_SECONDS)
                                .stream(),
                        new NumberDigits(number)
                                .listTrainNumbers().stream()
                                        .flatMap(digits ->
                                                changedTrainsByNumber.getOrDefault(digits, List.of()).stream())
                                        .filter(departure::isNear))
                .distinct()
                .filter(train -> !train.equals(findTrain(departure))
                        && PossibleDuplicates.mayBeListingOf(train, number, departure.getItinerary()));
    }

    /** Returns whether the match is an addition. */
    private boolean recordChange(Matching.Match match) {
        LoadedDeparture departure = match.loaded();
        Train train = match.train();
        long shiftSeconds = Alignment.UNRELATED;
        boolean isExtended = false;
        if (departure != null
                && (departure.hasRecord() || departure.isCreatedByOperator())
                && !departure.isWithdrawn()
                && !departure.isRetired()
                && !match.reusesName()) {
            boolean restoresStops = scope.overwritesManual() && departure.hasManualStops();
            if (!restoresStops && departure.hasRecordedCallsOf(train)) {
                return false;
            }
            Alignment alignment = restoresStops
                    ? new Alignment(departure.getItinerary(), train.getItinerary())
                    : departure.alignRecordedCalls(train);
            shiftSeconds = alignment.getMaxShiftSeconds();
            isExtended = !alignment.hasEndsOfSecond();
        }
        changedTrains.put(train, shiftSeconds);
        for (String digits : train.getDigits().listTrainNumbers()) {
            changedTrainsByNumber
                    .computeIfAbsent(digits, _ -> new ArrayList<>())
                    .add(train);
        }
        return isExtended || shiftSeconds > Matching.MAX_SHIFT_SECONDS;
    }

    private Stream<Train> streamNearbyAdditions(LoadedDeparture departure) {
        LocalDate date = departure.getId().getServiceDate();
        LocalDate endDate = LocalDate.ofInstant(departure.getRecord().latestStopTime(), ZoneOffset.UTC);
        // Two dates cover the nearby time and the offset of any time zone.
        return additionsByDate
                .subMap(
                        date.minusDays(timetable.getMarginDayCount() + 1L),
                        true,
                        (endDate.isAfter(date) ? endDate : date).plusDays(2),
                        true)
                .values()
                .stream()
                .flatMap(List::stream)
                .filter(departure::isNear);
    }

    private Stream<Train> streamRelatedAdditions(LoadedDeparture departure) {
        return streamNearbyAdditions(departure)
                .filter(train -> !weeklyAdditions.contains(train)
                        && (departure.hasKeyOf(train) || departure.getRecord().hasHadStationOf(train.getItinerary())));
    }

    private Stream<Train> streamCloserTrains(LoadedDeparture departure, long shiftSeconds) {
        return shiftSeconds == 0
                ? Stream.empty()
                : changedIndex.findAlong(departure.getItinerary(), shiftSeconds).stream()
                        .filter(train -> departure.alignRecordedCalls(train).getMaxShiftSeconds() < shiftSeconds);
    }

    private boolean isCloserThanOwnDeparture(LoadedDeparture departure, Train train) {
        long ownShiftSeconds = requireNonNull(changedTrains.get(train));
        return ownShiftSeconds <= Matching.MAX_SHIFT_SECONDS
                && departure.alignRecordedCalls(train).getMaxShiftSeconds() < ownShiftSeconds;
    }

    private long hashRun(LoadedDeparture departure, int dayCount) {
        LocalDate date = departure.getId().getServiceDate();
        DepartureRecord record = departure.getRecord();
        return TrainHashes.hashRun(
                record.keys().getLast(), timetable.shiftDate(record.calls(), date, date.plusDays(dayCount)));
    }

    private long hashRun(Train train, int dayCount) {
        return TrainHashes.hashRun(
                TrainHashes.hashKey(train),
                timetable.shiftDate(
                        DepartureRecord.hashStations(train.getItinerary()),
                        train.getDate(),
                        train.getDate().plusDays(dayCount)));
    }
}
