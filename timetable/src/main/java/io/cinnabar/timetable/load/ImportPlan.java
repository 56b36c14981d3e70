package io.cinnabar.timetable.load;

import static java.util.Objects.requireNonNull;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import io.cinnabar.timetable.match.DefinitionPart;
import io.cinnabar.timetable.match.ImportRecord;
import io.cinnabar.timetable.match.LoadedDeparture;
import io.cinnabar.timetable.match.Matching;
import io.cinnabar.timetable.match.Matching.Match;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an import has to send and to report, given a {@link Matching}. Creating it only reads from the cluster. */
final class ImportPlan {
    private static final int MAX_NAMED_CANDIDATES = 5;

    final List<Load> loads = new ArrayList<>();
    final List<LoadedDeparture> withdrawals = new ArrayList<>();
    /** Departures that keep their definition although the feed has, or may have, another. */
    final List<LoadedDeparture> unresolved = new ArrayList<>();

    final Map<DepartureId, Difference> differences = new LinkedHashMap<>();
    int unchangedCount;

    private final Timetable timetable;
    private final LoadOptions options;
    private final DateRange dates;
    private final DefinitionPart.Hasher hasher = new DefinitionPart.Hasher();

    /**
     * A departure to send. Its definition is built when it is sent, so that a plan takes little memory.
     *
     * @param mergedDefinition replaces the feed's definition if parts of it are an operator's
     */
    record Load(Match match, @Nullable DepartureDefinition mergedDefinition) {}

    private record Replacement(Match match, LoadedDeparture loaded, ThreeWayMerge merge, boolean hasNewRecord) {}

    ImportPlan(DepartureReader reader, Timetable timetable, LoadOptions options, Matching matching) {
        this.timetable = timetable;
        this.options = options;
        dates = timetable.settings().dates();
        Pipeline.run(
                matching.ambiguities().stream(),
                Pipeline.MANIFEST_WINDOW,
                ambiguity -> reader.readBookings(ambiguity.departure()),
                (ambiguity, bookings) -> planAmbiguity(ambiguity, bookings.size()));
        List<Replacement> replacements = new ArrayList<>();
        matching.matches().stream().filter(this::isImported).forEach(match -> planMatch(match, replacements));
        Pipeline.run(
                replacements.stream(),
                Pipeline.MANIFEST_WINDOW,
                replacement -> reader.readContents(replacement.loaded()),
                this::planReplacement);
        Pipeline.run(
                matching.unmatched().stream()
                        .filter(departure -> dates.contains(departure.getId().getServiceDate())
                                && !departure.isRetired()
                                && !departure.belongsToOtherFeed(options.feedName())),
                Pipeline.MANIFEST_WINDOW,
                reader::readBookings,
                (departure, bookings) -> planAbsence(departure, bookings.size()));
    }

    boolean isImported(Match match) {
        return match.isIn(dates);
    }

    Command.ImportDeparture createCommand(Load load) {
        Match match = load.match();
        DepartureDefinition definition = createDefinition(match);
        return new Command.ImportDeparture(
                load.mergedDefinition() == null ? definition : load.mergedDefinition(),
                createRecord(match, definition).format(),
                match.loaded() == null ? null : match.loaded().getState());
    }

    DepartureDefinition createDefinition(Match match) {
        return timetable.settings().createDefinition(match.train(), match.id());
    }

    private ImportRecord createRecord(Match match, DepartureDefinition definition) {
        return ImportRecord.create(
                options.feedName(), timetable.settings(), match.train(), hasher.computeHashes(definition));
    }

    private void planAmbiguity(Matching.Ambiguity ambiguity, int bookingCount) {
        LoadedDeparture departure = ambiguity.departure();
        List<Train> trains = ambiguity.trains();
        String candidates = trains.stream()
                .limit(MAX_NAMED_CANDIDATES)
                .map(Train::toString)
                .collect(Collectors.joining(" or ", "", trains.size() > MAX_NAMED_CANDIDATES ? " or others" : ""));
        String message = ambiguity.duplicateOf() == null
                ? "%s may be %s".formatted(departure.getItinerary(), candidates)
                : "%s may duplicate %s, which is %s"
                        .formatted(departure.getItinerary(), ambiguity.duplicateOf(), candidates);
        unresolved.add(departure);
        List<String> messages =
                Stream.of(message, ambiguity.reason()).filter(Objects::nonNull).toList();
        report(departure.getId(), Kind.AMBIGUOUS, addManualChanges(messages, departure), bookingCount);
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
            loads.add(new Load(match, null));
            return;
        }
        if (loaded.isRetired()) {
            report(match.id(), Kind.KEPT, List.of("retired by an operator, so it is not loaded again"), 0);
            return;
        }
        ImportRecord record = createRecord(match, createDefinition(match));
        ThreeWayMerge merge = ThreeWayMerge.compare(loaded, record, options.manualChanges());
        boolean hasNewRecord =
                (!record.equals(loaded.getRecord()) || loaded.getState().removedFromTimetable())
                        && (overwrites || !loaded.belongsToOtherFeed(options.feedName()));
        Replacement replacement = new Replacement(match, loaded, merge, hasNewRecord);
        if (!merge.isEmpty() || isWithdrawn(loaded) || !listNotes(replacement).isEmpty()) {
            replacements.add(replacement);
            return;
        }
        unchangedCount++;
        if (hasNewRecord) {
            loads.add(new Load(match, null));
        }
    }

    private void planReplacement(Replacement replacement, DepartureReader.Contents contents) {
        Match match = replacement.match();
        ThreeWayMerge merge = replacement.merge();
        DepartureDefinition before = contents.definition();
        DepartureDefinition after = DefinitionPart.replaceParts(createDefinition(match), merge.keptParts(), before);
        Difference difference =
                new DefinitionComparison(before, after).describe(contents.bookings(), contents.blockedSeats());
        List<String> changes = new ArrayList<>(listNotes(replacement));
        changes.addAll(difference.changes());
        if (!merge.disputedParts().isEmpty()) {
            changes.addFirst("the feed would replace the %s of %s"
                    .formatted(formatParts(merge.disputedParts()), describeAuthor(replacement.loaded())));
            unresolved.add(replacement.loaded());
            report(match.id(), Kind.MANUAL, changes, difference.bookingCount());
            return;
        }
        if (isWithdrawn(replacement.loaded())) {
            changes.addFirst("in the feed again, so its sales reopen");
        }
        boolean isChanged = !merge.replacedParts().isEmpty() || isWithdrawn(replacement.loaded());
        differences.put(match.id(), difference.withChanges(isChanged ? difference.kind() : Kind.KEPT, changes));
        if (difference.kind() == Kind.CONFLICT) {
            unresolved.add(replacement.loaded());
        } else if (!merge.replacedParts().isEmpty() || replacement.hasNewRecord()) {
            loads.add(new Load(match, merge.keptParts().isEmpty() ? null : after));
        }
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

    private static boolean isWithdrawn(LoadedDeparture loaded) {
        return loaded.getState().status() == DepartureState.Status.WITHDRAWN;
    }

    private static String formatParts(Set<DefinitionPart> parts) {
        return parts.stream().map(part -> part.name().toLowerCase(Locale.ROOT)).collect(Collectors.joining(" and "));
    }
}
