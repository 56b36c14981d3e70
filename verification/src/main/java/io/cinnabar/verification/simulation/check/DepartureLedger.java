package io.cinnabar.verification.simulation.check;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The departures that the accepted commands imply, which it compares with the list after each of them. */
final class DepartureLedger {
    private record Row(Status status, int definitionHash) {}

    private final Map<DepartureId, DepartureDefinition> definitions = new HashMap<>();
    private final Map<DepartureId, Row> rows = new HashMap<>();
    private final NavigableMap<Long, Map<DepartureId, Row>> rowsByIndex = new TreeMap<>(Map.of(0L, Map.of()));
    private final Set<DepartureId> cancelledDepartures = new HashSet<>();
    private final Counters counters;
    private final StateReader state;

    DepartureLedger(Counters counters, StateReader state) {
        this.counters = counters;
        this.state = state;
    }

    DepartureDefinition getDefinition(DepartureId departure) {
        return Objects.requireNonNull(definitions.get(departure));
    }

    void recordCommand(Command.DepartureCommand command, long logIndex) {
        switch (command) {
            case Command.LoadDeparture(DepartureDefinition definition) -> recordDefinition(definition);
            case Command.ReseatDeparture reseating -> recordDefinition(reseating.definition());
            case Command.SetSalesOpen(DepartureId departure, boolean isOpen) ->
                setStatus(departure, isOpen ? Status.OPEN : Status.CLOSED);
            case Command.SetCancelled setting
            when setting.scope().isWhole() && setting.cancelled() -> cancelledDepartures.add(command.departure());
            case Command.SetCancelled setting
            when setting.scope().isWhole() -> cancelledDepartures.remove(command.departure());
            case Command.RetireDeparture _ -> {
                cancelledDepartures.remove(command.departure());
                setStatus(command.departure(), Status.RETIRED);
            }
            default -> {}
        }
        rowsByIndex.put(logIndex, new HashMap<>(rows));
        checkList();
    }

    void checkNotCancelled(BookedLine line) {
        if (cancelledDepartures.contains(line.departure())) {
            throw Invariant.BOOKING_MATCHES_RECEIPTS.createViolation("line=%s was sold on a cancelled departure", line);
        }
    }

    /** Checks the rows of a scan of the snapshot at {@code logIndex}. */
    void checkScan(long logIndex, List<DepartureSummary> summaries) {
        compareRows(summaries, rowsByIndex.floorEntry(logIndex).getValue());
    }

    private void recordDefinition(DepartureDefinition definition) {
        Row previous = rows.get(definition.id());
        Row row = new Row(Status.OPEN, definition.computeHash());
        if (previous != null && previous.status == Status.RETIRED) {
            counters.increment(Counter.RELOADED_DEPARTURES);
        } else if (previous != null) {
            counters.add(Counter.REPLACED_DEFINITIONS, previous.definitionHash == row.definitionHash ? 0 : 1);
            row = new Row(previous.status, row.definitionHash);
        }
        definitions.put(definition.id(), definition);
        rows.put(definition.id(), row);
    }

    private void setStatus(DepartureId departure, Status status) {
        rows.put(departure, new Row(status, getDefinition(departure).computeHash()));
    }

    private void checkList() {
        List<DepartureSummary> summaries = new ArrayList<>();
        for (Long cursor = DeparturePage.FIRST_CURSOR; cursor != null; ) {
            DeparturePage page = state.read(new Query.ListDepartures(DepartureFilter.ALL, cursor))
                    .getValue();
            summaries.addAll(page.departures());
            cursor = page.nextCursor();
        }
        compareRows(summaries, rows);
    }

    private static void compareRows(List<DepartureSummary> summaries, Map<DepartureId, Row> expectedRows) {
        Map<DepartureId, Row> listedRows = new HashMap<>();
        for (DepartureSummary summary : summaries) {
            listedRows.put(
                    summary.id(),
                    new Row(summary.state().status(), summary.state().definitionHash()));
        }
        if (summaries.size() != expectedRows.size() || !listedRows.equals(expectedRows)) {
            throw Invariant.LIST_MATCHES_COMMANDS.createViolation(
                    "the list has rowCount=%d with rows=%s, expected %s", summaries.size(), listedRows, expectedRows);
        }
    }
}
