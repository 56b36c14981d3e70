package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Rejection;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The retention and the permissions of a {@link KeyedCommand}. */
class KeyedCommandTests extends InventoryTestBase {
    private static final String MESSAGE = "m".repeat(KeyedCommand.MAX_MESSAGE_LENGTH);

    /** A rejection's step is {@code scale} times 256 KiB. */
    @ParameterizedTest
    @CsvSource({FormatVersion.V3 + ", 1", FormatVersion.V4 + ", 2"})
    void retentionHalvesWithEachStepOfAPartitionsResults(int formatVersion, int scale) {
        inventory.engine.setFormatVersion(formatVersion);
        // Each of these ids selects the same partition, and each result takes a little over 1,000 bytes.
        List<Long> ids = LongStream.iterate(0, id -> id + 1)
                .filter(id -> KeyedCommand.getResultSegmentKey(id, 0) == KeyedCommand.getResultSegmentKey(0, 0))
                .limit(4000L * scale)
                .boxed()
                .toList();
        ids.forEach(id -> reject(id, true, MESSAGE));
        inventory.now += InventoryHarness.DEADLINE_MILLIS;
        assertThat(ids).allMatch(this::isStored);
        inventory.now += Duration.ofMinutes(11).toMillis();
        assertThat(List.of(2800, 3600))
                .map(index -> isStored(ids.get(index * scale)))
                .containsExactly(true, false);
        inventory.now += Duration.ofDays(8).toMillis();
        assertThat(List.of(400, 600))
                .map(index -> isStored(ids.get(index * scale)))
                .containsExactly(true, false);
        inventory.now += Duration.ofDays(21).toMillis();
        assertThat(List.of(200, 400))
                .map(index -> isStored(ids.get(index * scale)))
                .containsExactly(true, false);
    }

    @Test
    void aResultThatIsNotLongLivedEndsAtItsDeadline() {
        reject(1, false, MESSAGE);
        inventory.now += InventoryHarness.DEADLINE_MILLIS + 1;
        assertThat(isStored(1)).isFalse();
    }

    @Test
    void aWrappedCommandNeedsItsOwnRole() {
        StateMachine stateMachine = InventoryStateMachine.create();
        byte[] envelope = inventory.encode(
                KeyedCommand.Request.forDeparture(0, true).createExecution(new Command.SetSalesOpen(TRAIN_A, false)));
        assertThat(stateMachine.isAdministrative(envelope, 0)).isTrue();
    }

    private boolean isStored(long id) {
        return reject(id, false, "retry").equals(MESSAGE);
    }

    private String reject(long id, boolean isLongLived, String message) {
        KeyedCommand<?> command = KeyedCommand.Request.forBooking(new BookingId(0, 0), 0, isLongLived)
                .createRejection(new Rejection(Rejection.Cause.STOP_NOT_FOUND, 0, null, 0), message);
        ByteWriter writer = new ByteWriter();
        command.encode(writer, id, 0, inventory.now + InventoryHarness.DEADLINE_MILLIS);
        return InventoryHarness.decode(command, inventory.executeEncoded(writer.finish(), true))
                .message();
    }
}
