package io.cinnabar.timetable.load;

import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.gtfs.LineNumbers;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.match.ImportRecord;
import io.cinnabar.timetable.match.ImportRecord.Input;
import io.cinnabar.timetable.match.Matching;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The import records of the cluster's departures on any date, because a train need not run on the adjacent dates. */
final class ImportHistory {
    private static final Comparator<Entry> BY_DISTANCE = Comparator.comparingLong(Entry::distanceDays);

    /** {@code distanceDays} counts from the imported dates, and is 0 on them. */
    private record Entry(String name, long distanceDays, ImportRecord record) {
        boolean isMerged() {
            return record.inputs().contains(Input.TRAIN_NAMES);
        }
    }

    private record NumberKey(String value) {}

    private record TripKey(String numberKey, long tripHash) {}

    private final Timetable timetable;
    private final String feedName;
    private final Set<String> lineKeys;

    /** Sorted by distance, like each list of {@link #entriesByKey}. */
    private final List<Entry> entries = new ArrayList<>();

    /** A key is a departure's name, a {@link NumberKey} or a {@link TripKey}. */
    private final Map<Object, List<Entry>> entriesByKey = new HashMap<>();

    ImportHistory(Timetable timetable, String feedName, List<DepartureSummary> summaries) {
        this.timetable = timetable;
        this.feedName = feedName;
        lineKeys = summaries.isEmpty() ? Set.of() : LineNumbers.findKeys(timetable.trains());
        for (DepartureSummary summary : summaries) {
            DepartureState state = summary.state();
            ImportRecord record = ImportRecord.parse(state.importSource());
            if (record != null && !state.removedFromTimetable() && state.status() != DepartureState.Status.RETIRED) {
                LocalDate date = summary.id().getServiceDate();
                long distanceDays = Math.max(
                        ChronoUnit.DAYS.between(
                                date, timetable.settings().dates().first()),
                        ChronoUnit.DAYS.between(timetable.settings().dates().last(), date));
                entries.add(new Entry(summary.id().getTrain(), Math.max(0, distanceDays), record));
            }
        }
        entries.sort(BY_DISTANCE);
        for (Entry entry : entries) {
            String numberKey = TrainNumbers.toKey(entry.record().number());
            Stream.<Object>of(
                            entry.name(),
                            new NumberKey(numberKey),
                            new TripKey(numberKey, entry.record().tripHash()))
                    .forEach(key -> entriesByKey
                            .computeIfAbsent(key, _ -> new ArrayList<>())
                            .add(entry));
        }
    }

    /** Returns the records of this feed's nearest loaded date. */
    List<ImportRecord> listNearestRecords() {
        List<Entry> ownEntries = entries.stream().filter(this::belongsToFeed).toList();
        return ownEntries.stream()
                .takeWhile(
                        entry -> entry.distanceDays() == ownEntries.getFirst().distanceDays())
                .map(Entry::record)
                .toList();
    }

    /** Returns the nearest record, of any feed, that has both the number and the trip id of {@code train}. */
    Optional<ImportRecord> findTripRecord(Train train) {
        return Optional.ofNullable(entriesByKey.get(createTripKey(train)))
                .map(found -> found.getFirst().record());
    }

    /** Returns whether a train of {@code newTrains} has no row, although rows merged it, or a train that it runs with. */
    boolean hasOmittedMerge(List<Train> newTrains) {
        if (entries.stream().noneMatch(Entry::isMerged)) {
            return false;
        }
        List<Train> mergedTrains = Stream.concat(
                        newTrains.stream(),
                        timetable.trains().stream()
                                .filter(train -> !timetable.settings().dates().contains(train.getDate())))
                .filter(train -> findNearestEntry(train, Entry::isMerged).isPresent())
                .toList();
        ItineraryIndex<Train> mergedIndex = new ItineraryIndex<>(mergedTrains, Train::getItinerary);
        return newTrains.stream().anyMatch(this::hasLostRow)
                || newTrains.stream()
                        .filter(train -> train.getAssignedName() == null)
                        .anyMatch(train ->
                                mergedIndex.findAlong(train.getItinerary(), Matching.MAX_SHIFT_SECONDS).stream()
                                        .anyMatch(merged -> mayBeListingOf(train, merged)));
    }

    /** Skips the departures whose row merged nothing, because the other trip may not run on their dates. */
    private boolean hasLostRow(Train train) {
        return train.getAssignedName() == null
                && train.getMerge() == Train.Merge.NONE
                && findNearestEntry(
                                train,
                                entry -> entry.isMerged()
                                        || !entry.record().inputs().contains(Input.ASSIGNED_NAME))
                        .filter(Entry::isMerged)
                        .isPresent();
    }

    /** Returns whether both run together, and {@code train} has had no departure since rows first merged the other. */
    private boolean mayBeListingOf(Train train, Train merged) {
        if (train.equals(merged) || !new Alignment(train.getItinerary(), merged.getItinerary()).isSimultaneous()) {
            return false;
        }
        return findNearestEntry(train, entry -> !entry.isMerged())
                .flatMap(own -> findNearestEntry(
                        merged, entry -> entry.isMerged() && entry.distanceDays() >= own.distanceDays()))
                .isEmpty();
    }

    /** At equal distances, a name outranks a trip id, and that outranks a number. A line's number identifies no train. */
    private Optional<Entry> findNearestEntry(Train train, Predicate<Entry> isAccepted) {
        String numberKey = train.getNumberKey();
        return Stream.<Object>concat(
                        Stream.of(train.getName(), createTripKey(train)),
                        numberKey.isEmpty() || lineKeys.contains(numberKey)
                                ? Stream.empty()
                                : Stream.of(new NumberKey(numberKey)))
                .flatMap(key -> entriesByKey.getOrDefault(key, List.of()).stream()
                        .filter(entry -> isAccepted.test(entry) && belongsToFeed(entry))
                        .limit(1))
                .min(BY_DISTANCE);
    }

    private boolean belongsToFeed(Entry entry) {
        return entry.record().feedName().equals(feedName);
    }

    private static TripKey createTripKey(Train train) {
        return new TripKey(train.getNumberKey(), ImportRecord.hashTripId(train.getTripId()));
    }
}
