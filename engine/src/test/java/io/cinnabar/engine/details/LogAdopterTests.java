package io.cinnabar.engine.details;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.GuardedFileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.PinnedFileSystem;
import io.cinnabar.storage.file.RuntimeDirectory;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogAdopterTests {
    private static final StoreSettings SETTINGS = new StoreSettings(1 << 20, 4096, 32 << 10, 100, 200);
    private static final LogSettings LOG_SETTINGS = new LogSettings(256 << 10, 256 << 10, 1 << 20);
    private static final int COMMANDS_PER_ENTRY = 4;

    /** This many entries fill the log's retention about twice. */
    private static final int ENTRY_COUNT = 500;

    private final MemoryFileSystem disk = new MemoryFileSystem(1);

    @Test
    void detailsAreWrittenOnceAndOutlastTheLogAndAPowerLoss() {
        long lastId;
        try (Node node = new Node(disk)) {
            node.executeEntries(ENTRY_COUNT);
            lastId = node.lastId;
            assertThat(node.log.getFirstIndex()).isGreaterThan(ENTRY_COUNT / 4);
            long copiedBytes = disk.listFiles().stream()
                    .filter(name -> name.endsWith(".details"))
                    .mapToLong(name -> disk.readFile(name).length)
                    .sum();
            assertThat(copiedBytes).isLessThan(node.details.getAppendedBytes() / 3);
        }
        disk.losePower();

        assertStored(disk, LongStream.rangeClosed(1, lastId).toArray());
    }

    @Test
    void logRecyclesAFileOnceItsLiveDetailsHaveMoved() {
        try (Node node = new Node(disk)) {
            node.executeEntries(100);
            String firstName = listLinkNames(disk).getFirst();
            long inode = disk.getIdentity(firstName).inode();
            long[] liveIds = LongStream.rangeClosed(1, node.lastId)
                    .filter(id -> id % 4 == 0)
                    .toArray();

            node.collectAllBut(id -> id % 4 == 0);
            assertThat(disk.exists(firstName)).isFalse();
            long formerIndex = node.lastIndex;
            node.adopter.setEnabled(false);
            node.executeEntries(ENTRY_COUNT);

            assertThat(node.log.getFirstIndex()).isGreaterThan(formerIndex);
            assertThat(Log.listFileNames(disk))
                    .anyMatch(name -> disk.getIdentity(name).inode() == inode);
            assertStored(disk.copySyncedData(), liveIds);
        }
    }

    @Test
    void backupKeepsReadingWhatTheReplicaHasCollected(@TempDir Path directory) {
        FileSystem files = new DiskFileSystem(directory);
        try (Node node = new Node(files);
                PinnedFileSystem pins = new PinnedFileSystem(directory)) {
            node.executeEntries(100);
            long[] ids = LongStream.rangeClosed(1, node.lastId).toArray();
            assertThat(listLinkNames(files)).isNotEmpty();
            assertThat(files.listFiles()).allMatch(pins::tryPinFile);

            node.collectAllBut(_ -> false);
            node.executeEntries(ENTRY_COUNT);

            assertStored(pins, ids);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherProgramDeletesEitherName(boolean isLogName, @TempDir Path directory) throws IOException {
        Path data = directory.resolve("data");
        FileSystem files = new GuardedFileSystem(
                new DiskFileSystem(data), new RuntimeDirectory(directory), CheckpointStore::isDataFile);
        try (var _ = files.lock("lock");
                Node node = new Node(files)) {
            node.executeEntries(90);
            for (String name : isLogName ? Log.listFileNames(files) : listLinkNames(files)) {
                Files.delete(data.resolve(name));
            }
            assertThat(files.restoreLostFiles(_ -> true)).isPositive();
            node.executeEntries(ENTRY_COUNT);

            assertStored(
                    new DiskFileSystem(data),
                    LongStream.rangeClosed(1, node.lastId).toArray());
        }
    }

    @Test
    void purgeLeavesNoByteOfErasedDetails() {
        try (Node node = new Node(disk)) {
            node.executeEntries(100);
            long lastErasedId = node.lastId;
            node.log.expireFiles();
            node.store.expireFiles();
            for (int count = 0; count < 10 && (node.log.hasExpiredFiles() || node.store.hasExpiredFiles()); count++) {
                node.executeEntries(50);
                node.collectAllBut(id -> id > lastErasedId);
            }

            assertThat(node.log.hasExpiredFiles() || node.store.hasExpiredFiles())
                    .isFalse();
            assertThat(listLinkNames(disk)).isNotEmpty();
            // A sector's trailer splits only some of the prefixes.
            for (long id = 1; id <= lastErasedId; id += 7) {
                byte[] prefix = Arrays.copyOf(createDetails(id), 16);
                assertThat(disk.listFiles())
                        .allMatch(name -> new PayloadSearch(disk.readFile(name), null).findDetails(prefix, 0, 16) < 0);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedOrMissingLogFileIsDamageOfDetails(boolean isMissing) {
        try (Node node = new Node(disk)) {
            node.executeEntries(100);
        }
        String name = listLinkNames(disk).getFirst();
        if (isMissing) {
            disk.delete(name);
        } else {
            for (int offset = 100_000; offset < 104_000; offset += 200) {
                disk.flipBit(name, 8L * offset);
            }
            CheckpointStore.markSuspect(disk);
        }

        try (CheckpointStore store = CheckpointStore.openWithDamagedDetails(disk, SETTINGS, Runnable::run);
                Checkpoint checkpoint = store.acquire()) {
            assertThat(store.getDamage()).isNull();
            assertThat(store.findDetailsDamage()).hasMessageContaining(name);
            assertThat(checkpoint.getDetailsRuns())
                    .anyMatch(run -> run.getFile().isDamaged());
        }
    }

    @Test
    void searchInRepetitiveBytesGivesUp() {
        byte[] details = new byte[60_000];
        details[details.length - 1] = 1;
        byte[] payload = new byte[2 << 20];
        payload[payload.length - 1] = 1;

        assertThat(new PayloadSearch(payload, null).findDetails(details, 0, details.length))
                .isEqualTo(PayloadSearch.NOT_FOUND);
    }

    private static List<String> listLinkNames(FileSystem files) {
        return files.listFiles().stream()
                .filter(name -> name.endsWith(".details-log"))
                .toList();
    }

    /** Every 50th is too short to be searched for. */
    private static byte[] createDetails(long id) {
        SplittableRandom random = new SplittableRandom(id);
        byte[] bytes = new byte[id % 50 == 0 ? 3 : random.nextInt(100, 2000)];
        random.nextBytes(bytes);
        return bytes;
    }

    private static void assertStored(FileSystem files, long[] ids) {
        List<DamagedFileException> damages = new ArrayList<>();
        try (CheckpointStore store = CheckpointStore.open(files, SETTINGS, _ -> {});
                Checkpoint checkpoint = store.acquire();
                FileDetailsStore details = new FileDetailsStore(store, checkpoint, _ -> {}, damages::add)) {
            ByteWriter expectedRecords = new ByteWriter();
            for (long id : ids) {
                byte[] expected = createDetails(id);
                byte[] actual = new byte[expected.length];
                assertThat(details.read(id, actual, 0, actual.length)).isCompleted();
                assertThat(actual).isEqualTo(expected);
                DetailsRecords.writeHeader(
                        expectedRecords, id, expected.length, Extent.computeChecksum(expected, 0, expected.length));
                expectedRecords.writeBytes(expected);
            }
            ByteWriter records = new ByteWriter();
            assertThat(details.readRecords(ids, 0, ids.length, 1 << 30, records))
                    .isEqualTo(ids.length);
            assertThat(Arrays.equals(records.finish(), expectedRecords.finish()))
                    .isTrue();
        }
    }

    /** A log and a store of details on one disk, with every task on the calling thread. */
    private static final class Node implements AutoCloseable {
        final Log log;
        final CheckpointStore store;
        final LogAdopter adopter;
        final FileDetailsStore details;
        long lastIndex;
        long lastId;

        Node(FileSystem files) {
            Log.format(files);
            log = Log.open(files, LOG_SETTINGS, LogPoint.ORIGIN).log();
            log.start(Runnable::run, Runnable::run, _ -> {});
            store = CheckpointStore.open(files, SETTINGS, Runnable::run);
            details = new FileDetailsStore(store, Checkpoint.createEmpty(), Runnable::run, damage -> {
                throw damage;
            });
            adopter = new LogAdopter(store, log);
            adopter.setEnabled(true);
            details.setAdopter(adopter);
        }

        /** Stores a checkpoint after every 50 entries, and at the end. */
        void executeEntries(int entryCount) {
            for (int count = 1; count <= entryCount; count++) {
                executeEntry();
                if (count % 50 == 0 || count == entryCount) {
                    storeCheckpoint();
                }
            }
        }

        /** Collects the log files that are due, which are all but the newest, and the expired files. */
        void collectAllBut(LongPredicate isLive) {
            LongStream.rangeClosed(1, lastId)
                    .filter(isLive.negate())
                    .forEach(id -> details.release(id, createDetails(id).length, true, lastId));
            try (DetailsCollection collection = DetailsCollection.plan(
                    store,
                    details,
                    new DetailsCollection.MarkedState(getPoint(), 0, store.getPurgeEpoch()),
                    DetailsRun::getGarbageBytes,
                    GarbageBudget.UNLIMITED.withKeptLogBytes(1),
                    DetailsCollection.Order.BY_ID)) {
                LongStream.rangeClosed(1, lastId).filter(isLive).forEach(id -> collection.accept(id, 0));
                while (!collection.isFinished()) {
                    collection.runStep();
                }
            }
        }

        @Override
        public void close() {
            details.close();
            log.close();
            store.close();
        }

        private void executeEntry() {
            CommandBatch.Builder builder = new CommandBatch.Builder();
            for (int number = 1; number <= COMMANDS_PER_ENTRY; number++) {
                byte[] command = new ByteWriter()
                        .writeBytes(new byte[37])
                        .writeBytes(createDetails(lastId + number))
                        .finish();
                builder.add(command, 0, command.length, 1);
            }
            lastIndex++;
            log.append(
                    lastIndex,
                    List.of(new LogEntry(lastIndex, 1, 0, EntryType.COMMANDS, builder.build(1, lastIndex))),
                    lastIndex);
            details.beginEntry(lastIndex);
            for (int number = 1; number <= COMMANDS_PER_ENTRY; number++) {
                byte[] bytes = createDetails(++lastId);
                details.append(lastId, bytes, 0, bytes.length, Extent.computeChecksum(bytes, 0, bytes.length));
            }
        }

        private void storeCheckpoint() {
            try (CheckpointWriter writer = store.createWriter(Checkpoint.createEmpty(), getPoint(), 1)) {
                for (int number = 0; number < Checkpoint.PARTITION_COUNT; number++) {
                    writer.begin(number, false);
                    writer.finish(number, 0, 0);
                }
                details.addTo(writer);
                assertThat(writer.commit(0)).isTrue();
            }
            log.discardBefore(lastIndex, Long.MAX_VALUE);
        }

        private LogPoint getPoint() {
            return new LogPoint(lastIndex, 1, 0, lastId);
        }
    }
}
