package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.backup.BackupHeader;
import io.cinnabar.backup.BackupProgress;
import io.cinnabar.backup.BackupReader;
import io.cinnabar.backup.OnlineBackup;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.log.OpenedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup has the sales that it claims to have. */
class BackupCompletenessTests {
    private static final BackupProgress NO_PROGRESS = (doneBytes, totalBytes) -> {};
    private static final UUID CLUSTER_ID = new UUID(1, 2);

    @TempDir
    Path root;

    @Test
    void onlineBackupRefusesAnOutdatedDirectory() throws IOException, InterruptedException {
        Path file = root.resolve("backup");
        try (EmbeddedCluster cluster = startReplica();
                CinnabarClient client = cluster.connect()) {
            ClusterAdministrator administrator = new ClusterAdministrator(client, Duration.ofMinutes(1));
            SoldSeats.sell(client, 0, 4);
            assertThat(administrator.storeCheckpoint()).isEmpty();
            Path copy = root.resolve("copy");
            copyCheckpoint(copy);
            SoldSeats.sell(client, 4, 8);

            assertThatThrownBy(() -> new OnlineBackup(CLUSTER_ID, true, 1, copy)
                            .copyNewCheckpoint(administrator, file, NO_PROGRESS))
                    .hasMessageContaining("is not the one that replicaId=1 runs on");
        }
        assertThat(file).doesNotExist();
    }

    @Test
    void storedBackupClaimsNoTimeOfAnUncommittedEntry() throws IOException {
        try (EmbeddedCluster cluster = startReplica();
                CinnabarClient client = cluster.connect()) {
            SoldSeats.sell(client, 0, 4);
        }
        OpenedLog opened = Log.open(new DiskFileSystem(getDataDirectory()), LogSettings.DEFAULT, LogPoint.ORIGIN);
        long lateTime = opened.committedLogTime() + Duration.ofHours(1).toMillis();
        try (Log log = opened.log()) {
            ArrayDeque<Runnable> tasks = new ArrayDeque<>();
            log.start(tasks::add, tasks::add, _ -> {});
            LogEntry entry = new LogEntry(
                    opened.getLastIndex() + 1, opened.committedTerm(), lateTime, EntryType.TIME, new byte[0]);
            log.append(1, List.of(entry), opened.committedIndex());
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
        Path file = root.resolve("backup");

        new OnlineBackup(CLUSTER_ID, true, 1, getDataDirectory()).copyStoredCheckpoint(file, NO_PROGRESS);

        BackupHeader header = BackupReader.verify(file, NO_PROGRESS);
        assertThat(header.point().logTime()).isEqualTo(lateTime);
        assertThat(header.completeLogTime()).isEqualTo(opened.committedLogTime());
    }

    @Test
    void storedBackupRefusesADivergedCheckpoint() throws IOException, InterruptedException {
        try (EmbeddedCluster cluster = startReplica();
                CinnabarClient client = cluster.connect()) {
            SoldSeats.sell(client, 0, 4);
            assertThat(new ClusterAdministrator(client, Duration.ofMinutes(1)).storeCheckpoint())
                    .isEmpty();
        }
        try (CheckpointStore store =
                CheckpointStore.open(new DiskFileSystem(getDataDirectory()), StoreSettings.DEFAULT, Runnable::run)) {
            store.markDiverged();
        }
        Path file = root.resolve("backup");

        assertThatThrownBy(() -> new OnlineBackup(CLUSTER_ID, true, 1, getDataDirectory())
                        .copyStoredCheckpoint(file, NO_PROGRESS))
                .hasMessageContaining("differed from the majority's");
        assertThat(file).doesNotExist();
    }

    private EmbeddedCluster startReplica() throws IOException {
        ClusterFormatter.format(root.resolve("source"), EmbeddedCluster.findFreeAddresses(1), false);
        return new EmbeddedCluster(root.resolve("source"), InventoryStateMachine::create).startAll();
    }

    /** Leaves out the log, whose files a running replica creates and renames. */
    private void copyCheckpoint(Path target) throws IOException {
        Files.createDirectory(target);
        for (String name : new DiskFileSystem(getDataDirectory()).listFiles()) {
            if (name.equals(CheckpointStore.MANIFEST_NAME) || CheckpointStore.isDataFile(name)) {
                Files.copy(getDataDirectory().resolve(name), target.resolve(name));
            }
        }
    }

    private Path getDataDirectory() {
        return root.resolve("source/replica-1/data");
    }
}
