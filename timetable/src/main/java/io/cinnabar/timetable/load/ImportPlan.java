package io.cinnabar.timetable.load;

import static java.util.Objects.requireNonNull;

import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.StopMapping;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import io.cinnabar.timetable.match.Confirmation;
import io.cinnabar.timetable.match.DecisionRows;
import io.cinnabar.timetable.match.DefinitionPart;
import io.cinnabar.timetable.match.FeedScope;
import io.cinnabar.timetable.match.ImportRecord;
import io.cinnabar.timetable.match.LoadedDeparture;
import io.cinnabar.timetable.match.Matching;
import io.cinnabar.timetable.match.Matching.Ambiguity;
import io.cinnabar.timetable.match.Matching.Match;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an import has to send and to report, given a {@link Matching}. Creating it only reads from the cluster. */
final class ImportPlan {
    final List<Load> loads = new ArrayList<>();
    final List<LoadedDeparture> withdrawals = new ArrayList<>();
    /** Departures that keep their definition, although another train of the feed may have one of their sections. */
    final List<LoadedDeparture> unresolved = new ArrayList<>();

    final Map<DepartureId, Difference> differences = new LinkedHashMap<>();
    int unchangedCount;

    /** Questions about departures that only lose stops, which matters only if another train gains a section. */
    private final Map<LoadedDeparture, Ambiguity> shortenedDoubts = new LinkedHashMap<>();

    private final List<Ambiguity> omittedMerges = new ArrayList<>();

    private final FeedScope scope;
    private final Confirmation confirmation;
    private final Timetable timetable;
    private final LoadOptions options;
    private final DateRange dates;
    private final DefinitionPart.Hasher hasher = new DefinitionPart.Hasher();

    /**
     * A departure to send. Its definition is built when it is sent, so that a plan takes little memory.
     *
     * @param mergedDefinition replaces the feed's definition if parts of it are an operator's
     * @param newStopIndexes for each loaded stop, its new index or -1; empty for a creation
     * @param gainsSection whether it is created, reopened, extended or moved
     * @param mayLoseSection whether another train may be, or get a section of, the loaded departure
     */
    record Load(
            Match match,
            @Nullable DepartureDefinition mergedDefinition,
            List<Integer> newStopIndexes,
            boolean gainsSection,
            boolean mayLoseSection) {
        boolean isCreation() {
            return match.loaded() == null || match.loaded().isRetired();
        }

        LoadedDeparture getLoaded() {
            return requireNonNull(match.loaded());
        }
    }

    private record Replacement(Match match, LoadedDeparture loaded, ThreeWayMerge merge, boolean hasNewRecord) {}

    ImportPlan(DepartureReader reader, FeedScope scope, LoadOptions options, Matching matching) {
        this.scope = scope;
        this.options = options;
        timetable = scope.timetable();
        dates = timetable.settings().dates();
        confirmation = new Confirmation(scope, matching, date -> reader.listDepartures(new DateRange(date, date)));
        List<Replacement> replacements = new ArrayList<>();
        matching.matches().stream().filter(match -> match.isIn(dates)).forEach(match -> planMatch(match, replacements));
        Pipeline.run(
                replacements.stream(),
                Pipeline.MANIFEST_WINDOW,
                replacement -> reader.readContents(replacement.loaded()),
                this::planReplacement);
        Pipeline.run(
                Stream.concat(matching.ambiguities().stream(), listDoubts(matching).stream()),
                Pipeline.MANIFEST_WINDOW,
                ambiguity -> reader.readBookings(ambiguity.departure()),
                (ambiguity, bookings) -> planAmbiguity(ambiguity, bookings.size()));
        Pipeline.run(
                matching.unmatched().stream()
                        .filter(departure -> dates.contains(departure.getId().getServiceDate())
                                && !differences.containsKey(departure.getId())
                                && !departure.isRetired()
                                && !departure.belongsToOtherFeed(options.feedName())),
                Pipeline.MANIFEST_WINDOW,
                reader::readBookings,
                (departure, bookings) -> planAbsence(departure, bookings.size()));
    }

    DepartureDefinition createDefinition(Load load) {
        return load.mergedDefinition() == null ? createDefinition(load.match()) : load.mergedDefinition();
    }

    String createSource(Load load) {
        return createRecord(load.match(), createDefinition(load.match())).format();
    }

    /** Returns the feed's definition. If its schedule has changed, that is relative to the stops that the import keeps. */
    private DepartureDefinition createDefinition(Match match) {
        DepartureDefinition definition = timetable.createDefinition(match.train(), match.id());
        LoadedDeparture loaded = match.loaded();
        if (loaded == null || loaded.getRecord() == null || !loaded.hasManualStops()) {
            return definition;
        }
        ImportRecord record = createRecord(match, definition);
        Itinerary itinerary = loaded.getItinerary();
        if (record.getPartHash(DefinitionPart.SCHEDULE) == loaded.getRecord().getPartHash(DefinitionPart.SCHEDULE)
                || !ThreeWayMerge.compare(loaded, record, options.manualChanges())
                        .keptParts()
                        .contains(DefinitionPart.STOPS)) {
            return definition;
        }
        boolean canComputeSchedule = ThreeWayMerge.canComputeSchedule(itinerary, record);
        DepartureDefinition source = canComputeSchedule
                ? timetable.createDefinition(match.train().withItinerary(itinerary), match.id())
                : definition;
        // If the feed has extended the train, the schedule of the imported section can precede its arrival.
        boolean hasSameFeedStops =
                record.getPartHash(DefinitionPart.STOPS) == loaded.getRecord().getPartHash(DefinitionPart.STOPS);
        if (loaded.hasManualSchedule() || (!canComputeSchedule && hasSameFeedStops)) {
            source = findImportedSection(match, record).orElse(source);
        }
        return DefinitionPart.replaceParts(definition, Set.of(DefinitionPart.SCHEDULE), source);
    }

    /**
     * Returns the definition that the last import loaded, if these flags yield it from a section of the train. The flags
     * are then unchanged, whatever times an operator has set since.
     */
    private Optional<DepartureDefinition> findImportedSection(Match match, ImportRecord record) {
        LoadedDeparture loaded = requireNonNull(match.loaded());
        int scheduleHash = requireNonNull(loaded.getRecord()).getPartHash(DefinitionPart.SCHEDULE);
        Itinerary itinerary = match.train().getItinerary();
        return IntStream.range(1, itinerary.calls().size())
                .boxed()
                .flatMap(endIndex ->
                        IntStream.range(0, endIndex).mapToObj(startIndex -> itinerary.getSection(startIndex, endIndex)))
                .filter(section -> ThreeWayMerge.canComputeSchedule(section, record))
                .map(section -> timetable.createDefinition(match.train().withItinerary(section), match.id()))
                .filter(definition ->
                        createRecord(match, definition).getPartHash(DefinitionPart.SCHEDULE) == scheduleHash
                                && definition.computeHash() == loaded.getState().importedHash())
                .findFirst();
    }

    /** Returns the other unconfirmed departures on whose adjacent dates a train gains a section, and drops their loads. */
    private List<Ambiguity> listDoubts(Matching matching) {
        Set<LocalDate> gainDates = loads.stream()
                .filter(Load::gainsSection)
                .flatMap(load -> load.match().listDates().stream())
                .collect(Collectors.toSet());
        Predicate<LoadedDeparture> isNearGain =
                departure -> !Collections.disjoint(gainDates, departure.listAdjacentDates());
        shortenedDoubts.keySet().removeIf(isNearGain.negate());
        loads.removeIf(load -> shortenedDoubts.containsKey(load.match().loaded()));
        return Stream.of(
                        omittedMerges.stream(),
                        shortenedDoubts.values().stream(),
                        matching.matches().stream()
                                .filter(match -> match.loaded() != null
                                        && (match.isIn(dates)
                                                ? match.loaded().isRetired()
                                                : !scope.isSeparate(match.loaded()))
                                        && isNearGain.test(match.loaded()))
                                .flatMap(match -> Stream.concat(
                                                Stream.ofNullable(confirmation.findDoubt(match)),
                                                Stream.ofNullable(confirmation.findSplitOfManualStops(match)))
                                        .limit(1)),
                        matching.unmatched().stream()
                                .filter(isNearGain)
                                .flatMap(departure -> Stream.ofNullable(confirmation.findDoubt(departure))))
                .flatMap(doubts -> doubts)
                .toList();
    }

    private ImportRecord createRecord(Match match, DepartureDefinition definition) {
        return ImportRecord.create(
                options.feedName(), timetable.settings(), match.train(), hasher.computeHashes(definition));
    }

    private void planAmbiguity(Ambiguity ambiguity, int bookingCount) {
        LoadedDeparture departure = ambiguity.departure();
        unresolved.add(departure);
        List<String> messages = addManualChanges(DecisionRows.describeAmbiguity(scope, ambiguity), departure);
        // Each trip that duplicates a section of the departure has its own ambiguity.
        Difference earlier = differences.get(departure.getId());
        if (earlier != null && ambiguity.duplicateOf() != null) {
            messages = Stream.of(
                            List.of("if several trips are this train, pass the row of each"),
                            earlier.changes(),
                            messages)
                    .flatMap(List::stream)
                    .distinct()
                    .toList();
        }
        report(departure.getId(), Kind.AMBIGUOUS, messages, bookingCount);
    }

    private static List<String> addManualChanges(List<String> messages, LoadedDeparture departure) {
        List<String> changes = departure.listManualChanges();
        return changes.isEmpty()
                ? messages
                : Stream.concat(messages.stream(), Stream.of("changed manually: " + String.join(", ", changes)))
                        .toList();
    }

    private void planMatch(Match match, List<Replacement> replacements) {
        LoadedDeparture loaded = match.loaded();
        boolean overwrites = options.manualChanges() == Policy.APPLY_FEED;
        if (loaded == null || (loaded.isRetired() && overwrites)) {
            loads.add(new Load(match, null, List.of(), true, false));
            return;
        }
        if (loaded.isRetired()) {
            report(match.id(), Kind.KEPT, List.of("retired by an operator, so it is not loaded again"), 0);
            return;
        }
        Ambiguity omittedMerge = confirmation.findOmittedMerge(match);
        if (omittedMerge == null && !overwrites) {
            omittedMerge = confirmation.findSplitOfManualStops(match);
        }
        if (omittedMerge != null) {
            omittedMerges.add(omittedMerge);
            return;
        }
        ImportRecord record = createRecord(match, createDefinition(match));
        ThreeWayMerge merge = ThreeWayMerge.compare(loaded, record, options.manualChanges());
        boolean hasNewRecord =
                (!record.equals(loaded.getRecord()) || loaded.getState().removedFromTimetable())
                        && (overwrites || !loaded.belongsToOtherFeed(options.feedName()));
        Replacement replacement = new Replacement(match, loaded, merge, hasNewRecord);
        if (!merge.isEmpty() || loaded.isWithdrawn() || !listNotes(replacement).isEmpty()) {
            replacements.add(replacement);
            return;
        }
        unchangedCount++;
        if (hasNewRecord) {
            loads.add(new Load(
                    match,
                    null,
                    confirmation.mapStops(loaded, loaded.getItinerary()).getNewIndexes(),
                    false,
                    false));
        }
    }

    private void planReplacement(Replacement replacement, DepartureReader.Contents contents) {
        Match match = replacement.match();
        LoadedDeparture loaded = replacement.loaded();
        ThreeWayMerge merge = replacement.merge();
        DepartureDefinition before = contents.definition();
        DepartureDefinition after = DefinitionPart.replaceParts(createDefinition(match), merge.keptParts(), before);
        StopMapping mapping = confirmation.mapStops(loaded, Itinerary.fromStops(after.stops()));
        Difference difference = new DefinitionComparison(before, after, mapping.getNewIndexes())
                .describe(contents.bookings(), contents.blockedSeats());
        List<String> changes = new ArrayList<>(listNotes(replacement));
        changes.addAll(difference.changes());
        boolean mayLoseSection = !confirmation.isEvident(match) || !mapping.keepsEnds();
        Ambiguity doubt = confirmation.findDoubt(match);
        String dispute = findDispute(replacement, after, mapping);
        boolean gainsSection = loaded.isWithdrawn() || mapping.gainsSection();
        if (doubt != null
                && dispute == null
                && difference.kind() != Kind.CONFLICT
                && !gainsSection
                && merge.replacedParts().contains(DefinitionPart.STOPS)) {
            shortenedDoubts.put(loaded, doubt);
            doubt = null;
        }
        if (doubt != null) {
            changes.addAll(0, addManualChanges(DecisionRows.describeAmbiguity(scope, doubt), loaded));
        }
        if (dispute != null) {
            changes.addFirst(dispute);
            report(match.id(), Kind.MANUAL, changes, difference.bookingCount());
        } else if (difference.kind() == Kind.CONFLICT) {
            differences.put(match.id(), difference.withChanges(Kind.CONFLICT, changes));
        } else if (doubt != null) {
            report(match.id(), Kind.AMBIGUOUS, changes, difference.bookingCount());
        } else {
            if (loaded.isWithdrawn()) {
                changes.addFirst("in the feed again, so its sales reopen");
            }
            boolean isChanged = !merge.replacedParts().isEmpty() || loaded.isWithdrawn();
            differences.put(match.id(), difference.withChanges(isChanged ? Kind.CHANGED : Kind.KEPT, changes));
            if (!merge.replacedParts().isEmpty() || replacement.hasNewRecord()) {
                loads.add(new Load(
                        match,
                        merge.keptParts().isEmpty() ? null : after,
                        mapping.getNewIndexes(),
                        gainsSection,
                        mayLoseSection));
            }
            return;
        }
        if (mayLoseSection) {
            unresolved.add(loaded);
        }
    }

    /** Returns why replacing the departure with {@code after} needs a decision about a manual change, or null. */
    private @Nullable String findDispute(Replacement replacement, DepartureDefinition after, StopMapping mapping) {
        LoadedDeparture loaded = replacement.loaded();
        ThreeWayMerge merge = replacement.merge();
        if (!merge.disputedParts().isEmpty()) {
            return "the feed would replace the %s of %s"
                    .formatted(formatParts(merge.disputedParts()), describeAuthor(loaded));
        }
        Instant retireTime = after.retireTime();
        if (retireTime != null
                && merge.replacedParts().contains(DefinitionPart.STOPS)
                && after.stops().stream()
                        .flatMap(stop -> Stream.of(stop.arrivalTime(), stop.departureTime()))
                        .anyMatch(time -> time != null && time.isAfter(retireTime))) {
            return "its retire_time=%s precedes the feed's times; change it, or pass --overwrite-manual"
                    .formatted(retireTime);
        }
        // No operator has set this schedule, so --keep-manual must not delete bookings before the feed's retire time.
        if (retireTime != null
                && merge.keptParts().contains(DefinitionPart.SCHEDULE)
                && !loaded.hasManualSchedule()
                && !loaded.belongsToOtherFeed(options.feedName())) {
            Instant feedRetireTime = createDefinition(replacement.match()).retireTime();
            if (feedRetireTime == null || feedRetireTime.isAfter(retireTime)) {
                return "its retire_time=%s precedes the feed's, and its manual stops lack the times for another; set those times or its retire_time, or pass --overwrite-manual"
                        .formatted(retireTime);
            }
        }
        // A schedule that an import has kept counts as manual too, and only the feed knows this arrival.
        Stop lastStop = after.stops().getLast();
        if (retireTime != null
                && lastStop.arrivalTime() == null
                && lastStop.departureTime() == null
                && reachesStopAfter(createDefinition(replacement.match()), after.stops(), retireTime)) {
            return "its retire_time=%s precedes the feed's time at one of its stops, and the last has no time; set that time and its retire_time, or pass --overwrite-manual"
                    .formatted(retireTime);
        }
        // A later edition may list the lost section as a new train, which would lack the operator's change.
        if (!mapping.keepsEnds()
                && options.manualChanges() != Policy.APPLY_FEED
                && (loaded.getState().status() == DepartureState.Status.CLOSED
                        || merge.keptParts().contains(DefinitionPart.COACHES))) {
            return "it loses its first or last stop, so its closed sales or coaches would not apply to that section; undo the change, or pass --overwrite-manual";
        }
        return null;
    }

    /** Returns whether the first timed call of {@code feed} at one of {@code stops} follows {@code time}. */
    private static boolean reachesStopAfter(DepartureDefinition feed, List<Stop> stops, Instant time) {
        return stops.stream()
                .flatMap(stop -> feed.stops().stream()
                        .filter(call -> call.code().equals(stop.code()))
                        .flatMap(call -> Stream.concat(
                                Stream.ofNullable(call.arrivalTime()), Stream.ofNullable(call.departureTime())))
                        .limit(1))
                .anyMatch(time::isBefore);
    }

    /** Returns where the departure deliberately stays different from the feed. */
    private List<String> listNotes(Replacement replacement) {
        List<String> notes = new ArrayList<>();
        LoadedDeparture loaded = replacement.loaded();
        Set<DefinitionPart> keptParts = replacement.merge().keptParts();
        if (!keptParts.isEmpty()) {
            notes.add("keeps the %s of %s".formatted(formatParts(keptParts), describeAuthor(loaded)));
        }
        if (loaded.getState().status() == DepartureState.Status.CLOSED) {
            notes.add("closed by an operator, so its sales stay closed");
        }
        Train train = replacement.match().train();
        String name = loaded.getId().getTrain();
        boolean isNamedByNumber = train.getNumber().isEmpty()
                || name.equals(train.getName())
                || name.equals(train.getNumber())
                || name.startsWith(train.getNumber() + "-");
        if (!isNamedByNumber || !train.getDate().equals(loaded.getId().getServiceDate())) {
            notes.add("keeps its name, although the feed has it as %s@%s".formatted(train.getName(), train.getDate()));
        }
        return notes;
    }

    private void planAbsence(LoadedDeparture departure, int bookingCount) {
        String reasonToKeep = null;
        if (departure.isCreatedByOperator()) {
            reasonToKeep = "created by an operator";
        } else if (departure.isReopened() && options.manualChanges() != Policy.APPLY_FEED) {
            reasonToKeep = "reopened by an operator";
        } else if (!timetable.coveredDates().contains(departure.getId().getServiceDate())) {
            reasonToKeep = "the feed does not cover this date";
        }
        if (reasonToKeep == null) {
            withdrawals.add(departure);
            report(
                    departure.getId(),
                    Kind.WITHDRAWN,
                    addManualChanges(List.of("not in the feed"), departure),
                    bookingCount);
        } else {
            report(departure.getId(), Kind.KEPT, List.of("not in the feed, but " + reasonToKeep), bookingCount);
        }
    }

    void report(DepartureId id, Kind kind, List<String> changes, int bookingCount) {
        differences.put(
                id,
                new Difference(id.getTrain(), id.getServiceDate(), kind, changes, bookingCount, List.of(), List.of()));
    }

    private String describeAuthor(LoadedDeparture loaded) {
        if (loaded.belongsToOtherFeed(options.feedName())) {
            return "feed " + requireNonNull(loaded.getRecord()).feedName();
        }
        return loaded.getRecord() != null || loaded.isCreatedByOperator()
                ? "an operator"
                : "an operator or an import by release 0.1";
    }

    private static String formatParts(Set<DefinitionPart> parts) {
        return parts.stream().map(part -> part.name().toLowerCase(Locale.ROOT)).collect(Collectors.joining(" and "));
    }
}
