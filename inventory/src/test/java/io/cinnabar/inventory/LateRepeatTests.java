package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** A command that is not keyed and has no version, repeated under its caller's opaque id after its result is gone. */
class LateRepeatTests extends InventoryTestBase {
    @Test
    void aPartialCancellationDoesNotCancelALaterLine() {
        BookingReference reference =
                buy(requestBest(TRAIN_A, 1), requestBest(TRAIN_A, 1)).reference();
        Command.Cancel cancellation = new Command.Cancel(reference, Command.ANY_VERSION, Set.of(0));
        assertThat(submit(cancellation, field -> field)).isEqualTo(ResultCode.EXECUTED);
        accept(new Command.Amend(reference, 2, Set.of(), List.of(requestBest(TRAIN_A, 1)), null));
        inventory.now += Duration.ofHours(1).toMillis();

        assertThat(submit(cancellation, field -> field)).isEqualTo(ResultCode.REQUEST_ID_REUSED);
        assertThat(submit(cancellation, Deadlines::toLookup)).isEqualTo(ResultCode.REQUEST_ID_REUSED);
        assertThat(readBooking(reference).lines()).hasSize(2);
    }

    @Test
    void aCommandOnADepartureDoesNotUndoALaterOne() {
        Command.SetSalesOpen closing = new Command.SetSalesOpen(TRAIN_A, false);
        submit(closing, field -> field);
        accept(new Command.SetSalesOpen(TRAIN_A, true));
        inventory.now += Duration.ofHours(1).toMillis();

        assertThat(submit(closing, field -> field)).isEqualTo(ResultCode.REQUEST_ID_REUSED);
        buy(requestBest(TRAIN_A, 1));
    }

    private ResultCode submit(Command<?> command, LongUnaryOperator deadlineChange) {
        ByteWriter writer = new ByteWriter();
        long field = Deadlines.pack(inventory.now + InventoryHarness.DEADLINE_MILLIS, 60_000);
        command.encode(writer, 5, 5, deadlineChange.applyAsLong(field));
        return ResultCode.read(new ByteReader(inventory.executeEncoded(writer.finish(), true)));
    }
}
