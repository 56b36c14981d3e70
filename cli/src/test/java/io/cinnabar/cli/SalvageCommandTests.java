package io.cinnabar.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.localcluster.Directories;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three stopped replicas, each with a checkpoint of 20 bookings and a log of all 30. */
class SalvageCommandTests {
    private static final int BOOKING_COUNT = 30;

    @TempDir
    static Path original;

    @TempDir
    Path root;

    @BeforeAll
    static void sellSeats() throws IOException {
        ClusterFormatter.format(original, EmbeddedCluster.findFreeAddresses(3), false);
        try (EmbeddedCluster cluster = new EmbeddedCluster(original, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            String clientFile = cluster.getClientPropertiesFile().toString();
            Invocation.run("status", "--wait", "--client", clientFile).assertExitCode(0);
            SoldSeats.sell(client, 0, 20);
            Invocation.run("checkpoint", "--client", clientFile).assertExitCode(0);
            SoldSeats.sell(client, 20, BOOKING_COUNT);
            Invocation.run("verify", "digests", "--client", clientFile).assertExitCode(0);
        }
    }

    @BeforeEach
    void copyCluster() throws IOException {
        Directories.copy(original, root);
    }

    @Test
    void logsThatCoverEachOthersDamageAreMergedAndLeftUnchanged() throws IOException {
        damageBooking("replica-1", "log-", 22);
        damageBooking("replica-1", "log-", 28);
        damageBooking("replica-2", "log-", 25);
        Map<Path, String> contents = DirectoryContents.readFiles(root);

        Invocation force =
                Invocation.run("force-vote", root.resolve("replica-1").toString(), "--accept-data-loss");
        runSalvage("replica-1", "replica-2/data").assertExitCode(0);

        assertThat(force.assertExitCode(1).err()).contains("cinnabar salvage");
        assertThat(DirectoryContents.readFiles(root))
                .containsAllEntriesOf(contents)
                .hasSize(contents.size() + 1);
        inspectBackup(client -> SoldSeats.assertSoldExactly(client, BOOKING_COUNT));
    }

    @Test
    void entryThatNoLogHasEndsTheBackupOnlyAfterAConfirmation() throws IOException {
        damageBooking("replica-1", "log-", 25);
        damageBooking("replica-2", "log-", 25);

        assertThat(runSalvage("replica-1", "replica-2").assertExitCode(1).err())
                .contains("lost: ", "entries with index=", "--accept-data-loss");
        assertThat(root.resolve("backup")).doesNotExist();

        runSalvage("replica-1", "replica-2", "--accept-data-loss").assertExitCode(0);
        inspectBackup(client -> SoldSeats.assertSoldExactly(client, 25));
    }

    @Test
    void logWithAGapKeepsTheSalesBeforeItsSkip() throws IOException {
        DiskFileSystem disk = new DiskFileSystem(root.resolve("replica-1/data"));
        try (Log log = Log.open(disk, LogSettings.DEFAULT, LogPoint.ORIGIN).log()) {
            log.skip(1, new SkipPoint(1_000_000, 100, System.currentTimeMillis()));
            log.start(Runnable::run, Runnable::run, _ -> {});
        }

        assertThat(runSalvage("replica-1", "--accept-data-loss")
                        .assertExitCode(0)
                        .err())
                .contains("..1000000");

        inspectBackup(client -> {
            SoldSeats.assertSoldExactly(client, BOOKING_COUNT);
            SoldSeats.sell(client, BOOKING_COUNT, BOOKING_COUNT + 2);
        });
    }

    @Test
    void detailsComeFromAnyIntactCheckpointOrFromTheLog() throws IOException {
        for (int replicaId = 1; replicaId <= 3; replicaId++) {
            String name = "replica-" + replicaId;
            damageBooking(name, ".details", 10);
            damageBooking(name, ".details", 11 + replicaId);
            Files.createFile(root.resolve(name).resolve("data/checkpoint.verify"));
        }

        runSalvage("replica-1", "replica-2", "replica-3").assertExitCode(0);

        inspectBackup(client -> SoldSeats.assertSoldExactly(client, BOOKING_COUNT));
    }

    @Test
    void bookingWithoutAnyIntactDetailsIsReportedAndKeepsItsSeat() throws IOException {
        for (String name : List.of("replica-1", "replica-2")) {
            damageBooking(name, ".details", 10);
            for (int number = 10; number <= 12; number++) {
                damageBooking(name, "log-", number);
            }
        }
        damageBooking("replica-1", ".details", 11);
        damageBooking("replica-2", ".details", 12);

        String report = runSalvage("replica-1", "replica-2").assertExitCode(1).err();
        runSalvage("replica-1", "replica-2", "--accept-data-loss").assertExitCode(0);

        inspectBackup(client -> {
            Booking booking = client.submit(new Query.GetBooking(new BookingId(7, 10), SoldSeats.getDeparture(10)))
                    .join()
                    .getValue();
            assertThat(booking.details()).isEmpty();
            assertThat(booking.lines()).hasSize(1);
            assertThat(report)
                    .containsOnlyOnce("lost: ")
                    .contains(booking.reference().toString());
            SoldSeats.assertSoldExactly(client, SoldSeats.SERVICE_DATE, 11, BOOKING_COUNT);
        });
    }

    @Test
    void directoryWhoseConfigurationIsAReadersIsAccepted() throws IOException {
        Path configuration = root.resolve("replica-1").resolve(ClusterFormatter.CONFIGURATION_FILE);
        String settings = Files.readString(configuration);
        assertThat(settings).contains("replica-id=1");
        Files.writeString(configuration, settings.replace("replica-id=1", "reader=1"));

        runSalvage("replica-1").assertExitCode(0);

        inspectBackup(client -> SoldSeats.assertSoldExactly(client, BOOKING_COUNT));
    }

    @Test
    void wrongDirectoriesAreRefused() throws IOException {
        ClusterFormatter.format(root.resolve("other"), EmbeddedCluster.findFreeAddresses(1), false);
        Map.of(
                        "absent", "does not exist",
                        "other", "neither a log nor a checkpoint",
                        "other/replica-1", "belongs to clusterId=",
                        "replica-1/data", "is given twice")
                .forEach((name, expected) -> assertThat(
                                runSalvage("replica-1", name).assertExitCode(1).err())
                        .contains(expected));
        try (var _ = new EmbeddedCluster(root.resolve("other"), InventoryStateMachine::create).startAll()) {
            assertThat(runSalvage("other/replica-1").assertExitCode(1).err()).contains("stop its replica");
        }

        assertThat(root.resolve("absent")).doesNotExist();
        assertThat(root.resolve("backup")).doesNotExist();
    }

    private Invocation runSalvage(String... namesAndFlags) {
        List<String> arguments = new ArrayList<>(List.of("salvage", "--output", root + "/backup"));
        for (String word : namesAndFlags) {
            arguments.add(word.startsWith("--") ? word : root.resolve(word).toString());
        }
        return Invocation.run(arguments.toArray(String[]::new));
    }

    private void inspectBackup(Consumer<CinnabarClient> inspector) throws IOException {
        Path restored = root.resolve("restored");
        String address = EmbeddedCluster.findFreeAddresses(1).getFirst().toString();
        Invocation.run("restore", restored.toString(), "--from", root + "/backup", "--replicas", address)
                .assertExitCode(0);
        try (EmbeddedCluster cluster = new EmbeddedCluster(restored, InventoryStateMachine::create).startAll();
                CinnabarClient client = cluster.connect()) {
            inspector.accept(client);
        }
    }

    private void damageBooking(String replicaName, String fileNamePart, int number) throws IOException {
        String details = "passenger " + number;
        Map<Path, String> contents = DirectoryContents.readFiles(root.resolve(replicaName));
        contents.entrySet()
                .removeIf(file -> !file.getKey().getFileName().toString().contains(fileNamePart)
                        || !file.getValue().contains(details));
        assertThat(contents).isNotEmpty();
        for (Map.Entry<Path, String> file : contents.entrySet()) {
            Files.writeString(file.getKey(), file.getValue().replace(details, "PASSENGER " + number), ISO_8859_1);
        }
    }
}
