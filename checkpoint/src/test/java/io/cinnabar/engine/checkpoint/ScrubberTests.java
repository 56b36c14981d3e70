package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.checkpoint.FileAppender;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class ScrubberTests {
    private final List<DamagedFileException> damages = new ArrayList<>();

    @Test
    void passEndsAlthoughEachStepFindsANewCheckpointWithMoreDetails() {
        try (SimulatedReplica replica = SimulatedReplica.start(new MemoryFileSystem(1), new History(1), 1)) {
            replica.storeCheckpointAt(100);
            Scrubber scrubber = new Scrubber(
                    replica.store,
                    CheckpointSettings.TINY,
                    SlotMachine::new,
                    Runnable::run,
                    Runnable::run,
                    (damage, _) -> damages.add(damage));
            int maxStepCount;
            try (Checkpoint checkpoint = replica.store.acquire()) {
                maxStepCount = Math.min(Partition.COUNT, History.KEY_COUNT)
                        + 2 * checkpoint.getDetailsRuns().size()
                        + 5;
            }

            for (int stepCount = 0; scrubber.getCompletedPassCount() == 0; stepCount++) {
                assertThat(stepCount).isLessThan(maxStepCount);
                scrubber.tick(TimeUnit.SECONDS.toNanos(stepCount));
                replica.storeCheckpointAt(150 + 50L * stepCount);
            }

            assertThat(scrubber.getVerifiedBytes()).isPositive();
            assertThat(damages).isEmpty();
        }
    }

    @Test
    void wrongDigestInTheManifestIsReportedAndTheNextCheckpointRepairsIt() {
        try (SimulatedReplica replica = SimulatedReplica.start(new MemoryFileSystem(1), new History(1), 1)) {
            replica.storeCheckpointAt(100);
            try (Checkpoint base = replica.store.acquire();
                    CheckpointWriter writer =
                            replica.store.createWriter(base, base.getPoint(), FormatVersion.CURRENT)) {
                writer.keepImages();
                writer.setDetails(base.getDetailsRuns());
                assertThat(writer.commit(base.getDigest() + 1)).isTrue();
            }
            assertThat(runPass(replica)).containsExactly(false);
            assertThat(damages).singleElement().asString().contains("digest");
            replica.storeCheckpointAt(101);
            assertThat(runPass(replica)).isEmpty();
        }
    }

    /** The run's checksum is computed when it is written, so it also covers bytes that changed in memory before. */
    @Test
    void wrongDetailsInARunWithAValidChecksumAreReported() {
        History history = new History(1);
        try (SimulatedReplica replica = SimulatedReplica.start(new MemoryFileSystem(1), history, 1)) {
            replica.storeCheckpointAt(100);
            try (Checkpoint base = replica.store.acquire()) {
                assertThat(base.getDetailsRuns()).hasSizeGreaterThan(2);
                for (int runIndex = 0; runIndex < base.getDetailsRuns().size(); runIndex++) {
                    String name = storeChangedRun(
                            replica.store, base, runIndex, records -> records.getArray()[records.getLength() - 1]++);
                    assertThat(runPass(replica)).containsExactly(true);
                    assertThat(damages).singleElement().asString().contains(name);
                    try (Checkpoint reusable = replica.store.acquireReusable()) {
                        assertThat(reusable.getDetailsRuns())
                                .noneMatch(run -> run.getFile().getName().equals(name));
                    }
                }
            }
        }
    }

    @Test
    void detailsThatAreAbsentFromTheMiddleOfTheirRunAreReportedByTheSecondPass() {
        try (SimulatedReplica replica = SimulatedReplica.start(new MemoryFileSystem(1), new History(1), 1)) {
            replica.storeCheckpointAt(100);
            try (Checkpoint base = replica.store.acquire()) {
                storeChangedRun(
                        replica.store, base, base.getDetailsRuns().size() - 2, ScrubberTests::removeInnerRecords);
            }
            Scrubber scrubber = new Scrubber(
                    replica.store,
                    CheckpointSettings.TINY,
                    SlotMachine::new,
                    Runnable::run,
                    Runnable::run,
                    (damage, _) -> damages.add(damage));

            for (int stepCount = 0; scrubber.getCompletedPassCount() < 2; stepCount++) {
                scrubber.tick(TimeUnit.SECONDS.toNanos(stepCount));
            }

            assertThat(damages).singleElement().asString().contains("the run lacks the details");
        }
    }

    private static void removeInnerRecords(ByteWriter records) {
        byte[] array = records.toByteArray();
        int lastOffset = 0;
        while (lastOffset + DetailsRecords.getRecordBytes(array, lastOffset) < array.length) {
            lastOffset += DetailsRecords.getRecordBytes(array, lastOffset);
        }
        records.truncate(DetailsRecords.getRecordBytes(array, 0));
        records.writeBytes(array, lastOffset, array.length - lastOffset);
    }

    @Test
    void flippedBitInAnyFileOfLinesIsReportedAndTheNextCheckpointRepairsIt() {
        MemoryFileSystem disk = new MemoryFileSystem(1);
        try (SimulatedReplica replica = SimulatedReplica.start(disk, new History(1), 1)) {
            replica.storeCheckpointAt(100);
            for (int number = 0; number < History.KEY_COUNT; number++) {
                Extent extent;
                try (Checkpoint checkpoint = replica.store.acquire()) {
                    extent = checkpoint.getImage(number).chunks().getFirst().extent();
                }
                disk.flipBit(extent.file().getName(), (extent.offset() + 20L) * Byte.SIZE);
                assertThat(runPass(replica)).containsExactly(false);
                assertThat(damages)
                        .singleElement()
                        .asString()
                        .contains(extent.file().getName());
                replica.storeCheckpointAt(101L + number);
                assertThat(runPass(replica)).isEmpty();
            }
        }
    }

    /** Stores {@code base} with changed records in one run, and returns the name of that run's file. */
    private static String storeChangedRun(
            CheckpointStore store, Checkpoint base, int runIndex, Consumer<ByteWriter> change) {
        List<DetailsRun> runs = new ArrayList<>(base.getDetailsRuns());
        ByteWriter records = new ByteWriter();
        runs.get(runIndex).readNeededRecords(records, _ -> true);
        change.accept(records);
        try (FileAppender appender = store.createDetailsAppender(/* isUrgent= */ true, 0);
                CheckpointWriter writer = store.createWriter(base, base.getPoint(), FormatVersion.CURRENT)) {
            runs.set(runIndex, DetailsRun.write(appender, records));
            writer.keepImages();
            writer.setDetails(runs);
            assertThat(writer.commit(base.getDigest())).isTrue();
        }
        return runs.get(runIndex).getFile().getName();
    }

    /** Replaces {@link #damages} by those of one pass, and returns for each whether details are lost. */
    private List<Boolean> runPass(SimulatedReplica replica) {
        damages.clear();
        List<Boolean> reports = new ArrayList<>();
        replica.runScrubPass((damage, areDetailsLost) -> {
            damages.add(damage);
            reports.add(areDetailsLost);
        });
        return reports;
    }
}
