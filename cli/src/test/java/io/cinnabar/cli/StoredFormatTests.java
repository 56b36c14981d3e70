package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.backup.BackupProgress;
import io.cinnabar.backup.BackupReader;
import io.cinnabar.backup.OnlineBackup;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.feed.CursorException;
import io.cinnabar.client.feed.EventFeed;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.migration.ConvertingBackupReader;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.config.ReplicaReplacer;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Extent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every release must open what each earlier one stored. A released fixture is never changed.
 * {@code bin/record-fixtures} records that of the current {@link FormatVersion}.
 */
class StoredFormatTests {
    private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures");
    private static final BackupProgress NO_PROGRESS = (doneBytes, totalBytes) -> {};
    private static final int CHECKPOINTED_COUNT = 20;
    private static final int LOGGED_COUNT = 30;

    @TempDir
    Path root;

    static List<Path> listFixtures() throws IOException {
        return FixtureArchives.listArchives(FIXTURE_DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void releasedDataDirectoryAndBackupOpen(Path fixture) throws IOException {
        assertOpens(fixture);
    }

    @Test
    void currentDataDirectoryAndBackupOpen() throws IOException, InterruptedException {
        Path fixture = FixtureArchives.resolveCurrentArchive(FIXTURE_DIRECTORY, root);
        writeFixture(fixture);
        assertOpens(fixture);
    }

    @Test
    void backupOfALaterReleaseIsRefusedAsSuchAndADamagedVersionAsDamage() throws IOException {
        Path backup = unpack(FIXTURE_DIRECTORY.resolve("0.2.0.zip")).resolve("backup");
        byte[] bytes = Files.readAllBytes(backup);
        Bytes.putShort(bytes, Long.BYTES, 99);
        Files.write(backup, bytes);

        assertThatThrownBy(() -> ConvertingBackupReader.verify(backup, NO_PROGRESS))
                .hasMessageContainingAll("damaged", "version=99");

        int checksumOffset = 88;
        Bytes.putInt(bytes, checksumOffset, Extent.computeChecksum(bytes, 0, checksumOffset));
        Files.write(backup, bytes);

        assertThatThrownBy(() -> ConvertingBackupReader.verify(backup, NO_PROGRESS))
                .hasMessageContainingAll("needs a later release", "version=99")
                .hasMessageNotContaining("damaged");
    }

    @Test
    void feedHasAGapForReplayedSalesThatRecordedNoEvents() throws IOException {
        Path directory = unpack(FIXTURE_DIRECTORY.resolve("0.2.0.zip"));
        ReplicaReplacer.replace(
                directory, 1, EmbeddedCluster.findFreeAddresses(1).getFirst(), root.resolve("unused"));
        LogPoint checkpoint =
                BackupReader.verify(directory.resolve("backup"), NO_PROGRESS).point();
        EventCursor beforeLoggedSales = EventCursor.createAfterEntry(checkpoint.index(), checkpoint.logTime());
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            SoldSeats.sell(client, LOGGED_COUNT, LOGGED_COUNT + 4);
            EventFeed feed = new EventFeed(client);

            assertThatThrownBy(() ->
                            feed.readPage(beforeLoggedSales, 100, Duration.ZERO).join())
                    .hasCauseInstanceOf(CursorException.class)
                    .hasMessageContaining("no longer retained");
            assertThat(feed.readPage(feed.findOldestCursor().join(), 100, Duration.ZERO)
                            .join()
                            .events())
                    .filteredOn(event -> event.type().isAboutBooking())
                    .hasSize(4);
        }
    }

    private void assertOpens(Path fixture) throws IOException {
        LocalDate serviceDate =
                fixture.getFileName().toString().startsWith("0.1.") ? LocalDate.of(2030, 6, 1) : SoldSeats.SERVICE_DATE;
        Path directory = unpack(fixture);
        ReplicaAddress address = EmbeddedCluster.findFreeAddresses(1).getFirst();
        ReplicaReplacer.replace(directory, 1, address, root.resolve("unused"));
        if (fixture.getFileName().toString().startsWith("0.1.")) {
            Invocation.run("migrate", directory.resolve("replica-1").toString(), "--retries-ended")
                    .assertExitCode(0);
        }
        assertServes(directory, serviceDate, LOGGED_COUNT);

        Path restored = root.resolve("restored");
        ClusterFormatter.format(
                restored,
                EmbeddedCluster.findFreeAddresses(1),
                false,
                (replicaId, dataDirectory) ->
                        ConvertingBackupReader.restore(directory.resolve("backup"), dataDirectory, NO_PROGRESS));
        assertServes(restored, serviceDate, CHECKPOINTED_COUNT);
    }

    private static void assertServes(Path directory, LocalDate serviceDate, int bookingCount) throws IOException {
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            SoldSeats.assertSoldExactly(client, serviceDate, 0, bookingCount);
            SoldSeats.sell(client, bookingCount, bookingCount + 4);
            SoldSeats.assertSoldExactly(client, SoldSeats.SERVICE_DATE, bookingCount, bookingCount + 4);
        }
    }

    /** Stores one replica with a checkpoint and later commands in its log, and a backup of that checkpoint. */
    private void writeFixture(Path fixture) throws IOException, InterruptedException {
        Path directory = root.resolve("source");
        UUID clusterId = ClusterFormatter.format(directory, EmbeddedCluster.findFreeAddresses(1), false)
                .clusterId();
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            SoldSeats.sell(client, 0, CHECKPOINTED_COUNT);
            new OnlineBackup(clusterId, true, 1, directory.resolve("replica-1/data"))
                    .copyNewCheckpoint(
                            new ClusterAdministrator(client, Duration.ofMinutes(1)),
                            directory.resolve("backup"),
                            NO_PROGRESS);
            SoldSeats.sell(client, CHECKPOINTED_COUNT, LOGGED_COUNT);
        }
        FixtureArchives.packDirectory(directory, fixture);
    }

    private Path unpack(Path fixture) throws IOException {
        return FixtureArchives.unpackArchive(fixture, root.resolve("unpacked"));
    }
}
