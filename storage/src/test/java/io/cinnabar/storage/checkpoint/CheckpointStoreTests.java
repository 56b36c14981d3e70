package io.cinnabar.storage.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.storage.file.StorageException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store treats chunks as opaque, so these are texts. */
class CheckpointStoreTests {
    private final MemoryFileSystem disk = new MemoryFileSystem(1);
    private final CheckpointStore store = openStore(disk);

    @Test
    void newStoreIsEmptyAndIgnoresOtherFiles() {
        List<String> names = List.of("checkpoint-01.lines", "checkpoint-1.data", "checkpoint.manifest");
        names.forEach(name -> disk.replaceFile(name, new byte[1]));
        CheckpointStore reopened = openStore(disk);
        assertThat(reopened.getPoint()).isEqualTo(LogPoint.ORIGIN);
        assertThat(reopened.getDamage()).isNull();
        assertThat(disk.listFiles()).isEqualTo(names);
    }

    @Test
    void chainsReadBackFromARealDirectory(@TempDir Path directory) {
        String longText = "x".repeat(1_300_001);
        try (CheckpointStore diskStore = openStore(new DiskFileSystem(directory))) {
            commit(diskStore, 1, false, longText);
            commit(diskStore, 2, true, "delta");
        }
        try (CheckpointStore reopened = openStore(new DiskFileSystem(directory));
                Checkpoint checkpoint = reopened.acquire()) {
            assertThat(readChain(checkpoint, 0)).containsExactly("1:" + longText, "2:delta");
        }
    }

    @Test
    void readerStaysValidAcrossCommitsAndThenFreesItsFiles() {
        commit(store, 1, false, "first");
        try (Checkpoint first = store.acquire()) {
            commit(store, 2, false, "second");
            assertThat(readChain(first, 0)).containsExactly("1:first");
        }
        assertThat(disk.listFiles()).containsExactly("checkpoint-2.lines", CheckpointStore.MANIFEST_NAME);
        assertThat(store.getDiskBytes()).isEqualTo(FileSystem.BLOCK_BYTES);
    }

    @Test
    void closedWriterRemovesItsFilesAndRefusesToCommit() {
        CheckpointWriter writer = createWriter(store, 1);
        writePartition(writer, 0, false, "abandoned");
        writer.close();
        assertThat(writer.commit(0)).isFalse();
        assertThat(disk.listFiles()).isEmpty();
    }

    @Test
    void commitRefusesAnUnfinishedPartitionAndAnOutdatedPoint() {
        try (CheckpointWriter writer = createWriter(store, 1)) {
            writePartition(writer, 0, false, "outdated");
            assertThatThrownBy(() -> writer.commit(0)).hasMessageContaining("partitionNumber=1");
            commit(store, 2, false, "newer");
            finishOtherPartitions(writer);
            assertThat(writer.commit(0)).isFalse();
        }
        assertThat(store.getPoint().index()).isEqualTo(2);
    }

    @Test
    void savedProgressHasTheFinishedPartitionsAfterPowerLoss() {
        commit(store, 1, false, "base");
        try (CheckpointWriter writer = createWriter(store, 5)) {
            writePartition(writer, 0, false, "rejected");
            writePartition(writer, 0, true, "delta");
            writer.begin(1, true);
            writer.addChunk(1, new byte[1], 0, 1);
            writer.saveProgress(writer.getPoint());
        }
        disk.losePower();
        CheckpointStore reopened = openStore(disk);
        assertThat(reopened.getPoint().index()).isEqualTo(1);
        try (Checkpoint base = reopened.acquireReusable()) {
            assertThat(readChain(base, 0)).containsExactly("1:base", "5:delta");
            assertThat(base.getImage(0).index()).isEqualTo(5);
            assertThat(base.getImage(1)).isEqualTo(new StoredImage(1, 0, 0, List.of()));
        }
        commit(reopened, 7, true, "last");
        assertThat(disk.listFiles()).doesNotContain(CheckpointStore.PROGRESS_NAME);
    }

    @Test
    void savedProgressIsNoBaseForTheStateOfAnotherHistory() {
        commit(store, 1, false, "base");
        try (CheckpointWriter writer = createWriter(store, 5)) {
            writePartition(writer, 0, true, "saved");
            writer.saveProgress(writer.getPoint());
        }
        try (Checkpoint sameTerm = store.acquireBase(new LogPoint(9, 1, 0, 9), point -> point.term() == 1);
                Checkpoint laterTerm = store.acquireBase(new LogPoint(9, 2, 0, 9), point -> point.term() == 2);
                Checkpoint fewerCommands = store.acquireBase(new LogPoint(9, 1, 0, 4), point -> point.term() == 1);
                Checkpoint noCommands = store.acquireBase(new LogPoint(9, 2, 0, 0), point -> point.term() == 2)) {
            assertThat(readChain(sameTerm, 0)).containsExactly("1:base", "5:saved");
            assertThat(readChain(laterTerm, 0)).containsExactly("1:base");
            assertThat(readChain(fewerCommands, 0)).containsExactly("1:base");
            assertThat(readChain(noCommands, 0)).isEmpty();
        }
    }

    @Test
    void crashAtAnyOperationOfATransferLeavesAReadableBase() {
        commit(store, 1, false, "base");
        MemoryFileSystem.Image initialFiles = disk.copy();
        Set<List<String>> chains = new HashSet<>();
        for (int operationCount = 0; operationCount < 30; operationCount++) {
            disk.restore(initialFiles, MemoryFileSystem.RestoreMode.REPLACE_DIRECTORY);
            CheckpointStore crashing = openStore(disk);
            disk.crashAfter(operationCount);
            try {
                try (CheckpointWriter writer = createWriter(crashing, 5)) {
                    writePartition(writer, 0, true, "saved");
                    writer.saveProgress(writer.getPoint());
                }
                commit(crashing, 7, true, "last");
            } catch (SimulatedCrashException e) {
                assertThat(disk.isCrashed()).isTrue();
            }
            disk.losePower();
            CheckpointStore reopened = openStore(disk);
            assertThat(reopened.getDamage()).isNull();
            try (Checkpoint base = reopened.acquireReusable()) {
                assertThat(base.getPoint().index())
                        .isGreaterThanOrEqualTo(reopened.getPoint().index());
                chains.add(readChain(base, 0));
            }
        }
        assertThat(chains)
                .containsExactlyInAnyOrder(
                        List.of("1:base"), List.of("1:base", "5:saved"), List.of("1:base", "5:saved", "7:last"));
    }

    @Test
    void progressThatSurvivedALaterCommitIsDiscarded() {
        try (CheckpointWriter writer = createWriter(store, 5)) {
            writer.saveProgress(writer.getPoint());
        }
        byte[] progress = disk.readFile(CheckpointStore.PROGRESS_NAME);
        commit(store, 7, false, "last");
        disk.replaceFile(CheckpointStore.PROGRESS_NAME, progress);
        try (Checkpoint base = openStore(disk).acquireReusable()) {
            assertThat(readChain(base, 0)).containsExactly("7:last");
        }
    }

    @Test
    void chunksThatAFailedSyncMayHaveLostAreNeverCommitted() {
        try (CheckpointWriter writer = createWriter(store, 1)) {
            writePartition(writer, 0, false, "lost");
            finishOtherPartitions(writer);
            disk.failNextSync("checkpoint-");
            assertThatThrownBy(() -> writer.saveProgress(writer.getPoint())).isInstanceOf(StorageException.class);
            assertThatThrownBy(() -> writer.commit(0)).hasMessageContaining("an earlier sync");
        }
    }

    @Test
    void truncatedFileIsDamage() {
        commit(store, 1, false, "truncated");
        try (FileHandle file = disk.open("checkpoint-1.lines");
                Checkpoint checkpoint = store.acquire()) {
            file.truncate(4);
            assertThatThrownBy(() -> readChain(checkpoint, 0)).isInstanceOf(DamagedFileException.class);
        }
        try (Checkpoint base = store.acquireReusable()) {
            assertThat(base.getImage(0)).isEqualTo(StoredImage.NONE);
        }
    }

    private static CheckpointStore openStore(FileSystem fileSystem) {
        return CheckpointStore.open(fileSystem, StoreSettings.TINY, Runnable::run);
    }

    private static CheckpointWriter createWriter(CheckpointStore target, long index) {
        try (Checkpoint base = target.acquireReusable()) {
            return target.createWriter(base, new LogPoint(index, 1, 0, index), 1);
        }
    }

    private static void writePartition(CheckpointWriter writer, int partitionNumber, boolean isDelta, String text) {
        writer.begin(partitionNumber, isDelta);
        writer.addChunk(partitionNumber, text.getBytes(UTF_8), 0, text.length());
        writer.finish(partitionNumber, 0, 0);
    }

    private static void finishOtherPartitions(CheckpointWriter writer) {
        for (int number = 1; number < Checkpoint.PARTITION_COUNT; number++) {
            writePartition(writer, number, false, "");
        }
    }

    private static void commit(CheckpointStore target, long index, boolean isDelta, String text) {
        try (CheckpointWriter writer = createWriter(target, index)) {
            writePartition(writer, 0, isDelta, text);
            finishOtherPartitions(writer);
            assertThat(writer.commit(0)).isTrue();
        }
    }

    private static List<String> readChain(Checkpoint checkpoint, int partitionNumber) {
        List<String> texts = new ArrayList<>();
        for (StoredImage.Chunk chunk : checkpoint.getImage(partitionNumber).chunks()) {
            ByteWriter buffer = new ByteWriter();
            chunk.extent().read(buffer);
            texts.add(chunk.index() + ":" + new String(buffer.finish(), UTF_8));
        }
        return texts;
    }
}
