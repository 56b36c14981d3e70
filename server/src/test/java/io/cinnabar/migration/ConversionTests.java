package io.cinnabar.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cinnabar.backup.BackupReader;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.deduplication.ResultStore;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.State;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.migration.RecordedHistory.Probe;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.storage.Migration;
import io.cinnabar.replica.storage.Migration.Conversion;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConversionTests {
    private static final DirectoryIdentity IDENTITY = new DirectoryIdentity(new UUID(1, 2), 1, 1);
    private static final List<RecordedHistory> HISTORIES = new ArrayList<>();

    @TempDir
    Path directory;

    @BeforeAll
    static void readHistories() throws IOException {
        HISTORIES.addAll(RecordedHistory.readAll());
    }

    @ParameterizedTest
    @FieldSource("HISTORIES")
    void everyStartingPointGivesTheSameBytesAndTheOldAnswers(RecordedHistory history) throws IOException {
        MemoryFileSystem replayed = new MemoryFileSystem(1);
        convert(replayed, history);
        assertAnswers(replayed, history);

        for (int number = 0; number < history.checkpoints().size(); number++) {
            MemoryFileSystem files = history.copyCheckpoint(number);
            convert(files, history);
            assertThat(readDigest(files)).as("checkpoint %d", number).isEqualTo(readDigest(replayed));
            assertAnswers(files, history);
        }

        MemoryFileSystem restored = new MemoryFileSystem(1);
        BackupReader.restore(Files.write(directory.resolve("backup"), history.backup()), restored, (_, _) -> {});
        assertThat(readDigest(restored)).isEqualTo(readDigest(replayed));
        assertAnswers(restored, history);
    }

    @Test
    void conversionBeforeAnEntryOfVersionThreeGivesTheDigestsOfThatRelease() {
        // As commit 8a3e90a computes them.
        assertThat(computeDigests(FormatVersion.V3))
                .containsExactly(
                        -1328172407286742119L,
                        5197200394878253829L,
                        3277691928123911238L,
                        1859682073575395509L,
                        -3676930949271135350L,
                        -1216043649607559589L);
    }

    @Test
    void conversionBeforeAnEntryOfVersionFiveGivesTheDigestsOfThatRelease() {
        // As commit 18c5dd31 computes them.
        assertThat(computeDigests(FormatVersion.V5))
                .containsExactly(
                        -3564592174182966900L,
                        -7637633206072801743L,
                        3277691928123911238L,
                        -1595564171699273318L,
                        3420755907386945095L,
                        1072471852029841266L);
    }

    @Test
    void conversionBeforeAnEntryOfVersionSixMarksTheAcceptedResults() {
        Set<List<Long>> expected = new HashSet<>();
        Set<List<Long>> actual = new HashSet<>();
        for (RecordedHistory history : HISTORIES) {
            MemoryFileSystem files = new MemoryFileSystem(1);
            convert(files, history);
            inspectState(files, (engine, point) -> {
                for (int number = 0; number < Partition.COUNT; number++) {
                    ResultStore.forEachResult(engine.getState().getSharedSegment(number), point.logTime(), stored -> {
                        if (stored.result().length == 0) {
                            actual.add(List.of(stored.key() + 1, stored.idLow()));
                        } else if (new ByteReader(stored.result()).readBoolean()) {
                            expected.add(List.of(stored.key(), stored.idLow()));
                        }
                    });
                }
            });
        }
        assertThat(actual).isNotEmpty().isEqualTo(expected);
    }

    @Test
    void conversionBeforeAnEntryOfVersionSixGivesTheDigestsOfThatRelease() {
        assertThat(computeDigests(FormatVersion.V6))
                .containsExactly(
                        -1043121987755647620L,
                        -1402545985329832048L,
                        1055438713637271366L,
                        886080219661798972L,
                        789378449350667285L,
                        -7978757585846940144L);
    }

    @Test
    void idOfAConvertedHoldStaysUsedAfterItExpires() {
        List<Cause> causes = new ArrayList<>();
        for (RecordedHistory history : HISTORIES) {
            MemoryFileSystem files = new MemoryFileSystem(1);
            convert(files, history);
            inspectState(files, (engine, point) -> {
                long logTime = point.logTime() + 3L * Limits.MAX_HOLD_MILLIS;
                for (Command.Hold hold : listHolds(engine, point)) {
                    ByteWriter request = new ByteWriter();
                    hold.encode(request, 0, causes.size(), logTime);
                    ByteWriter result = new ByteWriter();
                    engine.executeCommand(request.getArray(), 0, logTime, result);
                    Result<Receipt> reply =
                            hold.decodeResult(new ByteReader(result.getArray(), 1, result.getLength() - 1));
                    causes.add(reply.isAccepted() ? null : reply.getRejection().cause());
                }
            });
        }

        assertThat(causes).containsOnly(Cause.BOOKING_ENDED);
    }

    @Test
    void theSharesOfABookingReferToOneCopyOfItsDetails() {
        int sharedCount = 0;
        for (RecordedHistory history : HISTORIES) {
            MemoryFileSystem files =
                    history.copyCheckpoint(history.checkpoints().size() - 1);
            convert(files, history);
            Map<List<Object>, List<Long>> detailsIdsByBooking = new HashMap<>();
            inspectState(files, (engine, point) -> listDetailsIds(engine, point, detailsIdsByBooking));

            Set<Long> allIds = new HashSet<>();
            for (List<Long> ids : detailsIdsByBooking.values()) {
                assertThat(ids).containsOnly(ids.getFirst());
                assertThat(allIds.add(ids.getFirst())).isTrue();
                sharedCount += ids.size() - 1;
            }
        }
        assertThat(sharedCount).isPositive();
    }

    @Test
    void aPowerLossAtAnyWriteLeavesOneOfTheTwoCheckpoints() {
        RecordedHistory history = HISTORIES.getFirst();
        MemoryFileSystem expected = history.copyCheckpoint(0);
        convert(expected, history);

        for (int successCount = 0; ; successCount++) {
            MemoryFileSystem files = history.copyCheckpoint(0);
            LogPoint oldPoint = new InventoryMigration(files).getPoint();
            files.crashAfter(successCount);
            try {
                convert(files, history);
                assertThat(successCount).isPositive();
                return;
            } catch (SimulatedCrashException e) {
                files.losePower();
            }
            if (!files.exists(CheckpointStore.MANIFEST_NAME)) {
                assertThat(new InventoryMigration(files).getPoint()).isEqualTo(oldPoint);
                convert(files, history);
            }
            assertThat(readDigest(files)).isEqualTo(readDigest(expected));
            assertAnswers(files, history);
        }
    }

    @Test
    void aFullDiskLosesNothing() {
        RecordedHistory history = HISTORIES.getFirst();
        MemoryFileSystem files = history.copyCheckpoint(1);
        files.setCapacityBytes(files.getUsedBytes() + 4096);

        assertThatThrownBy(() -> convert(files, history)).isInstanceOf(StorageException.class);

        files.setCapacityBytes(Long.MAX_VALUE);
        assertThat(InventoryMigration.hasOldCheckpoint(files)).isTrue();
        convert(files, history);
        assertAnswers(files, history);
        assertThat(files.listFiles()).noneMatch(name -> name.endsWith(".data") || name.endsWith(".manifest"));
    }

    @Test
    void detailsThatCannotBeWrittenAreNotBufferedWithoutBound() {
        StoreSettings settings = new StoreSettings(1 << 20, 1 << 20, /* runBytes= */ 1, 25);
        List<String> messages = new ArrayList<>();
        for (RecordedHistory history : HISTORIES) {
            MemoryFileSystem files =
                    history.copyCheckpoint(history.checkpoints().size() - 1);
            files.setCapacityBytes(files.getUsedBytes());
            try (CheckpointStore store = CheckpointStore.open(files, settings, Runnable::run);
                    Conversion conversion = new InventoryMigration(files).startConversion()) {
                messages.add(catchThrowable(() -> conversion.storeCheckpoint(store, FormatVersion.CURRENT))
                        .getMessage());
            }
        }

        // A history with few details fails only at its images.
        assertThat(messages).anyMatch(message -> message.contains("keep failing"));
    }

    @Test
    void aSegmentOfAnotherStateMachineIsRefused() {
        ByteWriter head =
                new ByteWriter().writeByte(FormatVersion.V2).writeLong(1L << 20).writeLong(0);
        OldSegment segment =
                new OldSegment(1, head.writeInt(Long.BYTES).writeLong(42).finish(), (_, _) -> 0);

        try (State state = new State()) {
            assertThatThrownBy(() -> new SegmentImporter(state, 0).importSegment(segment))
                    .hasMessageContaining("no departure");
        }
    }

    @Test
    void aFlippedBitInACheckpointIsDamageOrHarmless() {
        RecordedHistory history = HISTORIES.getFirst();
        int last = history.checkpoints().size() - 1;
        Set<String> damagedNames = new HashSet<>();
        for (String name : history.copyCheckpoint(last).listFiles()) {
            int byteCount = history.copyCheckpoint(last).readFile(name).length;
            for (int offset = 20; offset < byteCount; offset += byteCount / 16) {
                MemoryFileSystem files = history.copyCheckpoint(last);
                files.flipBit(name, 8L * offset);
                try {
                    convert(files, history);
                    assertAnswers(files, history);
                } catch (DamagedFileException e) {
                    assertThat(e.getPath()).endsWith(name);
                    assertThat(files.exists(CheckpointStore.MANIFEST_NAME)).isFalse();
                    damagedNames.add(name);
                }
            }
        }
        assertThat(damagedNames)
                .containsExactlyInAnyOrderElementsOf(
                        history.copyCheckpoint(last).listFiles());
    }

    @Test
    void aFlippedBitInABackupIsDamage() throws IOException {
        byte[] backup = HISTORIES.getFirst().backup();
        for (int offset = 0; offset < backup.length; offset += 37) {
            byte[] damaged = backup.clone();
            damaged[offset] ^= 4;
            Path file = Files.write(directory.resolve("backup"), damaged);

            assertThatThrownBy(() -> BackupReader.verify(file, (_, _) -> {})).isInstanceOf(DamagedFileException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLogThatMayHaveMetAFullTableIsRefusedBeforeAnyChange(boolean isCommitted) {
        RecordedHistory history = HISTORIES.getFirst();
        MemoryFileSystem files =
                createOldDirectory(history, isCommitted ? history.entries().size() : 0);
        Map<String, ByteBuffer> content = readContent(files);

        assertThatThrownBy(() -> openStorage(files, /* maxTableBytes= */ 1000))
                .hasMessageContainingAll("is unchanged", "for lack of room", "cinnabar checkpoint");
        assertThat(readContent(files)).isEqualTo(content);

        try (ReplicaStorage storage = openStorage(files, CapacityGuard.MAX_TABLE_BYTES);
                Conversion conversion = storage.migration().startConversion()) {
            history.entries().forEach(conversion::replayEntry);
            conversion.storeCheckpoint(storage.checkpoints(), FormatVersion.CURRENT);
        }
        assertAnswers(files, history);
        try (DataDirectory upgraded = DataDirectory.open(files, IDENTITY)) {
            assertThat(upgraded.isOutdated()).isFalse();
        }
    }

    @Test
    void aFullTableNeedsNoProofWithoutLaterCommands() {
        RecordedHistory history = HISTORIES.getFirst();
        MemoryFileSystem files = history.copyCheckpoint(history.checkpoints().size() - 1);

        convert(files, history, new InventoryMigration(files, /* maxTableBytes= */ 1));

        assertAnswers(files, history);
    }

    @Test
    void aDamagedManifestMakesTheReplicaStale() {
        MemoryFileSystem files = createOldDirectory(HISTORIES.getFirst(), /* commitIndex= */ 0);
        files.flipBit(OldManifest.NAME, 1000);

        try (ReplicaStorage storage = openStorage(files, CapacityGuard.MAX_TABLE_BYTES)) {
            assertThat(storage.restartState().isDamaged()).isTrue();
            assertThat(InventoryMigration.hasOldCheckpoint(files)).isTrue();
        }
    }

    private static List<Long> computeDigests(int formatVersion) {
        List<Long> digests = new ArrayList<>();
        for (RecordedHistory history : HISTORIES) {
            MemoryFileSystem files = new MemoryFileSystem(1);
            try (CheckpointStore store = CheckpointStore.open(files, StoreSettings.DEFAULT, Runnable::run);
                    Conversion conversion = new InventoryMigration(files).startConversion()) {
                history.entries().forEach(conversion::replayEntry);
                conversion.storeCheckpoint(store, formatVersion);
            }
            digests.add(readDigest(files));
        }
        return digests;
    }

    private static void convert(MemoryFileSystem files, RecordedHistory history) {
        convert(files, history, new InventoryMigration(files));
    }

    private static void convert(MemoryFileSystem files, RecordedHistory history, Migration migration) {
        if (migration.getDamage() != null) {
            throw migration.getDamage();
        }
        try (CheckpointStore store = CheckpointStore.open(files, StoreSettings.DEFAULT, Runnable::run);
                Conversion conversion = migration.startConversion()) {
            List<LogEntry> entries = history.entries();
            entries.subList((int) migration.getPoint().index(), entries.size()).forEach(conversion::replayEntry);
            conversion.storeCheckpoint(store, FormatVersion.CURRENT);
        }
        migration.deleteFiles();
    }

    private static void assertAnswers(MemoryFileSystem files, RecordedHistory history) {
        inspectState(files, (engine, point) -> {
            assertThat(point.index()).isEqualTo(history.entries().size());
            for (Probe probe : history.probes()) {
                ByteWriter result = new ByteWriter();
                if (!probe.isCommand()) {
                    engine.executeRead(probe.request(), 0, point.logTime(), result);
                } else if (namesAffectedBooking(probe.expectedResult())) {
                    continue;
                } else {
                    engine.executeCommand(probe.request(), 0, point.logTime(), result);
                }
                assertThat(result.finish()).as("%s %s", history, probe).isEqualTo(probe.expectedResult());
            }
        });
    }

    private static boolean namesAffectedBooking(byte[] result) {
        ByteReader reader = new ByteReader(result);
        return ResultCode.read(reader) == ResultCode.EXECUTED
                && !reader.readBoolean()
                && reader.readEnum(Cause.values()) == Cause.BOOKED_SEAT_AFFECTED;
    }

    private static void inspectState(MemoryFileSystem files, BiConsumer<SynchronousEngine, LogPoint> inspector) {
        try (CheckpointStore store = CheckpointStore.open(files, StoreSettings.DEFAULT, Runnable::run);
                Checkpoint checkpoint = store.acquire();
                FileDetailsStore details = new FileDetailsStore(store, checkpoint, Runnable::run, _ -> {});
                SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create(), details)) {
            ByteWriter buffer = new ByteWriter();
            for (int number = 0; number < Partition.COUNT; number++) {
                CheckpointLoader.loadPartition(
                        checkpoint.getImage(number), engine.getState().getPartition(number), buffer);
            }
            engine.setPosition(checkpoint.getPoint().position());
            inspector.accept(engine, checkpoint.getPoint());
        }
    }

    private static void listDetailsIds(
            SynchronousEngine engine, LogPoint point, Map<List<Object>, List<Long>> idsByBooking) {
        forEachShare(engine, point, (_, booking) -> {
            if (booking.getDetailsLength() > 0) {
                List<Long> keys = booking.listReferenceKeys().stream()
                        .map(BookingReference.Key::segmentKey)
                        .sorted()
                        .toList();
                List<Object> identity = List.of(booking.getId(), keys);
                idsByBooking.computeIfAbsent(identity, _ -> new ArrayList<>()).add(booking.getDetailsId());
            }
        });
    }

    /** Returns a command with the id of each stored hold. */
    private static List<Command.Hold> listHolds(SynchronousEngine engine, LogPoint point) {
        List<Command.Hold> holds = new ArrayList<>();
        forEachShare(engine, point, (departure, booking) -> {
            if (booking.isHeld()) {
                DepartureId id = departure.getHeader().decodeDefinition().id();
                holds.add(new Command.Hold(booking.getId(), List.of(new LineRequest.BestAvailable(id, 0, 1, 0, 1))));
            }
        });
        return holds;
    }

    private static void forEachShare(
            SynchronousEngine engine, LogPoint point, BiConsumer<StoredDeparture, BookingDraft> consumer) {
        StoredDeparture departure = new StoredDeparture();
        BookingDraft booking = new BookingDraft();
        for (int number = 0; number < Partition.COUNT; number++) {
            engine.getState().getPartition(number).forEachSegment(segment -> {
                departure.bind(segment, point.logTime(), FormatVersion.CURRENT);
                departure.getBookings().forEachShare(share -> {
                    departure.getBookings().read(share, booking);
                    consumer.accept(departure, booking);
                });
            });
        }
    }

    private static long readDigest(MemoryFileSystem files) {
        try (CheckpointStore store = CheckpointStore.open(files, StoreSettings.DEFAULT, Runnable::run);
                Checkpoint checkpoint = store.acquire()) {
            return checkpoint.getDigest();
        }
    }

    /** Returns a directory of version 2 with the first checkpoint and the whole log. */
    private static MemoryFileSystem createOldDirectory(RecordedHistory history, long commitIndex) {
        MemoryFileSystem files = new MemoryFileSystem(1);
        ReplicaStorage.format(files, IDENTITY);
        try (Log log = Log.open(files, LogSettings.DEFAULT, LogPoint.ORIGIN).log()) {
            ArrayDeque<Runnable> tasks = new ArrayDeque<>();
            log.start(tasks::add, tasks::add, _ -> {});
            log.append(1, history.entries(), commitIndex);
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
        MemoryFileSystem checkpoint = history.copyCheckpoint(0);
        checkpoint.listFiles().forEach(name -> files.replaceFile(name, checkpoint.readFile(name)));
        byte[] identity = files.readFile("identity");
        Bytes.putInt(identity, Integer.BYTES, 2);
        CRC32C checksum = new CRC32C();
        checksum.update(identity, 0, identity.length - Integer.BYTES);
        Bytes.putInt(identity, identity.length - Integer.BYTES, (int) checksum.getValue());
        files.replaceFile("identity", identity);
        return files;
    }

    private static ReplicaStorage openStorage(MemoryFileSystem files, int maxTableBytes) {
        ReplicaSettings settings =
                ReplicaSettings.create(EngineSettings.DEFAULT.scheduler(), 1, RouteChoice.AUTO, 1 << 20, 1 << 30);
        return ReplicaStorage.open(
                files,
                IDENTITY,
                settings,
                InventoryStateMachine::create,
                Runnable::run,
                _ -> new InventoryMigration(files, maxTableBytes));
    }

    private static Map<String, ByteBuffer> readContent(MemoryFileSystem files) {
        Map<String, ByteBuffer> content = new HashMap<>();
        files.listFiles().forEach(name -> content.put(name, ByteBuffer.wrap(files.readFile(name))));
        return content;
    }
}
