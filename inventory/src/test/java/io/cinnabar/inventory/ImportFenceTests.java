package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.List;
import org.junit.jupiter.api.Test;

class ImportFenceTests extends InventoryTestBase {
    @Test
    void rejectsAnImportThatReadTheFenceBeforeAnotherImportsLastCommand() {
        accept(createImport(1, ImportFence.INITIAL, "first"));
        ImportFence outdatedFence = readFence();
        accept(createImport(1, ImportFence.INITIAL, "second"));

        assertRejected(createImport(2, outdatedFence, "third"), Cause.CONCURRENT_IMPORT);
        assertThat(readFence()).isEqualTo(new ImportFence(1, 2));
    }

    @Test
    void rejectsAnOvertakenImportAlsoAfterASweepAndARestart() {
        accept(createImport(1, ImportFence.INITIAL, "first"));
        accept(createImport(2, readFence(), "second"));
        inventory.engine.sweepAll(inventory.now);
        inventory.reloadImages();

        assertRejected(createImport(1, ImportFence.INITIAL, "third"), Cause.CONCURRENT_IMPORT);
    }

    @Test
    void keepsTheFenceIfTheWrappedCommandIsRejected() {
        accept(createImport(1, ImportFence.INITIAL, "first"));
        assertRejected(createImport(2, readFence(), "first"), Cause.DEPARTURE_CHANGED);

        accept(createImport(1, ImportFence.INITIAL, "second"));
    }

    @Test
    void listsNoDepartureForTheFence() {
        accept(createImport(1, ImportFence.INITIAL, "first"));
        DeparturePage page = inventory
                .execute(new Query.ListDepartures(DepartureFilter.ALL, ImportFence.SEGMENT_KEY))
                .getValue();

        assertThat(page.departures()).noneMatch(summary -> summary.id().getSegmentKey() == ImportFence.SEGMENT_KEY);
    }

    @Test
    void refusesACommandThatDeclaresTheFenceAsADeparture() {
        BookingReference reference = new BookingReference(
                new BookingId(1, 1), List.of(new BookingReference.Key(ImportFence.SEGMENT_KEY, 1)));

        assertThatThrownBy(() -> inventory.execute(new Command.Cancel(reference)))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining("reserved");
    }

    @Test
    void growsTheStateOnlyIfTheWrappedCommandDoes() {
        StateMachine machine = InventoryStateMachine.create();
        Command.SuspendDeparture suspension =
                new Command.SuspendDeparture(TRAIN_A, "feed", new DepartureState(DepartureState.Status.OPEN, 1), false);
        byte[] fencedSuspension = inventory.encode(new Command.FencedImport(1, ImportFence.INITIAL, suspension));

        assertThat(machine.canGrowState(fencedSuspension, 0)).isFalse();
        assertThat(machine.isAdministrative(fencedSuspension, 0)).isTrue();
        assertThat(machine.canGrowState(inventory.encode(createImport(1, ImportFence.INITIAL, "first")), 0))
                .isTrue();
    }

    @Test
    void storesTheFeedRecordsBehindTheFence() {
        assertThat(readRecord(null)).isEmpty();
        accept(new Command.SetFeedRecords(1, ImportFence.INITIAL, new byte[Limits.MAX_FEED_RECORDS_BYTES]));
        accept(new Command.SetFeedRecords(1, ImportFence.INITIAL, new byte[] {1, 2}));

        assertRejected(new Command.SetFeedRecords(2, ImportFence.INITIAL, new byte[] {3}), Cause.CONCURRENT_IMPORT);
        assertRejected(createImport(2, ImportFence.INITIAL, "other"), Cause.CONCURRENT_IMPORT);
        assertThat(readRecord(null)).containsExactly(1, 2);
    }

    @Test
    void rejectsACreationWithoutARecordOnceFeedRecordsExist() {
        accept(new Command.SetFeedRecords(1, ImportFence.INITIAL, new byte[] {1}));

        assertRejected(createImport(2, readFence(), "first"), Cause.CONCURRENT_IMPORT);
        accept(new Command.RecordedImport(createImport(2, readFence(), "first"), new byte[] {7}, false));
    }

    @Test
    void keepsADepartureRecordThroughManualChangesAndRejectsAnImportWithoutOne() {
        DepartureId id = createDepartureId("first");
        accept(new Command.RecordedImport(createImport(1, ImportFence.INITIAL, "first"), new byte[] {7}, false));
        DepartureDefinition definition = new DepartureDefinition(id, STOPS.subList(0, 2), COACHES);
        accept(new Command.LoadDeparture(definition));
        accept(new Command.SetDelay(id, 5));
        accept(new Command.SetSalesOpen(id, false));

        assertThat(readRecord(id)).containsExactly(7);
        assertRejected(new Command.ImportDeparture(definition, "v1", readState(id)), Cause.DEPARTURE_CHANGED);
        assertRejected(new Command.WithdrawDeparture(id, readState(id)), Cause.DEPARTURE_CHANGED);
    }

    @Test
    void replacesAWithdrawnDepartureWithoutReopeningIt() {
        DepartureId id = createDepartureId("first");
        accept(new Command.RecordedImport(createImport(1, ImportFence.INITIAL, "first"), new byte[] {7}, false));
        accept(new Command.RecordedImport(
                new Command.FencedImport(
                        1, ImportFence.INITIAL, new Command.SuspendDeparture(id, "feed", readState(id), false)),
                new byte[0],
                false));
        assertThat(readRecord(id)).containsExactly(7);

        DepartureDefinition definition = new DepartureDefinition(id, STOPS.subList(0, 2), COACHES);
        accept(new Command.RecordedImport(
                new Command.FencedImport(
                        1, ImportFence.INITIAL, new Command.ImportDeparture(definition, "feed", readState(id))),
                new byte[] {8},
                true));

        assertThat(readRecord(id)).containsExactly(8);
        assertThat(readState(id).status()).isEqualTo(DepartureState.Status.WITHDRAWN);
        assertThat(readState(id).definitionHash()).isEqualTo(definition.computeHash());
    }

    private byte[] readRecord(DepartureId id) {
        return inventory.execute(new Query.GetImportRecord(id)).getValue();
    }

    private DepartureState readState(DepartureId id) {
        return inventory
                .execute(new Query.GetSummaries(List.of(id)))
                .getValue()
                .getFirst()
                .state();
    }

    private ImportFence readFence() {
        return inventory.execute(new Query.GetImportFence()).getValue();
    }

    private static Command.FencedImport createImport(long importId, ImportFence expectedFence, String train) {
        DepartureDefinition definition = new DepartureDefinition(createDepartureId(train), STOPS, COACHES);
        return new Command.FencedImport(importId, expectedFence, new Command.ImportDeparture(definition, "feed", null));
    }
}
