package io.cinnabar.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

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
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class ConversionTests {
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
        ConvertingBackupReader.restore(
                Files.write(directory.resolve("backup"), history.backup()), restored, (_, _) -> {});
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
            convert(files, history, FormatVersion.V6, CapacityGuard.MAX_TABLE_BYTES);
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
    void detailsThatCannotBeWrittenAreNotBufferedWithoutBound() {
        StoreSettings settings = new StoreSettings(1 << 20, 1 << 20, /* runBytes= */ 1, 25, 0);
        List<String> messages = new ArrayList<>();
        for (RecordedHistory history : HISTORIES) {
            MemoryFileSystem files =
                    history.copyCheckpoint(history.checkpoints().size() - 1);
            files.setCapacityBytes(files.getUsedBytes());
            try (CheckpointStore store = CheckpointStore.open(files, settings, Runnable::run);
                    InventoryConversion conversion =
                            new InventoryConversion(new OldCheckpoint(files), CapacityGuard.MAX_TABLE_BYTES)) {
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

            assertThatThrownBy(() -> ConvertingBackupReader.verify(file, (_, _) -> {}))
                    .isInstanceOf(DamagedFileException.class);
        }
    }

    @Test
    void aFullTableNeedsNoProofWithoutLaterCommands() {
        RecordedHistory history = HISTORIES.getFirst();
        MemoryFileSystem files = history.copyCheckpoint(history.checkpoints().size() - 1);

        convert(files, history, FormatVersion.CURRENT, /* maxTableBytes= */ 1);

        assertAnswers(files, history);
    }

    private static List<Long> computeDigests(int formatVersion) {
        return HISTORIES.stream()
                .map(history -> computeDigest(history, formatVersion))
                .toList();
    }

    static long computeDigest(RecordedHistory history, int formatVersion) {
        MemoryFileSystem files = new MemoryFileSystem(1);
        convert(files, history, formatVersion, CapacityGuard.MAX_TABLE_BYTES);
        return readDigest(files);
    }

    private static void convert(MemoryFileSystem files, RecordedHistory history) {
        convert(files, history, FormatVersion.CURRENT, CapacityGuard.MAX_TABLE_BYTES);
    }

    private static void convert(MemoryFileSystem files, RecordedHistory history, int formatVersion, int maxTableBytes) {
        OldState start = files.exists(OldManifest.NAME) ? new OldCheckpoint(files) : OldState.EMPTY;
        try (CheckpointStore store = CheckpointStore.open(files, StoreSettings.DEFAULT, Runnable::run);
                InventoryConversion conversion = new InventoryConversion(start, maxTableBytes)) {
            history.entries().forEach(conversion::replayEntry);
            conversion.storeCheckpoint(store, formatVersion);
        }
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
}
