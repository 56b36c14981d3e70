package io.cinnabar.replica.state;

import static io.cinnabar.server.fuzz.Samples.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.cluster.Site;
import io.cinnabar.engine.BatchResults;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.checkpoint.CheckpointSettings;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaExecutors;
import io.cinnabar.replica.ReplicaObserver;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.server.fuzz.Samples;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class StateHolderTests implements PeerTransport {
    private static final long IMAGE_BYTES = 4000;
    private static final long MAX_UNDO_BYTES = 1000;

    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final List<String> damageReports = new ArrayList<>();

    @Test
    void damagedDetailsUnderAReadRequestARepairInsteadOfStoppingTheProcess() {
        byte[] read = Samples.encodeOperation(new Query.GetManifest(Samples.DEFINITION.id(), null, 1, true));
        List<BatchResults> replies = new ArrayList<>();
        MemoryFileSystem fileSystem = new MemoryFileSystem(1);
        try (CheckpointStore store = CheckpointStore.open(fileSystem, StoreSettings.DEFAULT, tasks::add);
                StateHolder state = createStateHolder(fileSystem, store);
                Checkpoint empty = store.acquire()) {
            startInventory(state, empty);
            state.storeCheckpointNow();
            runTasks();
            assertThat(store.getPoint().index()).isEqualTo(1);

            fileSystem.listFiles().stream()
                    .filter(name -> name.endsWith(".details"))
                    .forEach(name -> fileSystem.flipBit(name, Byte.SIZE * DetailsRecords.HEADER_BYTES));
            state.getEngine().dispatchReads(read, 0, 1, replies::add);
            runTasks();
            assertThat(state.needsDetailsRepair()).isTrue();
        }

        assertThat(damageReports).isEmpty();
        assertThat(replies).allSatisfy(reply -> assertThat(reply.getResult(0)).isEmpty());
    }

    @Test
    void digestFindsChangedMemoryWithoutAPeer() {
        MemoryFileSystem fileSystem = new MemoryFileSystem(1);
        try (CheckpointStore store = CheckpointStore.open(fileSystem, StoreSettings.DEFAULT, tasks::add);
                StateHolder state = createStateHolder(fileSystem, store);
                Checkpoint empty = store.acquire()) {
            PartitionInstaller installer = state.restartEngine(LogPoint.ORIGIN, empty, (_, _) -> {});
            List<Image> images = new ArrayList<>();
            for (int number = 0; number < Partition.COUNT; number++) {
                installer.begin(number, 0);
                installer.commit(number, 0, partition -> images.add(partition.getImage()));
            }
            dispatchCommands(state, new Command.LoadDeparture(Samples.DEFINITION), Samples.BUY);
            state.startDigest();
            runTasks();
            assertThat(state.getDigestMonitor().isContradicted()).isFalse();

            byte[] wrongLine = new ByteWriter()
                    .writeByte(5)
                    .writeByte(1)
                    .writeLong(-1)
                    .writeBytes(new byte[56])
                    .finish();
            images.stream()
                    .filter(image -> image.getLength() > 0)
                    .forEach(image -> image.loadLines(1, wrongLine, 0, wrongLine.length));
            state.getEngine().dispatch(new LogEntry(2, 1, 1, EntryType.DIGEST, new byte[0]), null);
            state.startDigest();
            runTasks();

            assertThat(state.getDigestMonitor().isContradicted()).isTrue();
            assertThat(damageReports).isEmpty();

            // A reader repairs itself although no voter has reported that digest.
            ReplicaSet voterIds = ReplicaSet.createRange(3);
            state.getDigestMonitor().setVotes(new DigestVotes(voterIds, voterIds::hasMajority, Map.of()));
            assertThat(damageReports).hasSize(1);
        }
    }

    @Test
    void checkpointIsNotPacedOnceItsUndoLogsExceedTheLimit() {
        MemoryFileSystem fileSystem = new MemoryFileSystem(1);
        try (CheckpointStore store = CheckpointStore.open(fileSystem, StoreSettings.DEFAULT, tasks::add);
                StateHolder state = createStateHolder(fileSystem, store);
                Checkpoint empty = store.acquire()) {
            startInventory(state, empty);
            state.tick(0, /* isServingTransfer= */ true);
            state.startCheckpoint();

            limitUndoBytes(state, MAX_UNDO_BYTES);
            assertThat(state.isCheckpointing()).isTrue();

            limitUndoBytes(state, MAX_UNDO_BYTES + IMAGE_BYTES);
            assertThat(store.getPoint().index()).isEqualTo(1);
        }
    }

    @Test
    void checkpointAndDigestEndOnceTheyRetainMoreThanTheLimitAndTheImages() {
        MemoryFileSystem fileSystem = new MemoryFileSystem(1);
        try (CheckpointStore store = CheckpointStore.open(fileSystem, StoreSettings.DEFAULT, tasks::add);
                StateHolder state = createStateHolder(fileSystem, store);
                Checkpoint empty = store.acquire()) {
            startInventory(state, empty);
            state.startCheckpoint();
            state.startDigest();

            state.limitUndoBytes(createUsage(MAX_UNDO_BYTES + IMAGE_BYTES + 1), MAX_UNDO_BYTES);
            limitUndoBytes(state, MAX_UNDO_BYTES + IMAGE_BYTES + 1);
            dispatchCommands(state, new Command.Buy(new BookingId(3, 4), Samples.BUY.lines(), new byte[0]));
            runTasks();

            assertThat(state.getEngine().getMemoryUsage().undoBytes()).isZero();
            assertThat(store.getPoint().index()).isZero();
            assertThat(state.getDigestMonitor().getLocalDigests()).isEmpty();

            state.startDigest();
            state.storeCheckpointNow();
            runTasks();
            assertThat(store.getPoint().index()).isEqualTo(2);
            assertThat(state.getDigestMonitor().getLocalDigests()).hasSize(1);
        }
    }

    @Test
    void digestIsAbandonedBeforeTheCheckpoint() {
        MemoryFileSystem fileSystem = new MemoryFileSystem(1);
        try (CheckpointStore store = CheckpointStore.open(fileSystem, StoreSettings.DEFAULT, tasks::add);
                StateHolder state = createStateHolder(fileSystem, store);
                Checkpoint empty = store.acquire()) {
            startInventory(state, empty);
            state.startDigest();
            dispatchCommands(state, new Command.Buy(new BookingId(3, 4), Samples.BUY.lines(), new byte[0]));
            state.startCheckpoint();

            limitUndoBytes(state, MAX_UNDO_BYTES + IMAGE_BYTES + 1);
            assertThat(state.getDigestMonitor().getLocalDigests()).isEmpty();

            limitUndoBytes(state, MAX_UNDO_BYTES + IMAGE_BYTES);
            assertThat(store.getPoint().index()).isEqualTo(2);
        }
    }

    @Test
    void digestIsSkippedWhileACheckpointRetainsHalfOfTheLimit() {
        MemoryFileSystem fileSystem = new MemoryFileSystem(1);
        try (CheckpointStore store = CheckpointStore.open(fileSystem, StoreSettings.DEFAULT, tasks::add);
                StateHolder state = createStateHolder(fileSystem, store);
                Checkpoint empty = store.acquire()) {
            startInventory(state, empty);
            state.tick(0, /* isServingTransfer= */ true);
            state.startCheckpoint();

            limitUndoBytes(state, MAX_UNDO_BYTES / 2 + 1);
            state.startDigest();
            runTasks();
            assertThat(state.getDigestMonitor().getLocalDigests()).isEmpty();

            limitUndoBytes(state, MAX_UNDO_BYTES / 2);
            state.startDigest();
            runTasks();
            assertThat(state.isCheckpointing()).isTrue();
            assertThat(state.getDigestMonitor().getLocalDigests()).hasSize(1);
        }
    }

    @Override
    public void sendControl(int peerId, byte[] message) {
        throw new AssertionError("a single replica has no peerId=" + peerId);
    }

    @Override
    public void sendBulk(int peerId, int streamIndex, byte[] message) {
        sendControl(peerId, message);
    }

    private void startInventory(StateHolder state, Checkpoint empty) {
        new CheckpointLoader(empty, CheckpointSettings.TINY, tasks::add, tasks::add, _ -> {})
                .start(state.restartEngine(LogPoint.ORIGIN, empty, (_, _) -> {}));
        dispatchCommands(state, new Command.LoadDeparture(Samples.DEFINITION), Samples.BUY);
    }

    private static void dispatchCommands(StateHolder state, Command<?>... commands) {
        long index = state.getEngine().getDispatchedPoint().index() + 1;
        CommandBatch.Builder batch = new CommandBatch.Builder();
        for (Command<?> command : commands) {
            byte[] envelope = encodeValue(writer -> command.encode(writer, index, batch.getCount(), 1000));
            batch.add(envelope, 0, envelope.length, 1);
        }
        state.getEngine().dispatch(new LogEntry(index, 1, 1, EntryType.COMMANDS, batch.build(1, index)), null);
    }

    /** No time passes, so a paced checkpoint makes no progress. */
    private void limitUndoBytes(StateHolder state, long undoBytes) {
        state.limitUndoBytes(createUsage(undoBytes), MAX_UNDO_BYTES);
        state.tick(0, /* isServingTransfer= */ true);
        runTasks();
    }

    private static MemoryUsage createUsage(long undoBytes) {
        return new MemoryUsage(IMAGE_BYTES, 0, 0, undoBytes, IMAGE_BYTES + undoBytes, 0, 0);
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private StateHolder createStateHolder(FileSystem fileSystem, CheckpointStore store) {
        Executor executor = tasks::add;
        ReplicaEnvironment environment = new ReplicaEnvironment(
                new DirectoryIdentity(new UUID(1, 2), 1, 1),
                Site.NONE,
                InventoryStateMachine::create,
                fileSystem,
                this,
                new ReplicaExecutors(executor, executor, executor, executor, List.of(executor), executor),
                () -> 0,
                () -> 0,
                0,
                1,
                ClusterVersion.createUnstored());
        ReplicaSettings settings = ReplicaSettings.create(SchedulerKind.CHAIN, 1, RouteChoice.AUTO, 1L << 28, 1L << 30);
        return new StateHolder(
                environment,
                settings,
                store,
                Log.openWithoutCheckpoint(fileSystem, LogSettings.DEFAULT).log(),
                executor,
                ReplicaObserver.NONE,
                damageReports::add);
    }
}
