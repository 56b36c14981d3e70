package io.cinnabar.replica.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarkerSchedulerTests {
    private static final long RETENTION_BYTES = 1L << 30;
    private static final int STEP_MILLIS = 100;

    @ParameterizedTest
    @CsvSource({
        "32, 0, false, 60000",
        "32, 2, false, 16000",
        "32, 20, false, 4000",
        "32, 100, false, 4000",
        "32, 20, true, 25600",
        "32, 2, true, 60000",
        "  , 2, false, 60000",
        "  , 20, false, 16000",
        "  , 100, false, 4000",
        "  , 20, true, 25600",
    })
    void checkpointIntervalFollowsTheLogRate(
            Integer triggerMebibytes, int mebibytesPerSecond, boolean isPeerRecovering, long expectedMillis) {
        List<EntryType> proposals = new ArrayList<>();
        MarkerScheduler markers = new MarkerScheduler(
                triggerMebibytes == null
                        ? MaintenanceSettings.DEFAULT
                        : MaintenanceSettings.DEFAULT.withCheckpointLogBytes(triggerMebibytes << 20),
                RETENTION_BYTES,
                (type, _) -> proposals.add(type),
                () -> FormatVersion.CURRENT);
        byte[] payload = new byte[(mebibytesPerSecond << 20) / (1000 / STEP_MILLIS)];
        long logTime = 1;
        for (int count = 0; count < 3; count++) {
            long startTime = logTime;
            markers.onDispatched(new LogEntry(1, 1, logTime, EntryType.CHECKPOINT, new byte[0]));
            proposals.clear();
            while (!proposals.contains(EntryType.CHECKPOINT)) {
                logTime += STEP_MILLIS;
                markers.onDispatched(new LogEntry(1, 1, logTime, EntryType.COMMANDS, payload));
                markers.proposeDueMarkers(isPeerRecovering, false);
            }
            assertThat(logTime - startTime).isEqualTo(expectedMillis);
        }
    }

    /** Each entry has 1 MiB, and arrives after one second. */
    @ParameterizedTest
    @CsvSource({"10000, 1000, 8", "4096, 1000, 16", "100, 1000, 32", "100, 5, 13", "100, 0, 8"})
    void largeCommandsStretchTheIntervalAsFarAsTheDiskAllows(
            int commandCount, long spareMebibytes, int expectedEntryCount) {
        List<EntryType> proposals = new ArrayList<>();
        MarkerScheduler markers = new MarkerScheduler(
                MaintenanceSettings.DEFAULT.withCheckpointLogBytes(8 << 20),
                RETENTION_BYTES,
                (type, _) -> proposals.add(type),
                () -> FormatVersion.CURRENT);
        markers.setSpareLogBytes(spareMebibytes << 20);
        CommandBatch.Builder builder = new CommandBatch.Builder();
        builder.add(new byte[1 << 20], 0, 1 << 20, commandCount);
        byte[] payload = builder.build(1, 1);
        markers.onDispatched(new LogEntry(1, 1, 1, EntryType.CHECKPOINT, new byte[0]));

        int entryCount = 0;
        while (!proposals.contains(EntryType.CHECKPOINT)) {
            markers.onDispatched(new LogEntry(1, 1, 1000L * ++entryCount, EntryType.COMMANDS, payload));
            markers.proposeDueMarkers(false, false);
        }

        assertThat(entryCount).isEqualTo(expectedEntryCount);
    }

    @ParameterizedTest
    @CsvSource({"20, 4, 80", "400, 4, 400", "2000, 20, 400", "2000, 4, 512"})
    void intervalBytesFollowTheLogRateButNotADeferral(int mebibytes, int seconds, long expectedMebibytes) {
        MarkerScheduler markers = new MarkerScheduler(
                MaintenanceSettings.DEFAULT.withCheckpointLogBytes(80 << 20),
                RETENTION_BYTES,
                (_, _) -> {},
                () -> FormatVersion.CURRENT);
        markers.onDispatched(new LogEntry(1, 1, 1, EntryType.CHECKPOINT, new byte[0]));
        LogEntry entry = new LogEntry(1, 1, 1, EntryType.COMMANDS, new byte[1 << 20]);
        for (int count = 0; count < mebibytes; count++) {
            markers.onDispatched(entry);
        }
        markers.onDispatched(new LogEntry(1, 1, 1 + 1000L * seconds, EntryType.CHECKPOINT, new byte[0]));

        assertThat(markers.getIntervalBytes() >> 20).isEqualTo(expectedMebibytes);
    }

    @Test
    void leaderProposesADigestEveryMinuteUnlessAPeerRecovers() {
        assertThat(runTenMinutes(markers -> markers.proposeDueMarkers(false, false), false))
                .filteredOn(entry -> entry.type() == EntryType.DIGEST)
                .hasSize(9);
        assertThat(runTenMinutes(markers -> markers.proposeDueMarkers(true, false), false))
                .noneMatch(entry -> entry.type() == EntryType.DIGEST);
    }

    @Test
    void endlessRecoveryOfAPeerDefersADigestByAtMostTenMinutes() {
        assertThat(runMinutes(21, markers -> markers.proposeDueMarkers(true, false), false))
                .filteredOn(entry -> entry.type() == EntryType.DIGEST)
                .hasSize(2);
    }

    @Test
    void leaderOmitsNoPartitionWhileSweepsAreQueued() {
        int[] tickCount = {0};

        List<LogEntry> entries =
                runTenMinutes(markers -> markers.proposeDueMarkers(false, tickCount[0]++ % 32 != 0), false);

        assertThat(entries.stream()
                        .filter(entry -> entry.type() == EntryType.SWEEP)
                        .map(entry -> SweepEntry.getPartitionNumber(entry.payload())))
                .hasSizeLessThanOrEqualTo(Math.ceilDiv(tickCount[0], 32))
                .startsWith(1, 2, 3, 4);
    }

    @Test
    void followerProposesMarkersOnlyIfTheLeaderDoesNot() {
        assertThat(runTenMinutes(MarkerScheduler::proposeOverdueMarkers, true)).isEmpty();

        List<LogEntry> entries = runTenMinutes(MarkerScheduler::proposeOverdueMarkers, false);

        assertThat(entries)
                .filteredOn(entry -> entry.type() == EntryType.CHECKPOINT)
                .hasSize(9);
        assertThat(entries.stream()
                        .filter(entry -> entry.type() == EntryType.SWEEP)
                        .map(entry -> SweepEntry.getPartitionNumber(entry.payload()))
                        .distinct())
                .hasSize(Partition.COUNT);
    }

    /** Returns the proposed entries, each of which is dispatched in the next step. */
    private static List<LogEntry> runTenMinutes(Consumer<MarkerScheduler> tick, boolean leaderSweeps) {
        return runMinutes(10, tick, leaderSweeps);
    }

    private static List<LogEntry> runMinutes(int minuteCount, Consumer<MarkerScheduler> tick, boolean leaderSweeps) {
        List<LogEntry> entries = new ArrayList<>();
        long[] logTime = {1};
        MarkerScheduler markers = new MarkerScheduler(
                MaintenanceSettings.DEFAULT,
                RETENTION_BYTES,
                (type, payload) -> entries.add(new LogEntry(1, 1, logTime[0], type, payload)),
                () -> FormatVersion.CURRENT);
        for (int dispatchedCount = 0; logTime[0] < 60_000L * minuteCount; logTime[0] += STEP_MILLIS) {
            while (dispatchedCount < entries.size()) {
                markers.onDispatched(entries.get(dispatchedCount++));
            }
            markers.onDispatched(new LogEntry(
                    1, 1, logTime[0], leaderSweeps ? EntryType.SWEEP : EntryType.TIME, SweepEntry.encode(0)));
            tick.accept(markers);
        }
        return entries;
    }

    @Test
    void onlyASmallerTriggerChangesTheMinimumInterval() {
        assertThat(MaintenanceSettings.DEFAULT.withCheckpointLogBytes(8 << 20).minCheckpointMillis())
                .isEqualTo(1000);
        assertThat(MaintenanceSettings.DEFAULT
                        .withCheckpointLogBytes(Long.MAX_VALUE)
                        .minCheckpointMillis())
                .isEqualTo(4000);
    }
}
