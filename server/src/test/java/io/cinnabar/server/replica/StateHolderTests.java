package io.cinnabar.server.replica;

import static io.cinnabar.server.fuzz.Samples.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.BatchResults;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.segment.DetailsLoader;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.server.fuzz.Samples;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class StateHolderTests {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final List<String> damageReports = new ArrayList<>();

    /** The bytes pass the store's checksums, so only the engine can find them wrong, on the worker that needs them. */
    @Test
    void wrongDetailsUnderAReadRequestARepairInsteadOfStoppingTheProcess() {
        long key = Samples.DEFINITION.id().getSegmentKey();
        byte[] head;
        try (SynchronousEngine source = Samples.createInventory();
                Snapshot snapshot = source.openSnapshot()) {
            head = encodeValue(writer -> snapshot.copyHead(key, writer));
        }
        byte[] read = Samples.encodeOperation(new Query.GetManifest(Samples.DEFINITION.id(), null, 1, true));
        List<BatchResults> replies = new ArrayList<>();
        FileSystem fileSystem = new MemoryFileSystem(1);

        try (CheckpointStore store = CheckpointStore.open(fileSystem, StoreSettings.DEFAULT, tasks::add);
                StateHolder state = createStateHolder(fileSystem, store)) {
            DetailsLoader wrongLoader =
                    (segmentKey, prefix, sink) -> sink.write(0, new byte[prefix.length()], 0, prefix.length());
            state.getEngine()
                    .start(LogPoint.ORIGIN, new long[] {key}, (demandedKey, isRead) -> {}, wrongLoader)
                    .install(key, head, 0, head.length);
            state.getEngine().dispatchReads(read, 0, 1, replies::add);
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }

        assertThat(damageReports).singleElement().asString().contains("DamagedSegmentException");
        assertThat(replies).isEmpty();
    }

    private StateHolder createStateHolder(FileSystem fileSystem, CheckpointStore store) {
        Executor executor = tasks::add;
        ReplicaEnvironment environment = new ReplicaEnvironment(
                new DirectoryIdentity(new UUID(1, 2), 1, 1),
                InventoryStateMachine::create,
                fileSystem,
                null,
                new ReplicaExecutors(executor, executor, executor, List.of(executor), executor),
                () -> 0,
                () -> 0,
                0,
                1);
        ReplicaSettings settings = ReplicaSettings.create(SchedulerKind.EARLY, 1, RouteChoice.AUTO, 1L << 28, 1L << 30);
        return new StateHolder(environment, settings, store, executor, ReplicaObserver.NONE, damageReports::add);
    }
}
