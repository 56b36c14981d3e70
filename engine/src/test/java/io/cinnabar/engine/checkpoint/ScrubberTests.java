package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.partition.Partition;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Passes during which the checkpoint changes. */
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
}
