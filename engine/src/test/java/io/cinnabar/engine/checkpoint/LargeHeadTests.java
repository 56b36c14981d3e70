package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointReader;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.RewritePlan;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DiskFileSystem;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeHeadTests {
    private static final int HEAD_BYTES = 8 << 20;

    private final List<Object> retainedObjects = new ArrayList<>();

    @Test
    void cursorAndReaderKeepNoBufferOfALargeHead(@TempDir Path directory) {
        try (SynchronousEngine engine = createEngine();
                Snapshot snapshot = engine.openSnapshot();
                CheckpointStore store =
                        CheckpointStore.open(new DiskFileSystem(directory), StoreSettings.DEFAULT, Runnable::run);
                Checkpoint base = store.acquire()) {
            var job = new SnapshotCursor.Job(
                    snapshot, snapshot.getKeys(), new AtomicInteger(), new RewritePlan(base), store.createWriter(base));
            assertThat(measureRetainedBytes(() -> {
                        SnapshotCursor cursor = new SnapshotCursor(job, 64 << 10);
                        while (!cursor.isFinished()) {
                            cursor.runStep();
                        }
                        job.writer().commit(snapshot.getPoint(), cursor.getDigest());
                        return cursor;
                    }))
                    .isLessThan(HEAD_BYTES / 2);

            try (Checkpoint stored = store.acquire()) {
                assertThat(measureRetainedBytes(() -> {
                            CheckpointReader reader = new CheckpointReader(stored);
                            assertThat(reader.readHead(0).length).isGreaterThan(HEAD_BYTES);
                            return reader;
                        }))
                        .isLessThan(HEAD_BYTES / 2);
            }
        }
    }

    private static SynchronousEngine createEngine() {
        SynchronousEngine engine = new SynchronousEngine(new RecordListMachine());
        ByteWriter command = new ByteWriter();
        RecordListMachine.writeCommand(command, new long[] {1}, RecordListMachine.Action.APPEND, 0, 0);
        ByteWriter result = new ByteWriter();
        for (int index = 0; index < HEAD_BYTES / Integer.BYTES; index++) {
            engine.executeCommand(command.getArray(), 0, 0, result);
        }
        return engine;
    }

    /** Returns the heap that becomes free when the object is dropped. */
    private long measureRetainedBytes(Supplier<Object> factory) {
        retainedObjects.add(factory.get());
        long usedBytes = measureUsedBytes();
        retainedObjects.clear();
        return usedBytes - measureUsedBytes();
    }

    private static long measureUsedBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
