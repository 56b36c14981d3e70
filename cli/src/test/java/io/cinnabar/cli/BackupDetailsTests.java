package io.cinnabar.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.backup.BackupProgress;
import io.cinnabar.backup.BackupReader;
import io.cinnabar.backup.OnlineBackup;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.localcluster.Directories;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDetailsTests {
    private static final BackupProgress NO_PROGRESS = (doneBytes, totalBytes) -> {};
    private static final int BOOKING_COUNT = 200;
    private static final List<LineRequest> LINES =
            List.of(new LineRequest.BestAvailable(SoldSeats.getDeparture(0), 0, 1, 0, 1));

    @Test
    void backupOmitsCancelledAndReplacedDetailsAndKeepsTheRest(@TempDir Path root)
            throws IOException, InterruptedException {
        Path directory = root.resolve("source");
        Path online = root.resolve("online.backup");
        Path stored = root.resolve("stored.backup");
        UUID clusterId = ClusterFormatter.format(directory, EmbeddedCluster.findFreeAddresses(1), false)
                .clusterId();
        Command.Buy cancelled = new Command.Buy(new BookingId(1, 1), LINES, "cancelled name".getBytes(ISO_8859_1));
        BookingReference exchanged;
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            SoldSeats.sell(client, 0, BOOKING_COUNT);
            execute(client, new Command.Cancel(execute(client, cancelled)));
            exchanged = execute(client, new Command.Buy(new BookingId(1, 2), LINES, "old name".getBytes(ISO_8859_1)));
            execute(
                    client,
                    new Command.Exchange(exchanged, 1, Command.ALL_LINES, LINES, "new name".getBytes(ISO_8859_1)));

            OnlineBackup backup = new OnlineBackup(clusterId, true, 1, directory.resolve("replica-1/data"));
            backup.copyNewCheckpoint(new ClusterAdministrator(client, Duration.ofMinutes(1)), online, NO_PROGRESS);
            backup.copyStoredCheckpoint(stored, NO_PROGRESS);
        }

        for (Path file : List.of(online, stored)) {
            assertThat(Files.readString(file, ISO_8859_1))
                    .contains("new name")
                    .doesNotContain("cancelled name", "old name");
        }
        Path restored = root.resolve("restored");
        ClusterFormatter.format(
                restored,
                EmbeddedCluster.findFreeAddresses(1),
                false,
                (replicaId, dataDirectory) -> BackupReader.restore(online, dataDirectory, NO_PROGRESS));
        try (EmbeddedCluster cluster = new EmbeddedCluster(restored, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            SoldSeats.assertSoldExactly(client, BOOKING_COUNT);
            assertThat(client.submit(new Query.GetBooking(exchanged))
                            .join()
                            .getValue()
                            .details())
                    .asString(ISO_8859_1)
                    .isEqualTo("new name");
            assertThat(client.submit(cancelled).join().getRejection().cause()).isEqualTo(Rejection.Cause.BOOKING_ENDED);
        }
    }

    @Test
    void storedBackupIncludesTheLogAfterTheCheckpoint(@TempDir Path root) throws IOException, InterruptedException {
        Path directory = root.resolve("source");
        Path file = root.resolve("stored.backup");
        UUID clusterId = ClusterFormatter.format(directory, EmbeddedCluster.findFreeAddresses(1), false)
                .clusterId();
        BookingReference later;
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            SoldSeats.sell(client, 0, BOOKING_COUNT);
            BookingReference cancelled = execute(client, createBuy(1, "cancelled name"));
            BookingReference erased = execute(client, createBuy(2, "erased name"));
            execute(client, createBuy(3, "earlier name"));
            new ClusterAdministrator(client, Duration.ofMinutes(1)).storeCheckpoint();
            later = execute(client, createBuy(4, "later name"));
            execute(client, new Command.Cancel(cancelled));
            assertThat(client.submit(new Command.EraseDetails(erased, Command.ANY_VERSION))
                            .join()
                            .isAccepted())
                    .isTrue();

            new OnlineBackup(clusterId, true, 1, directory.resolve("replica-1/data"))
                    .copyStoredCheckpoint(file, NO_PROGRESS);
        }

        String content = Files.readString(file, ISO_8859_1);
        assertThat(Stream.of("cancelled name", "erased name", "earlier name", "later name")
                        .filter(content::contains))
                .containsExactly("earlier name", "later name");
        Path restored = root.resolve("restored");
        ClusterFormatter.format(
                restored,
                EmbeddedCluster.findFreeAddresses(1),
                false,
                (replicaId, dataDirectory) -> BackupReader.restore(file, dataDirectory, NO_PROGRESS));
        try (EmbeddedCluster cluster = new EmbeddedCluster(restored, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            assertThat(client.submit(new Query.GetBooking(later))
                            .join()
                            .getValue()
                            .details())
                    .asString(ISO_8859_1)
                    .isEqualTo("later name");
        }
    }

    @Test
    void storedBackupNeedsALogButNoCheckpoint(@TempDir Path root) throws IOException, InterruptedException {
        Path directory = root.resolve("source");
        Path file = root.resolve("stored.backup");
        UUID clusterId = ClusterFormatter.format(directory, EmbeddedCluster.findFreeAddresses(1), false)
                .clusterId();
        OnlineBackup backup = new OnlineBackup(clusterId, true, 1, directory.resolve("replica-1/data"));
        assertThatThrownBy(() -> backup.copyStoredCheckpoint(file, NO_PROGRESS))
                .hasMessageContaining("neither a checkpoint nor a log");
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            SoldSeats.sell(client, 0, BOOKING_COUNT);
            assertThat(backup.dataDirectory().resolve(CheckpointStore.MANIFEST_NAME))
                    .doesNotExist();
            backup.copyStoredCheckpoint(file, NO_PROGRESS);
        }

        Path restored = root.resolve("restored");
        ClusterFormatter.format(
                restored,
                EmbeddedCluster.findFreeAddresses(1),
                false,
                (replicaId, dataDirectory) -> BackupReader.restore(file, dataDirectory, NO_PROGRESS));
        try (EmbeddedCluster cluster = new EmbeddedCluster(restored, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            SoldSeats.assertSoldExactly(client, BOOKING_COUNT);
        }
    }

    @Test
    void backupDeletesTheFileOfAKilledBackupButNotOfARunningOne(@TempDir Path root)
            throws IOException, InterruptedException {
        Path directory = root.resolve("source");
        Path backups = Files.createDirectory(root.resolve("backups"));
        UUID clusterId = ClusterFormatter.format(directory, EmbeddedCluster.findFreeAddresses(1), false)
                .clusterId();
        OnlineBackup backup = new OnlineBackup(clusterId, true, 1, directory.resolve("replica-1/data"));
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            SoldSeats.sell(client, 0, 1);
            new ClusterAdministrator(client, Duration.ofMinutes(1)).storeCheckpoint();
        }
        // One JVM cannot hold two locks on a checkpoint's files.
        Directories.copy(backup.dataDirectory(), root.resolve("copy"));
        OnlineBackup other = new OnlineBackup(clusterId, true, 1, root.resolve("copy"));
        List<Path> partialFiles = new ArrayList<>();
        backup.copyStoredCheckpoint(backups.resolve("monday"), (_, _) -> {
            if (partialFiles.isEmpty()) {
                partialFiles.add(backups.toFile().listFiles()[0].toPath());
                assertThatNoException()
                        .isThrownBy(() -> other.copyStoredCheckpoint(backups.resolve("concurrent"), NO_PROGRESS));
            }
        });
        Files.move(backups.resolve("monday"), partialFiles.getFirst());
        Files.createFile(backups.resolve("download.1.partial"));

        backup.copyStoredCheckpoint(backups.resolve("tuesday"), NO_PROGRESS);

        assertThat(backups.toFile().list()).containsExactlyInAnyOrder("concurrent", "download.1.partial", "tuesday");
    }

    @Test
    void backupThatFindsDamagedDetailsHasThemRepaired(@TempDir Path root) throws IOException, InterruptedException {
        Path directory = root.resolve("source");
        Path file = root.resolve("online.backup");
        UUID clusterId = ClusterFormatter.format(directory, EmbeddedCluster.findFreeAddresses(3), false)
                .clusterId();
        OnlineBackup backup = new OnlineBackup(clusterId, true, 1, directory.resolve("replica-1/data"));
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            ClusterAdministrator administrator = new ClusterAdministrator(client, Duration.ofMinutes(1));
            SoldSeats.sell(client, 0, 1);
            execute(client, createBuy(1, "damaged name"));
            administrator.waitUntilHealthy();
            administrator.storeCheckpoint();
            for (File details : backup.dataDirectory().toFile().listFiles((_, name) -> name.endsWith(".details"))) {
                Files.writeString(
                        details.toPath(),
                        Files.readString(details.toPath(), ISO_8859_1).replace("damaged", "DAMAGED"),
                        ISO_8859_1,
                        StandardOpenOption.WRITE);
            }

            backup.copyNewCheckpoint(administrator, file, NO_PROGRESS);

            assertThat(administrator.getStatuses().getFirst().status().repairCount())
                    .isEqualTo(1);
        }
        assertThat(Files.readString(file, ISO_8859_1)).contains("damaged name");
    }

    private static Command.Buy createBuy(int id, String details) {
        return new Command.Buy(new BookingId(1, id), LINES, details.getBytes(ISO_8859_1));
    }

    private static BookingReference execute(CinnabarClient client, Command.BookingCommand command) {
        return client.submit(command).join().getValue().reference();
    }
}
