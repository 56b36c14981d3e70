package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DiskFileSystem;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An image can have 2 GiB, so no step may copy it to the Java heap. */
final class LargeImageTests {
    private static final int IMAGE_BYTES = 32 << 20;

    @Test
    void hashingStoringAndLoadingAllocateNoCopyOfTheImage(@TempDir Path directory) {
        try (SynchronousEngine engine = new SynchronousEngine(new SlotMachine());
                CheckpointStore store =
                        CheckpointStore.open(new DiskFileSystem(directory), StoreSettings.DEFAULT, Runnable::run);
                Checkpoint base = store.acquire();
                FileDetailsStore details = new FileDetailsStore(store, base, Runnable::run, _ -> {});
                Partition loaded = new Partition(0)) {
            Image image = engine.getState().getPartition(0).getImage();
            image.createHeader();
            while (image.getLength() < IMAGE_BYTES) {
                int block = image.allocate(1024);
                for (int offset = block; offset < block + 1024; offset += Image.LINE_BYTES) {
                    image.putLong(offset, offset);
                }
            }

            assertAllocatesNoCopy(engine::computeDigest);
            try (Snapshot snapshot = engine.openSnapshot()) {
                assertAllocatesNoCopy(() -> ImageWriter.writeCheckpoint(store, snapshot.getPoint(), snapshot, details));
            }
            try (Checkpoint stored = store.acquire()) {
                assertAllocatesNoCopy(
                        () -> CheckpointLoader.loadPartition(stored.getImage(0), loaded, new ByteWriter()));
            }
            assertThat(loaded.getImage().getLength()).isEqualTo(image.getLength());
        }
    }

    private static void assertAllocatesNoCopy(Runnable action) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        action.run();
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(IMAGE_BYTES / 4);
    }
}
