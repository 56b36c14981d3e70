package io.cinnabar.timetable.load;

import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.timetable.csv.NumberDigits;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.LineNumbers;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.Call;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.match.DefinitionPart;
import io.cinnabar.timetable.match.ImportRecord;
import io.cinnabar.timetable.match.ImportRecord.Input;
import io.cinnabar.timetable.match.Matching;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The import records of the cluster's departures on any date, because a train need not run on the adjacent dates. */
final class ImportHistory {
    private static final int DAYS_PER_WEEK = 7;

    /** Two listings of one train are assumed to differ by less than this at one call or more. */
    private static final int LISTING_SHIFT_SECONDS = 5 * 60;

    private record Entry(DepartureSummary summary, String name, LocalDate date, TripKey tripKey, ImportRecord record) {
        boolean isMerged() {
            return record.inputs().contains(Input.TRAIN_NAMES);
        }

        /** A row that merged nothing is no evidence, because the other trip may not run on that date. */
        boolean isConclusive() {
            return isMerged() || !record.inputs().contains(Input.ASSIGNED_NAME);
        }
    }

    private record NumberKey(String value) {}

    private record TripKey(String numberKey, long tripHash) {}

    /** A departure that is not merged. Coupled trains may have equal stops and times, so the number is included. */
    private record StopsKey(LocalDate date, String numberKey, int stopsHash) {}

    private final Timetable timetable;
    private final DepartureReader reader;
    private final Map<Entry, Optional<Itinerary>> itinerariesByEntry = new HashMap<>();
    private final DateRange dates;
    private final Set<String> lineKeys;

    /** The nearest entry of each trip, whatever its feed. */
    private final Map<TripKey, Entry> nearestEntriesByTrip = new HashMap<>();

    /** This and the following fields cover only this feed. */
    private final List<Entry> entries;

    /** A key is a departure's name, a {@link NumberKey} or a {@link TripKey}. */
    private final Map<Object, List<Entry>> entriesByKey = new HashMap<>();

    private final Set<Object> mergedKeys = new HashSet<>();
    private final Map<StopsKey, Entry> unmergedStops = new HashMap<>();
    private final NavigableSet<LocalDate> loadedDates = new TreeSet<>();
    private final Set<DayOfWeek> loadedWeekdays = EnumSet.noneOf(DayOfWeek.class);

    ImportHistory(Timetable timetable, String feedName, List<DepartureSummary> summaries, DepartureReader reader) {
        this.timetable = timetable;
        this.reader = reader;
        dates = timetable.settings().dates();
        lineKeys = summaries.isEmpty() ? Set.of() : LineNumbers.findKeys(timetable.trains());
        List<Entry> allEntries = new ArrayList<>();
        for (DepartureSummary summary : summaries) {
            DepartureState state = summary.state();
            ImportRecord record = ImportRecord.parse(state.importSource());
            if (record != null && !state.removedFromTimetable() && state.status() != DepartureState.Status.RETIRED) {
                TripKey tripKey = new TripKey(TrainNumbers.toKey(record.number()), record.tripHash());
                allEntries.add(
                        new Entry(summary, summary.id().getTrain(), summary.id().getServiceDate(), tripKey, record));
            }
        }
        allEntries.sort(Comparator.comparingLong(this::computeImportDistance));
        allEntries.forEach(entry -> nearestEntriesByTrip.putIfAbsent(entry.tripKey(), entry));
        entries = selectFeedEntries(allEntries, feedName);
        for (Entry entry : entries) {
            loadedDates.add(entry.date());
            if (!entry.isMerged()) {
                unmergedStops.put(
                        new StopsKey(
                                entry.date(),
                                entry.tripKey().numberKey(),
                                entry.record().getPartHash(DefinitionPart.STOPS)),
                        entry);
            }
            loadedWeekdays.add(entry.date().getDayOfWeek());
            for (Object key :
                    List.of(entry.name(), new NumberKey(entry.tripKey().numberKey()), entry.tripKey())) {
                entriesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(entry);
                if (entry.isMerged()) {
                    mergedKeys.add(key);
                }
            }
        }
    }

    /** Returns the records of this feed's nearest loaded date. */
    List<ImportRecord> listNearestRecords() {
        return entries.stream()
                .takeWhile(entry -> computeImportDistance(entry) == computeImportDistance(entries.getFirst()))
                .map(Entry::record)
                .toList();
    }

    /** Returns the records of the nearest loaded dates of each imported date that has a train, but no record. */
    List<ImportRecord> listNearestRecordsOfNewDates() {
        if (loadedDates.isEmpty()) {
            return List.of();
        }
        Set<LocalDate> nearestDates = timetable.trains().stream()
                .map(Train::getDate)
                .distinct()
                .filter(date -> dates.contains(date) && !loadedDates.contains(date))
                .flatMap(date -> {
                    long dayCount = computeNearestDistance(loadedDates, date);
                    return Stream.of(date.minusDays(dayCount), date.plusDays(dayCount));
                })
                .collect(Collectors.toSet());
        return entries.stream()
                .filter(entry -> nearestDates.contains(entry.date()))
                .map(Entry::record)
                .toList();
    }

    /** Returns the nearest record, of any feed, that has both the number and the trip id of {@code train}. */
    Optional<ImportRecord> findTripRecord(Train train) {
        return Optional.ofNullable(nearestEntriesByTrip.get(createTripKey(train)))
                .map(Entry::record);
    }

    /** Returns a train of {@code newTrains} that has no row, although it may be a trip that rows merged. */
    Optional<Train> findOmittedMerge(List<Train> newTrains) {
        if (mergedKeys.isEmpty() || newTrains.isEmpty()) {
            return Optional.empty();
        }
        List<Train> mergedTrains = Stream.concat(
                        newTrains.stream(),
                        timetable.trains().stream().filter(train -> !dates.contains(train.getDate())))
                .filter(this::hasMergedKey)
                .toList();
        ItineraryIndex<Train> mergedIndex = new ItineraryIndex<>(mergedTrains, Train::getItinerary);
        Set<Entry> droppedMerges = findDroppedMerges();
        NavigableSet<LocalDate> droppedDates =
                droppedMerges.stream().map(Entry::date).collect(Collectors.toCollection(TreeSet::new));
        List<Train> unnamedTrains = newTrains.stream()
                .filter(train -> train.getAssignedName() == null)
                .toList();
        ItineraryIndex<Train> feedIndex = new ItineraryIndex<>(timetable.trains(), Train::getItinerary);
        return unnamedTrains.stream()
                .filter(train -> hasLostRow(train, droppedMerges, feedIndex)
                        || mergedIndex.findAlong(train.getItinerary(), Matching.MAX_SHIFT_SECONDS).stream()
                                .anyMatch(merged -> mayBeListingOf(train, merged)))
                .findFirst()
                .or(() -> findListingAtMergedTimes(unnamedTrains, feedIndex))
                .or(() -> unnamedTrains.stream()
                        .filter(train -> followsDroppedMerge(train, droppedDates))
                        .findFirst())
                .or(() -> findListingOfRenumberedMerge(unnamedTrains, feedIndex, droppedMerges));
    }

    /**
     * Finds one of two trains that run together, if either has a merged departure's trip id or digits in a new number, or
     * led a merge on the nearest date of its weekday.
     */
    private Optional<Train> findListingOfRenumberedMerge(
            List<Train> unnamedTrains, ItineraryIndex<Train> feedIndex, Set<Entry> droppedMerges) {
        Map<Object, List<Entry>> mergesByIdentifier = new HashMap<>();
        entries.stream()
                .filter(Entry::isMerged)
                .forEach(entry -> streamIdentifiers(
                                entry.tripKey(), new NumberDigits(entry.record().number()))
                        .forEach(key -> mergesByIdentifier
                                .computeIfAbsent(key, _ -> new ArrayList<>())
                                .add(entry)));
        Set<Train> candidates = new HashSet<>(unnamedTrains);
        Set<Map.Entry<String, LocalDate>> currentMerges = timetable.trains().stream()
                .filter(train -> train.getMerge() == Train.Merge.BY_NAME)
                .map(train -> Map.entry(train.getName(), train.getDate()))
                .collect(Collectors.toSet());
        for (Train train : timetable.trains()) {
            if (train.getMerge() == Train.Merge.BY_NAME) {
                continue;
            }
            TripKey tripKey = createTripKey(train);
            List<Entry> relatedMerges = streamIdentifiers(tripKey, train.getDigits())
                    .flatMap(key -> mergesByIdentifier.getOrDefault(key, List.of()).stream())
                    .filter(entry -> !entry.tripKey().numberKey().equals(tripKey.numberKey())
                            && (entry.tripKey().tripHash() == tripKey.tripHash()
                                    || train.getDigits()
                                            .sharesWholeNumber(new NumberDigits(
                                                    entry.record().number()))))
                    .toList();
            Set<TripKey> separateTrips = new HashSet<>();
            for (Entry entry : relatedMerges) {
                if (!separateTrips.contains(entry.tripKey()) && hasRunUnmergedOn(train, entry.date())) {
                    separateTrips.add(entry.tripKey());
                }
            }
            List<Entry> renumberedMerges = relatedMerges.stream()
                    .filter(entry -> !separateTrips.contains(entry.tripKey()))
                    .filter(entry -> entry.tripKey().tripHash() == tripKey.tripHash()
                            || droppedMerges.contains(entry)
                            || readItinerary(entry)
                                    .map(itinerary -> hasCommonStation(train, itinerary))
                                    .orElse(true))
                    .toList();
            long mergeDistance = renumberedMerges.stream()
                    .mapToLong(entry -> computeDistance(entry.date(), train.getDate()))
                    .max()
                    .orElse(-1);
            List<Entry> merges = Stream.concat(renumberedMerges.stream(), findMergeOnWeekday(train).stream())
                    .toList();
            if (merges.isEmpty()) {
                continue;
            }
            // The leading trip of a missing merge may have taken another train's number, stops and times.
            boolean mayLeadMissingMerge = !entriesByKey.containsKey(tripKey)
                    && merges.stream()
                            .anyMatch(entry -> entry.tripKey().tripHash() == tripKey.tripHash()
                                    && !currentMerges.contains(Map.entry(entry.name(), train.getDate())));
            Optional<Train> listing = streamPossibleListings(train, feedIndex)
                    .flatMap(other -> Stream.of(train, other)
                            .filter(candidates::contains)
                            .filter(candidate -> (mayLeadMissingMerge && candidate.equals(train))
                                    || (mergeDistance >= 0 && !hasRunUnmergedWithin(candidate, mergeDistance))
                                    || !hasRunBeside(other, train, merges)))
                    .findFirst();
            if (listing.isPresent()) {
                return listing;
            }
        }
        return Optional.empty();
    }

    /** A train that ran unchanged beside a merged one is another. Less is no proof, since trains take over identifiers. */
    private boolean hasRunUnmergedOn(Train train, LocalDate date) {
        return listEntries(createTripKey(train)).stream()
                .anyMatch(entry -> entry.date().equals(date)
                        && !entry.isMerged()
                        && entry.record().getPartHash(DefinitionPart.STOPS) == hashStops(train, date));
    }

    /** Returns the nearest departure of a single trip on its weekday, if rows merged that. */
    private Optional<Entry> findMergeOnWeekday(Train train) {
        TripKey tripKey = createTripKey(train);
        if (train.getMerge() != Train.Merge.NONE || !mergedKeys.contains(tripKey) || !dates.contains(train.getDate())) {
            return Optional.empty();
        }
        return findNearestEntry(train, listEntries(tripKey).stream().filter(entry -> hasSameWeekday(entry, train)))
                .filter(Entry::isMerged);
    }

    /**
     * Returns whether {@code candidate} has had its own departure on a date of {@code merges}, or has run together with one of
     * them or with {@code neighbor} as two departures. A run without them is no evidence, because a merged trip can run alone.
     */
    private boolean hasRunBeside(Train candidate, Train neighbor, List<Entry> merges) {
        Set<LocalDate> mergedDates = merges.stream().map(Entry::date).collect(Collectors.toSet());
        if (listEntries(createTripKey(candidate)).stream()
                        .anyMatch(entry -> !entry.isMerged() && mergedDates.contains(entry.date()))
                || mergedDates.stream().anyMatch(date -> hasUnmergedDeparture(candidate, date))) {
            return true;
        }
        List<Entry> ownEntries = streamOwnEntries(candidate).toList();
        List<Entry> otherEntries =
                Stream.concat(merges.stream(), streamOwnEntries(neighbor)).toList();
        return loadedDates.stream()
                .flatMap(date -> streamEntriesOn(date, ownEntries, candidate))
                .anyMatch(entry -> streamEntriesOn(entry.date(), otherEntries, neighbor)
                        .anyMatch(otherEntry -> haveRunTogether(entry, otherEntry)));
    }

    /** Returns the {@code candidates} of {@code date}, and its entry with the train's number, stops and times of day. */
    private Stream<Entry> streamEntriesOn(LocalDate date, List<Entry> candidates, Train train) {
        return Stream.concat(
                candidates.stream().filter(entry -> entry.date().equals(date)),
                findUnmergedDeparture(train, date).stream());
    }

    private boolean haveRunTogether(Entry entry, Entry otherEntry) {
        return !entry.equals(otherEntry)
                && readItinerary(entry)
                        .flatMap(first -> readItinerary(otherEntry)
                                .filter(second -> areCloserThan(first, second, LISTING_SHIFT_SECONDS)
                                        || new Alignment(first, second).overlapsInTime()))
                        .isPresent();
    }

    private Optional<Itinerary> readItinerary(Entry entry) {
        return itinerariesByEntry.computeIfAbsent(
                entry,
                _ -> reader.readDefinition(entry.summary())
                        .join()
                        .map(definition -> Itinerary.fromStops(definition.stops())));
    }

    private static boolean hasCommonStation(Train train, Itinerary itinerary) {
        return train.getItinerary().calls().stream()
                .map(Call::station)
                .anyMatch(station -> itinerary.calls().stream()
                        .map(Call::station)
                        .anyMatch(other -> station.code().equals(other.code())
                                || (!station.name().isEmpty() && station.name().equals(other.name()))));
    }

    /** Returns the hash of the trip id, and the numbers in {@code digits} unless they are a line's. */
    private Stream<Object> streamIdentifiers(TripKey tripKey, NumberDigits digits) {
        return Stream.concat(
                Stream.of(tripKey.tripHash()),
                lineKeys.contains(tripKey.numberKey()) ? Stream.empty() : digits.listTrainNumbers().stream());
    }

    /** After a renumbering, a departure that has only the train's number may be another train's. */
    private boolean hasRunUnmergedWithin(Train train, long dayCount) {
        return listEntries(createTripKey(train)).stream()
                        .anyMatch(entry ->
                                !entry.isMerged() && computeDistance(entry.date(), train.getDate()) <= dayCount)
                || loadedDates.stream()
                        .anyMatch(date -> computeDistance(date, train.getDate()) <= dayCount
                                && hasUnmergedDeparture(train, date));
    }

    /** Finds a train that runs with another at a merged departure's stops and time of day, whatever their identifiers. */
    private Optional<Train> findListingAtMergedTimes(List<Train> unnamedTrains, ItineraryIndex<Train> feedIndex) {
        ItineraryIndex<Train> unnamedIndex = new ItineraryIndex<>(unnamedTrains, Train::getItinerary);
        List<LocalDate> trainDates =
                unnamedTrains.stream().map(Train::getDate).distinct().toList();
        Set<List<Object>> readKeys = new HashSet<>();
        List<Train> listings = new ArrayList<>();
        Pipeline.run(
                entries.stream()
                        .filter(entry -> entry.isMerged() && readKeys.add(List.of(entry.name(), entry.tripKey()))),
                Pipeline.WINDOW,
                entry -> reader.readDefinition(entry.summary()),
                (entry, result) -> result.ifPresent(definition -> {
                    Itinerary itinerary = Itinerary.fromStops(definition.stops());
                    for (LocalDate date : trainDates) {
                        Itinerary shifted = timetable.shiftDate(itinerary, entry.date(), date);
                        List<Train> others = listCloseTrains(feedIndex, shifted);
                        listCloseTrains(unnamedIndex, shifted).stream()
                                .filter(train -> others.stream()
                                        .anyMatch(other -> mayBeOneTrain(train, other)
                                                && !hasRunSeparately(train, other, listEntries(entry.name()))))
                                .forEach(listings::add);
                    }
                }));
        return listings.stream().min(Comparator.comparing(Train::getDate));
    }

    private static List<Train> listCloseTrains(ItineraryIndex<Train> index, Itinerary itinerary) {
        return index.findAlong(itinerary, Matching.MAX_SHIFT_SECONDS).stream()
                .filter(train -> areCloserThan(train.getItinerary(), itinerary, LISTING_SHIFT_SECONDS))
                .toList();
    }

    /** A train whose rows still merge it is weaker evidence of an omission, so it must be closer. */
    private static boolean mayBeOneTrain(Train train, Train other) {
        return !train.equals(other)
                && areCloserThan(
                        train.getItinerary(),
                        other.getItinerary(),
                        other.getMerge() == Train.Merge.BY_NAME
                                ? Alignment.MIN_MAIN_LINE_HEADWAY_SECONDS
                                : LISTING_SHIFT_SECONDS);
    }

    private static boolean areCloserThan(Itinerary first, Itinerary second, int seconds) {
        Alignment alignment = new Alignment(first, second);
        return alignment.hasCommonLeg() && alignment.mayBeCloserThan(seconds);
    }

    /** Returns whether {@code train} has another close to it, or under way on the same section. */
    private static boolean hasPossibleListing(Train train, ItineraryIndex<Train> feedIndex) {
        return streamPossibleListings(train, feedIndex).findAny().isPresent();
    }

    private static Stream<Train> streamPossibleListings(Train train, ItineraryIndex<Train> feedIndex) {
        return feedIndex.findAlong(train.getItinerary(), Matching.MAX_SHIFT_SECONDS).stream()
                .filter(other -> mayBeOneTrain(train, other)
                        || (!train.equals(other)
                                && new Alignment(train.getItinerary(), other.getItinerary()).overlapsInTime()));
    }

    /**
     * A departure without a feed name belongs to every feed. It counts for a trip that this feed has not loaded under its
     * name, and for the first import of the name, unless that is compared with unnamed departures on its own dates.
     */
    private List<Entry> selectFeedEntries(List<Entry> allEntries, String feedName) {
        Set<TripKey> unloadedTrips = new HashSet<>();
        if (!feedName.isEmpty() && !allEntries.isEmpty()) {
            timetable.trains().forEach(train -> unloadedTrips.add(createTripKey(train)));
        }
        boolean includesUnnamed = true;
        for (Entry entry : allEntries) {
            if (entry.record().feedName().equals(feedName)) {
                unloadedTrips.remove(entry.tripKey());
                includesUnnamed = false;
            } else if (entry.record().feedName().isEmpty() && dates.contains(entry.date())) {
                includesUnnamed = false;
            }
        }
        List<Entry> feedEntries = new ArrayList<>();
        for (Entry entry : allEntries) {
            String name = entry.record().feedName();
            if (name.equals(feedName)
                    || (name.isEmpty() && (includesUnnamed || unloadedTrips.contains(entry.tripKey())))) {
                feedEntries.add(entry);
            }
        }
        return feedEntries;
    }

    /** Returns the merged departures that this import's rows do not repeat, unless their trip has run alone since. */
    private Set<Entry> findDroppedMerges() {
        Map<LocalDate, Set<String>> sharedNamesByDate = new HashMap<>();
        Set<Object> repeatedKeys = new HashSet<>();
        timetable.trains().stream()
                .filter(train -> train.getMerge() != Train.Merge.NONE && dates.contains(train.getDate()))
                .forEach(train -> repeatedKeys.addAll(List.of(train.getName(), createTripKey(train))));
        return entries.stream()
                .filter(entry -> entry.isMerged()
                        && !sharedNamesByDate
                                .computeIfAbsent(
                                        entry.date(), timetable.settings().assignedNames()::findSharedNames)
                                .contains(entry.name())
                        && !repeatedKeys.contains(entry.name())
                        && !repeatedKeys.contains(entry.tripKey())
                        && listEntries(entry.tripKey()).stream()
                                .noneMatch(other -> other.isConclusive()
                                        && !other.isMerged()
                                        && other.date().isAfter(entry.date())))
                .collect(Collectors.toSet());
    }

    /** Returns whether rows merged the train's nearest departure. A name or number alone may be another train's. */
    private boolean hasLostRow(Train train, Set<Entry> droppedMerges, ItineraryIndex<Train> feedIndex) {
        if (train.getMerge() != Train.Merge.NONE || !hasMergedKey(train)) {
            return false;
        }
        Optional<Entry> ownMerge = findNearestEntry(
                        train, streamOwnEntries(train).filter(Entry::isConclusive))
                .filter(Entry::isMerged);
        if (entriesByKey.containsKey(createTripKey(train))) {
            return ownMerge.isPresent();
        }
        boolean isMergedOnWeekday =
                ownMerge.filter(entry -> hasSameWeekday(entry, train)).isPresent();
        Entry nearest = findNearestEntry(train, streamNamesakes(train).filter(Entry::isConclusive))
                .orElse(null);
        if (nearest == null) {
            return false;
        }
        if (!nearest.isMerged()) {
            return isMergedOnWeekday
                    && (!hasUnmergedDeparture(train, nearest.date()) || hasPossibleListing(train, feedIndex));
        }
        return isMergedOnWeekday
                || droppedMerges.contains(nearest)
                || (hasPossibleListing(train, feedIndex)
                        && streamOwnEntries(train).noneMatch(entry -> hasUnmergedDeparture(train, entry.date())));
    }

    /**
     * Returns whether {@code train} is on a new date, and has had no departure since a dropped merge of the nearest loaded
     * week. A record has only one trip of a merge, and an edition may change every identifier, so any train may be one.
     */
    private boolean followsDroppedMerge(Train train, NavigableSet<LocalDate> droppedDates) {
        LocalDate date = train.getDate();
        if (droppedDates.isEmpty() || loadedDates.contains(date) || !dates.contains(date)) {
            return false;
        }
        long droppedDistance = computeNearestDistance(droppedDates, date);
        return droppedDistance < computeNearestDistance(loadedDates, date) + DAYS_PER_WEEK
                && listEntries(createTripKey(train)).stream()
                        .noneMatch(entry -> computeDistance(entry.date(), date) < droppedDistance);
    }

    /** Returns whether both run together, and {@code train} has had no departure since rows first merged the other. */
    private boolean mayBeListingOf(Train train, Train merged) {
        return !train.equals(merged)
                && new Alignment(train.getItinerary(), merged.getItinerary()).isSimultaneous()
                && !hasRunSeparately(
                        train,
                        merged,
                        Stream.concat(listEntries(createTripKey(merged)).stream(), streamNamesakes(merged))
                                .toList());
    }

    /**
     * Returns whether {@code train} has had a departure since the first merge of {@code relatedEntries}. Its stops and
     * times also identify one, on a date that has such a merge or a departure with those of {@code other}.
     * {@link #hasRunBeside} must hold too.
     */
    private boolean hasRunSeparately(Train train, Train other, List<Entry> relatedEntries) {
        List<Entry> merges = relatedEntries.stream().filter(Entry::isMerged).toList();
        if (!hasRunBeside(train, other, merges)) {
            return false;
        }
        Set<LocalDate> mergedDates = merges.stream().map(Entry::date).collect(Collectors.toSet());
        long mergeDistance = mergedDates.stream()
                .mapToLong(date -> computeDistance(date, train.getDate()))
                .max()
                .orElse(-1);
        return streamOwnEntries(train)
                        .anyMatch(entry ->
                                !entry.isMerged() && computeDistance(entry.date(), train.getDate()) <= mergeDistance)
                || loadedDates.stream()
                        .filter(date -> computeDistance(date, train.getDate()) <= mergeDistance)
                        .anyMatch(date -> hasUnmergedDeparture(train, date)
                                && (mergedDates.contains(date) || hasUnmergedDeparture(other, date)));
    }

    /** Returns whether a departure of {@code date} that is not merged has the train's number, stops and times of day. */
    private boolean hasUnmergedDeparture(Train train, LocalDate date) {
        return findUnmergedDeparture(train, date).isPresent();
    }

    private Optional<Entry> findUnmergedDeparture(Train train, LocalDate date) {
        return Optional.ofNullable(unmergedStops.get(new StopsKey(date, train.getNumberKey(), hashStops(train, date))));
    }

    private int hashStops(Train train, LocalDate date) {
        return DefinitionPart.hashStops(
                timetable.shiftDate(train.getItinerary(), train.getDate(), date).toStops());
    }

    /** Returns the entries of the train's trip, or else those of its name or number, on its weekday if that is loaded. */
    private Stream<Entry> streamOwnEntries(Train train) {
        List<Entry> tripEntries = listEntries(createTripKey(train));
        return tripEntries.isEmpty()
                ? streamNamesakes(train)
                        .filter(entry -> hasSameWeekday(entry, train)
                                || !loadedWeekdays.contains(train.getDate().getDayOfWeek()))
                : tripEntries.stream();
    }

    private Stream<Entry> streamNamesakes(Train train) {
        return listNameKeys(train).stream().flatMap(key -> listEntries(key).stream());
    }

    private boolean hasMergedKey(Train train) {
        return mergedKeys.contains(createTripKey(train))
                || listNameKeys(train).stream().anyMatch(mergedKeys::contains);
    }

    /** A line's number identifies no train. */
    private List<Object> listNameKeys(Train train) {
        String numberKey = train.getNumberKey();
        return numberKey.isEmpty() || lineKeys.contains(numberKey)
                ? List.of(train.getName())
                : List.of(train.getName(), new NumberKey(numberKey));
    }

    private List<Entry> listEntries(Object key) {
        return entriesByKey.getOrDefault(key, List.of());
    }

    /** At equal distances, the train's name has priority, and then a merged departure. */
    private static Optional<Entry> findNearestEntry(Train train, Stream<Entry> candidates) {
        return candidates.min(Comparator.comparingLong((Entry entry) -> computeDistance(entry.date(), train.getDate()))
                .thenComparing(entry -> !entry.name().equals(train.getName()))
                .thenComparing(entry -> !entry.isMerged()));
    }

    private static boolean hasSameWeekday(Entry entry, Train train) {
        return entry.date().getDayOfWeek().equals(train.getDate().getDayOfWeek());
    }

    /** Returns the number of days from the imported dates, which is 0 on them. */
    private long computeImportDistance(Entry entry) {
        return Math.max(
                0,
                Math.max(
                        ChronoUnit.DAYS.between(entry.date(), dates.first()),
                        ChronoUnit.DAYS.between(dates.last(), entry.date())));
    }

    private static long computeNearestDistance(NavigableSet<LocalDate> candidates, LocalDate date) {
        return Stream.of(candidates.floor(date), candidates.ceiling(date))
                .filter(Objects::nonNull)
                .mapToLong(candidate -> computeDistance(candidate, date))
                .min()
                .orElseThrow();
    }

    private static long computeDistance(LocalDate first, LocalDate second) {
        return Math.abs(first.toEpochDay() - second.toEpochDay());
    }

    private static TripKey createTripKey(Train train) {
        return new TripKey(train.getNumberKey(), ImportRecord.hashTripId(train.getTripId()));
    }
}
