package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays one log, whose entries have format version 1, then 2, then the current version. */
class FormatMigrationTests {
    private static final int ENTRY_COUNT = 20_000;
    private static final int UPGRADE_INDEX = 12_000;
    private static final int SECOND_UPGRADE_INDEX = 16_000;
    private static final int SWEEP_INTERVAL = 700;
    private static final int NO_RESTART = -1;

    /** The checksum of the replies that releases 0.1.0 to 0.1.2 give for the whole log, without the booking that a {@code BOOKED_SEAT_AFFECTED} names: any affected one is correct. */
    private static final long RELEASED_REPLY_CHECKSUM = 4251768678L;

    private static final List<byte[]> COMMANDS = new ArrayList<>();

    private record Outcome(long replyChecksum, long stateChecksum) {}

    @BeforeAll
    static void recordLog() {
        RandomTraffic traffic = new RandomTraffic(1);
        try (InventoryHarness harness = new InventoryHarness()) {
            harness.engine.setFormatVersion(FormatVersion.V1);
            for (int index = 0; index < ENTRY_COUNT; index++) {
                harness.now = getLogTime(index);
                Command<?> command = traffic.createFirstReleaseCommand(harness.now);
                COMMANDS.add(harness.encode(command));
                traffic.recordResult(
                        InventoryHarness.decode(command, harness.executeEncoded(COMMANDS.getLast(), true)));
            }
        }
    }

    @Test
    void oldLogGivesTheRepliesOfItsRelease() {
        assertThat(replay(ENTRY_COUNT, ENTRY_COUNT, NO_RESTART).replyChecksum()).isEqualTo(RELEASED_REPLY_CHECKSUM);
        assertThat(replay(UPGRADE_INDEX, ENTRY_COUNT, NO_RESTART).replyChecksum())
                .isEqualTo(RELEASED_REPLY_CHECKSUM);
    }

    @ParameterizedTest
    @ValueSource(ints = {3000, UPGRADE_INDEX, UPGRADE_INDEX + 5, SECOND_UPGRADE_INDEX, 17_000})
    void replicasAgreeWhereverTheirCheckpointIs(int restartIndex) {
        Outcome expected = replay(UPGRADE_INDEX, SECOND_UPGRADE_INDEX, NO_RESTART);

        assertThat(replay(UPGRADE_INDEX, SECOND_UPGRADE_INDEX, restartIndex)).isEqualTo(expected);
        assertThat(expected.stateChecksum())
                .isNotEqualTo(replay(UPGRADE_INDEX, ENTRY_COUNT, NO_RESTART).stateChecksum());
    }

    private static Outcome replay(int upgradeIndex, int secondUpgradeIndex, int restartIndex) {
        CRC32C replies = new CRC32C();
        long stateChecksum = 0;
        try (InventoryHarness harness = new InventoryHarness()) {
            SynchronousEngine engine = harness.engine;
            for (int index = 0; index < ENTRY_COUNT; index++) {
                if (index == restartIndex) {
                    harness.reloadImages();
                }
                int laterVersion = index < secondUpgradeIndex ? FormatVersion.V2 : FormatVersion.CURRENT;
                engine.setFormatVersion(index < upgradeIndex ? FormatVersion.V1 : laterVersion);
                ByteWriter result = new ByteWriter();
                engine.executeCommand(COMMANDS.get(index), 0, getLogTime(index), result);
                replies.update(result.getArray(), 0, getComparedLength(result));
                if (index % SWEEP_INTERVAL == 0) {
                    engine.sweepAll(getLogTime(index));
                    stateChecksum = 31 * stateChecksum + engine.computeDigest();
                }
            }
            return new Outcome(replies.getValue(), stateChecksum);
        }
    }

    /** A rejection starts with the result code, false, the cause and the line index. */
    private static int getComparedLength(ByteWriter result) {
        ByteReader reader = new ByteReader(result.getArray(), 1, result.getLength() - 1);
        boolean namesAnyBooking =
                !reader.readBoolean() && reader.readEnum(Cause.values()) == Cause.BOOKED_SEAT_AFFECTED;
        return namesAnyBooking ? reader.getOffset() + 1 : result.getLength();
    }

    private static long getLogTime(int index) {
        return InventoryHarness.START_TIME + 3L * index;
    }
}
