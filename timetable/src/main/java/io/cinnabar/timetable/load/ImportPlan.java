package io.cinnabar.timetable.load;

import static java.util.Objects.requireNonNull;

import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.StopMapping;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import io.cinnabar.timetable.match.Field;
import io.cinnabar.timetable.match.LoadedDeparture;
import io.cinnabar.timetable.match.Matching;
import io.cinnabar.timetable.match.Matching.Match;
import io.cinnabar.timetable.match.Question;
import io.cinnabar.timetable.match.Resolution;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an import has to send and to report, given a {@link Resolution}. Creating it only reads from the cluster. */
final class ImportPlan {
    final List<Load> loads = new ArrayList<>();
    final List<LoadedDeparture> withdrawals = new ArrayList<>();
    /** Departures that keep their definition, although another train of the feed may have one of their sections. */
    final List<LoadedDeparture> unresolved = new ArrayList<>();

    final Map<DepartureId, Difference> differences = new LinkedHashMap<>();
    int unchangedCount;

    /** The departures of this feed on the imported dates that get no train. Only their retire time follows the flags. */
    final List<LoadedDeparture> absentDepartures = new ArrayList<>();

    final Resolution resolution;
    final LoadOptions options;

    private final StopMapper stopMapper;
    private final Set<Train> overlappingTrains;
    private final Timetable timetable;

    private final DateRange dates;
    private final Field.Hasher hasher = new Field.Hasher();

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

    ImportPlan(DepartureReader reader, Timetable timetable, LoadOptions options, Resolution resolution) {
        this.timetable = timetable;
        this.options = options;
        this.resolution = resolution;
        dates = timetable.settings().dates();
        Matching matching = resolution.getMatching();
        stopMapper = new StopMapper(options.feedName(), matching);
        overlappingTrains = resolution.listOverlappingTrains();
        List<Match> replacements = new ArrayList<>();
        matching.matches().stream().filter(match -> match.isIn(dates)).forEach(match -> planMatch(match, replacements));
        Pipeline.run(
                replacements.stream(),
                Pipeline.MANIFEST_WINDOW,
                match -> reader.readContents(requireNonNull(match.loaded())),
                this::planReplacement);
        Pipeline.run(
                resolution.getIdentityQuestions().keySet().stream()
                        .filter(departure -> !differences.containsKey(departure.getId())),
                Pipeline.MANIFEST_WINDOW,
                reader::openManifest,
                (departure, manifest) -> report(
                        departure.getId(), Kind.AMBIGUOUS, describeQuestion(departure), manifest.countBookings()));
        unresolved.addAll(resolution.getIdentityQuestions().keySet());
        Pipeline.run(
                matching.unmatched().stream()
                        .filter(departure -> dates.contains(departure.getId().getServiceDate())
                                && !differences.containsKey(departure.getId())
                                && !departure.isRetired()
                                && !departure.belongsToOtherFeed(options.feedName())),
                Pipeline.MANIFEST_WINDOW,
                reader::openManifest,
                (departure, manifest) -> planAbsence(departure, manifest.countBookings()));
    }

    FieldMerge mergeFields(Match match) {
        return FieldMerge.compute(timetable, options, match, hasher);
    }

    DepartureDefinition createDefinition(Load load) {
        return load.mergedDefinition() == null ? mergeFields(load.match()).target() : load.mergedDefinition();
    }

    private List<String> describeQuestion(LoadedDeparture departure) {
        Question question = resolution.getIdentityQuestions().get(departure);
        return question == null ? List.of() : addManualChanges(question.listMessages(), departure);
    }

    private static List<String> addManualChanges(List<String> messages, LoadedDeparture departure) {
        List<String> changes = departure.listManualChanges();
        return changes.isEmpty()
                ? messages
                : Stream.concat(messages.stream(), Stream.of("changed manually: " + String.join(", ", changes)))
                        .toList();
    }

    private void planMatch(Match match, List<Match> replacements) {
        LoadedDeparture loaded = match.loaded();
        boolean hasQuestion =
                resolution.getIdentityQuestions().containsKey(loaded) || overlappingTrains.contains(match.train());
        if (loaded == null || loaded.isRetired()) {
            if (hasQuestion) {
                return;
            }
            if (loaded == null || options.manualChanges() == Policy.APPLY_FEED) {
                loads.add(new Load(match, null, List.of(), true, false));
            } else {
                report(match.id(), Kind.KEPT, List.of("retired by an operator, so it is not loaded again"), 0);
            }
            return;
        }
        FieldMerge merge = mergeFields(match);
        if (!merge.isEmpty()
                || loaded.isWithdrawn()
                || loaded.belongsToOtherFeed(options.feedName())
                || resolution.getIdentityQuestions().containsKey(loaded)
                || !listNotes(match, merge).isEmpty()) {
            replacements.add(match);
            return;
        }
        unchangedCount++;
        if (needsRecord(loaded, merge)) {
            loads.add(new Load(
                    match,
                    null,
                    stopMapper.mapStops(loaded, loaded.getItinerary()).getNewIndexes(),
                    !loaded.canGainBookings(),
                    false));
        }
    }

    private static boolean needsRecord(LoadedDeparture loaded, FieldMerge merge) {
        return !loaded.hasStoredRecord(merge.record()) || loaded.getState().removedFromTimetable();
    }

    private void planReplacement(Match match, DepartureReader.Contents contents) {
        LoadedDeparture loaded = requireNonNull(match.loaded());
        FieldMerge merge = mergeFields(match);
        DepartureDefinition before = contents.definition();
        DepartureDefinition after = Field.replaceFields(merge.target(), merge.keptFields(), before);
        StopMapping mapping = stopMapper.mapStops(loaded, Itinerary.fromStops(after.stops()));
        Difference difference = new DefinitionComparison(before, after, mapping.getNewIndexes())
                .describe(contents.readBookings(), contents.blockedSeats());
        List<String> changes = new ArrayList<>(describeQuestion(loaded));
        if (overlappingTrains.contains(match.train())) {
            changes.add("its train runs together with another, and that question has no answer");
        }
        boolean hasQuestion = !changes.isEmpty();
        changes.addAll(listNotes(match, merge));
        changes.addAll(difference.changes());
        boolean mayLoseSection = match.reusesName() || !mapping.keepsEnds() || !resolution.isEvident(loaded);
        String dispute = findDispute(loaded, merge, after, mapping);
        if (dispute != null) {
            changes.addFirst(dispute);
            report(match.id(), Kind.MANUAL, changes, difference.bookingCount());
        } else if (difference.kind() == Kind.CONFLICT) {
            differences.put(match.id(), difference.withChanges(Kind.CONFLICT, changes));
        } else if (hasQuestion) {
            report(match.id(), Kind.AMBIGUOUS, changes, difference.bookingCount());
        } else {
            if (loaded.isWithdrawn()) {
                changes.addFirst("in the feed again, so its sales reopen");
            }
            boolean isChanged = !merge.replacedFields().isEmpty() || loaded.isWithdrawn();
            differences.put(match.id(), difference.withChanges(isChanged ? Kind.CHANGED : Kind.KEPT, changes));
            if (isChanged || needsRecord(loaded, merge)) {
                loads.add(new Load(
                        match,
                        merge.keptFields().isEmpty() ? null : after,
                        mapping.getNewIndexes(),
                        !loaded.canGainBookings() || mapping.gainsSection(),
                        mayLoseSection));
            }
            return;
        }
        if (mayLoseSection) {
            unresolved.add(loaded);
        }
    }

    /** Returns why replacing the departure with {@code after} needs a decision about a manual change, or null. */
    private @Nullable String findDispute(
            LoadedDeparture loaded, FieldMerge merge, DepartureDefinition after, StopMapping mapping) {
        if (options.manualChanges() == Policy.APPLY_FEED) {
            return null;
        }
        if (loaded.belongsToOtherFeed(options.feedName())) {
            return "it belongs to --feed-name %s; pass that name, or --overwrite-manual to move it to this feed"
                    .formatted(loaded.getFeedName());
        }
        if (!merge.disputedFields().isEmpty()) {
            return "the feed would replace the %s of %s"
                    .formatted(formatFields(merge.disputedFields()), describeAuthor(loaded));
        }
        // Only the feed knows when the train reaches a last stop that has no time.
        Itinerary itinerary = Itinerary.fromStops(after.stops());
        Itinerary timed = itinerary.calls().getLast().hasTime()
                ? itinerary
                : Itinerary.fromStops(merge.target().stops());
        Instant retireTime = after.retireTime();
        if (retireTime != null && timed.findLatestTime(retireTime).isAfter(retireTime)) {
            return "its retire_time=%s precedes the feed's times; change it, or pass --overwrite-manual"
                    .formatted(retireTime);
        }
        // A later edition may list the lost section as a new train, which would lack the operator's change.
        if (!mapping.keepsEnds()
                && (loaded.getState().status() == DepartureState.Status.CLOSED
                        || loaded.hasCancellation()
                        || loaded.hasQuotas()
                        || merge.keptFields().contains(Field.COACHES))) {
            return "it loses its first or last stop, so its closed sales, cancellation, quotas or coaches would not apply to that section; undo the change, or pass --overwrite-manual";
        }
        if (loaded.getState().cancellation().stopIndexes().stream()
                .anyMatch(index -> mapping.getNewIndexes().get(index) < 0)) {
            return "it loses a cancelled stop, which a later edition would return to sale; reinstate the stop, or pass --overwrite-manual";
        }
        return null;
    }

    /** Returns where the departure deliberately stays different from the feed. */
    private List<String> listNotes(Match match, FieldMerge merge) {
        List<String> notes = new ArrayList<>();
        LoadedDeparture loaded = requireNonNull(match.loaded());
        Set<Field> keptFields = merge.keptFields();
        if (!keptFields.isEmpty()) {
            notes.add("keeps the %s of %s".formatted(formatFields(keptFields), describeAuthor(loaded)));
        }
        if (loaded.getState().status() == DepartureState.Status.CLOSED) {
            notes.add("closed by an operator, so its sales stay closed");
        }
        if (loaded.hasCancellation()) {
            notes.add("keeps the cancellation of an operator");
        }
        Train train = match.train();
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
        } else if (resolution.isFrozen(departure)) {
            reasonToKeep = "an `ignore` answer keeps it";
        } else if (departure.isReopened() && options.manualChanges() != Policy.APPLY_FEED) {
            reasonToKeep = "reopened by an operator";
        } else if (!timetable.coveredDates().contains(departure.getId().getServiceDate())) {
            reasonToKeep = "the feed does not cover this date";
        }
        boolean isWithdrawn = reasonToKeep == null && options.withdrawals() != Policy.KEEP_CLUSTER;
        if (isWithdrawn || departure.getFeedName().equals(options.feedName())) {
            absentDepartures.add(departure);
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

    private static String describeAuthor(LoadedDeparture loaded) {
        return loaded.hasRecord() || loaded.isCreatedByOperator()
                ? "an operator"
                : "an operator or an import by release 0.1";
    }

    private static String formatFields(Set<Field> fields) {
        return fields.stream()
                .map(field -> field.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(" and "));
    }
}
