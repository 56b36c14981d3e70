package io.cinnabar.timetable.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Departure;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.timetable.gtfs.Timetable;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One import into a cluster: {@link #compare} only reads, and {@link #load} then sends what differs. Both can be
 * repeated after a failure. Confined to one thread, which they block.
 */
public final class TimetableLoader {
    /** A cluster has no list of its departures, so withdrawn ones are found by reading candidates. */
    private static final long MAX_WITHDRAWAL_CANDIDATES = 2_000_000;

    /** Requests in flight. Each round trip waits for a sync, so a load's time is inversely proportional to this. */
    private static final int WINDOW = 2048;

    /** Lower, because each request collects all bookings of a departure. */
    private static final int MANIFEST_WINDOW = 256;

    /** Three quarters of the client's default limit. */
    private static final int MAX_IN_FLIGHT_BYTES = 48 << 20;

    private final CinnabarClient client;
    private final Timetable timetable;
    /** Indexes in the timetable's departures. */
    private final BitSet departuresToLoad = new BitSet();

    private final Map<DepartureId, Difference> differences = new LinkedHashMap<>();
    private final List<String> warnings = new ArrayList<>();
    private final Set<Setting> changedSettings = EnumSet.noneOf(Setting.class);
    private int maxDefinitionBytes = 1;
    private int withdrawnOnSaleCount;
    private int createdCount;
    private int unchangedCount;
    private int expiredCount;

    /**
     * What an import did, or before {@link #load} what it would do.
     *
     * @param expiredCount departures that are not loaded because their retire time has passed
     */
    public record Report(
            int createdCount,
            int changedCount,
            int unchangedCount,
            int conflictCount,
            int withdrawnCount,
            int expiredCount,
            List<Difference> differences,
            List<String> loadWarnings) {}

    /** A part of a definition that comes from the import's settings, not from the feed. */
    public enum Setting {
        COACHES,
        SALES_CLOSE_TIME,
        RETIRE_TIME
    }

    private record Candidate(int index, DepartureDefinition definition) {}

    private record Replacement(Candidate candidate, Departure loaded) {}

    public TimetableLoader(CinnabarClient client, Timetable timetable) {
        this.client = client;
        this.timetable = timetable;
    }

    /** {@code formerTrains} are numbers to look for besides the timetable's own, such as those of the previous feed. */
    public void compare(Set<String> formerTrains) {
        Set<DepartureId> scheduled = new HashSet<>();
        List<Replacement> changes = new ArrayList<>();
        Pipeline.run(
                streamCandidates(IntStream.range(0, timetable.departures().size())),
                WINDOW,
                candidate -> client.submit(
                        new Query.GetDeparture(candidate.definition().id())),
                (candidate, result) -> {
                    scheduled.add(candidate.definition().id());
                    maxDefinitionBytes = Math.max(maxDefinitionBytes, estimateMaxBytes(candidate.definition()));
                    if (!result.isAccepted()) {
                        departuresToLoad.set(candidate.index());
                        createdCount++;
                    } else if (result.getValue().definition().equals(candidate.definition())) {
                        unchangedCount++;
                    } else {
                        recordChangedSettings(result.getValue().definition(), candidate.definition());
                        changes.add(new Replacement(candidate, result.getValue()));
                        if (changes.size() == WINDOW) {
                            describeChanges(changes);
                        }
                    }
                });
        describeChanges(changes);
        findWithdrawnDepartures(formerTrains, scheduled);
    }

    /** Loads every new or changed departure that has no conflict. A sale since {@link #compare} can still cause one. */
    public void load() {
        createdCount = 0;
        Pipeline.run(
                streamCandidates(departuresToLoad.stream()),
                Math.min(WINDOW, MAX_IN_FLIGHT_BYTES / maxDefinitionBytes),
                candidate -> client.submit(new Command.LoadDeparture(candidate.definition())),
                (candidate, result) -> recordLoad(candidate.definition().id(), result));
    }

    /** Closes the sales of the withdrawn departures. Their bookings stay. */
    public void closeWithdrawnDepartures() {
        Pipeline.run(
                differences.values().stream().filter(difference -> difference.kind() == Difference.Kind.WITHDRAWN),
                WINDOW,
                difference -> client.submit(new Command.SetSalesOpen(difference.toDepartureId(), false)),
                (_, _) -> {});
    }

    public Report getReport() {
        return new Report(
                createdCount,
                countDifferences(Difference.Kind.CHANGED),
                unchangedCount,
                countDifferences(Difference.Kind.CONFLICT),
                countDifferences(Difference.Kind.WITHDRAWN),
                expiredCount,
                List.copyOf(differences.values()),
                List.copyOf(warnings));
    }

    /** Returns the settings in which {@link #compare} found a loaded departure to differ. */
    public Set<Setting> getChangedSettings() {
        return EnumSet.copyOf(changedSettings);
    }

    /** Returns the number of withdrawn departures whose sales {@link #compare} found open. */
    public int getWithdrawnOnSaleCount() {
        return withdrawnOnSaleCount;
    }

    private void recordChangedSettings(DepartureDefinition before, DepartureDefinition after) {
        if (!before.coaches().equals(after.coaches())) {
            changedSettings.add(Setting.COACHES);
        }
        if (!Objects.equals(before.salesCloseTime(), after.salesCloseTime())) {
            changedSettings.add(Setting.SALES_CLOSE_TIME);
        }
        if (!Objects.equals(before.retireTime(), after.retireTime())) {
            changedSettings.add(Setting.RETIRE_TIME);
        }
    }

    /** Empties {@code changes}. */
    private void describeChanges(List<Replacement> changes) {
        Pipeline.run(
                changes.stream(),
                MANIFEST_WINDOW,
                change -> readBookings(change.loaded().definition().id(), null, new ArrayList<>()),
                (change, bookings) -> {
                    DepartureDefinition definition = change.candidate().definition();
                    if (bookings.stream()
                            .flatMap(booking -> booking.lines().stream())
                            .anyMatch(line ->
                                    line.definitionHash() != change.loaded().definitionHash())) {
                        throw new IllegalStateException(
                                "departure=%s was replaced during the comparison; is another import running?"
                                        .formatted(definition.id()));
                    }
                    Difference difference =
                            new DefinitionComparison(change.loaded().definition(), definition).describe(bookings);
                    differences.put(definition.id(), difference);
                    departuresToLoad.set(change.candidate().index(), difference.kind() == Difference.Kind.CHANGED);
                });
        changes.clear();
    }

    private void findWithdrawnDepartures(Set<String> formerTrains, Set<DepartureId> scheduled) {
        Set<String> trains = new TreeSet<>(timetable.trains());
        trains.addAll(formerTrains);
        List<LocalDate> dates = timetable.dates().listDates();
        if ((long) trains.size() * dates.size() - scheduled.size() > MAX_WITHDRAWAL_CANDIDATES) {
            warnings.add(
                    "%d trains on %d dates are too many to look for withdrawn departures; import fewer dates at a time"
                            .formatted(trains.size(), dates.size()));
            return;
        }
        List<DepartureId> withdrawn = new ArrayList<>();
        Pipeline.run(
                dates.stream()
                        .flatMap(date -> trains.stream().map(train -> new DepartureId(train, date)))
                        .filter(id -> !scheduled.contains(id)),
                WINDOW,
                id -> client.submit(new Query.GetDeparture(id)),
                (id, result) -> {
                    if (result.isAccepted()) {
                        withdrawn.add(id);
                        withdrawnOnSaleCount += result.getValue().salesOpen() ? 1 : 0;
                    }
                });
        Pipeline.run(
                withdrawn.stream(),
                MANIFEST_WINDOW,
                id -> readBookings(id, null, new ArrayList<>()),
                (id, bookings) -> differences.put(
                        id,
                        new Difference(
                                id.getTrain(),
                                id.getServiceDate(),
                                Difference.Kind.WITHDRAWN,
                                List.of("not in the feed"),
                                bookings.size(),
                                List.of(),
                                List.of())));
    }

    private CompletableFuture<List<Booking>> readBookings(
            DepartureId id, @Nullable BookingId cursor, List<Booking> bookings) {
        return client.submit(new Query.GetManifest(id, cursor, Limits.MAX_MANIFEST_PAGE_BOOKINGS, false))
                .thenCompose(result -> {
                    if (!result.isAccepted()) {
                        return completedFuture(bookings);
                    }
                    bookings.addAll(result.getValue().bookings());
                    BookingId nextCursor = result.getValue().nextCursor();
                    return nextCursor == null ? completedFuture(bookings) : readBookings(id, nextCursor, bookings);
                });
    }

    private void recordLoad(DepartureId id, Result<Change> result) {
        Difference predicted = differences.get(id);
        if (result.isAccepted()) {
            createdCount += predicted == null ? 1 : 0;
        } else if (result.getRejection().cause() == Rejection.Cause.RETIRE_TIME_PASSED) {
            differences.remove(id);
            expiredCount++;
        } else {
            Rejection rejection = result.getRejection();
            differences.put(
                    id,
                    new Difference(
                            id.getTrain(),
                            id.getServiceDate(),
                            Difference.Kind.CONFLICT,
                            predicted == null ? List.of() : predicted.changes(),
                            predicted == null ? 0 : predicted.bookingCount(),
                            List.of(),
                            List.of(new Difference.Conflict(
                                    Objects.toString(rejection.currentReference(), ""),
                                    rejection.cause().getDescription()))));
        }
    }

    private Stream<Candidate> streamCandidates(IntStream indexes) {
        return indexes.mapToObj(
                index -> new Candidate(index, timetable.departures().get(index)));
    }

    /** Returns the encoded size if every text had its maximum length. */
    private static int estimateMaxBytes(DepartureDefinition definition) {
        int labelCount = definition.coaches().stream()
                .mapToInt(coach -> coach.seatLabels().size() + 2)
                .sum();
        return (labelCount + 2 * definition.stops().size()) * Limits.MAX_LABEL_BYTES
                + definition.stops().size() * Limits.MAX_NAME_BYTES;
    }

    private int countDifferences(Difference.Kind kind) {
        return (int) differences.values().stream()
                .filter(difference -> difference.kind() == kind)
                .count();
    }
}
