package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Command;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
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

    /** What release 0.1.0 gives for the whole log. */
    private static final Outcome RELEASED_OUTCOME = new Outcome(252621563L, 2577214554927382423L);

    /** What releases 0.1.1 and 0.1.2 give if they take over at {@link #UPGRADE_INDEX}. */
    private static final Outcome VERSION_2_OUTCOME = new Outcome(252621563L, 8362172878983835508L);

    private static final List<byte[]> COMMANDS = new ArrayList<>();

    private record Outcome(long replyChecksum, long stateChecksum) {}

    @BeforeAll
    static void recordLog() {
        RandomTraffic traffic = new RandomTraffic(1);
        try (InventoryHarness harness = new InventoryHarness()) {
            harness.engine.setFormatVersion(FormatVersion.FIRST);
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
    void oldLogGivesTheRepliesAndDigestsOfItsRelease() throws IOException {
        assertThat(replay(ENTRY_COUNT, ENTRY_COUNT, NO_RESTART)).isEqualTo(RELEASED_OUTCOME);
        assertThat(replay(UPGRADE_INDEX, ENTRY_COUNT, NO_RESTART)).isEqualTo(VERSION_2_OUTCOME);
    }

    @ParameterizedTest
    @ValueSource(ints = {3000, UPGRADE_INDEX, UPGRADE_INDEX + 5, SECOND_UPGRADE_INDEX, 17_000})
    void replicasAgreeWhereverTheirCheckpointIs(int restartIndex) throws IOException {
        Outcome expected = replay(UPGRADE_INDEX, SECOND_UPGRADE_INDEX, NO_RESTART);

        assertThat(replay(UPGRADE_INDEX, SECOND_UPGRADE_INDEX, restartIndex)).isEqualTo(expected);
        assertThat(expected.stateChecksum()).isNotEqualTo(VERSION_2_OUTCOME.stateChecksum());
    }

    private static Outcome replay(int upgradeIndex, int secondUpgradeIndex, int restartIndex) throws IOException {
        CRC32C replies = new CRC32C();
        long stateChecksum = 0;
        SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create());
        try {
            for (int index = 0; index < ENTRY_COUNT; index++) {
                engine = index == restartIndex ? restart(engine) : engine;
                int laterVersion = index < secondUpgradeIndex ? FormatVersion.SECOND : FormatVersion.CURRENT;
                engine.setFormatVersion(index < upgradeIndex ? FormatVersion.FIRST : laterVersion);
                ByteWriter result = new ByteWriter();
                engine.executeCommand(COMMANDS.get(index), 0, getLogTime(index), result);
                replies.update(result.finish());
                if (index % SWEEP_INTERVAL == 0) {
                    engine.sweepAll(getLogTime(index));
                    stateChecksum = 31 * stateChecksum + engine.computeDigest();
                }
            }
            return new Outcome(replies.getValue(), stateChecksum);
        } finally {
            engine.close();
        }
    }

    private static SynchronousEngine restart(SynchronousEngine engine) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (engine;
                Snapshot snapshot = engine.openSnapshot()) {
            SynchronousEngine.writeSnapshot(snapshot, new DataOutputStream(bytes));
        }
        SynchronousEngine restarted = new SynchronousEngine(InventoryStateMachine.create());
        restarted.restore(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
        return restarted;
    }

    private static long getLogTime(int index) {
        return InventoryHarness.START_TIME + 3L * index;
    }
}
