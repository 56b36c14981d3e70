package io.cinnabar.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Stop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At the restored time, Ada on train 1 and Charles on train 2 have bookings with the same id. */
class ArchiveRestoreTests {
    private static final BookingId ID = new BookingId(7, 1);

    @TempDir
    Path directory;

    private ArchiveFixture archive;
    private ArchiveRestore.End end;
    private ArchiveRestore.Outcome outcome;

    /** Restores the archive in the first argument, up to the log time in the second, into the directory in the third. */
    public static void main(String[] arguments) throws IOException {
        Path workDirectory = Path.of(arguments[2]);
        ArchiveRestore.End end = new ArchiveRestore.End(Long.MAX_VALUE, Long.parseLong(arguments[1]));
        new ArchiveRestore(Path.of(arguments[0]), end, workDirectory, false)
                .writeBackup(workDirectory.resolve("restored.backup"));
    }

    @BeforeEach
    void sellBookings() throws IOException {
        archive = new ArchiveFixture(directory.resolve("archive"));
        for (int train = 1; train <= 4; train++) {
            archive.appendCommand(new Command.LoadDeparture(createDefinition(train)));
        }
        buyBooking(ID, 1, "Ada Lovelace");
        buyBooking(ID, 2, "Charles Babbage");
        end = archive.getEnd();
    }

    @AfterEach
    void closeArchive() {
        archive.close();
    }

    @Test
    void erasureSparesABookingWithTheSameId() throws IOException {
        archive.appendCommand(createErasure(1));

        assertThat(restoreNames(false)).containsExactly("Charles");
        assertThat(outcome.erasedCount()).isOne();
    }

    @Test
    void erasureOfALaterBookingSparesTheRestoredOnes() throws IOException {
        buyBooking(ID, 3, "Grace Hopper");
        archive.appendCommand(createErasure(3));

        assertThat(restoreNames(false)).containsExactly("Ada", "Charles");
    }

    @Test
    void rejectedErasureErasesNothing() throws IOException {
        archive.appendCommand(new Command.EraseDetails(new BookingReference(ID, getDeparture(1)), 9));

        assertThat(restoreNames(false)).containsExactly("Ada", "Charles");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureFollowsExchanges(boolean isCancelled) throws IOException {
        exchangeBooking(1, 3);
        exchangeBooking(3, 4);
        if (isCancelled) {
            archive.appendCommand(
                    new Command.Cancel(new BookingReference(ID, getDeparture(4)), Command.ANY_VERSION, Set.of(0)));
        }
        archive.appendCommand(createErasure(4));

        assertThat(restoreNames(false)).containsExactly("Charles");
    }

    @Test
    void erasureReachesADepartureThatIsRetiredButNotReclaimed() throws IOException {
        DepartureDefinition definition = createDefinition(1);
        Instant retireTime = Instant.ofEpochMilli(archive.getLogTime() + 1500);
        archive.appendCommand(new Command.LoadDeparture(
                new DepartureDefinition(definition.id(), definition.stops(), definition.coaches(), null, retireTime)));
        buyBooking(new BookingId(7, 2), 3, "");
        end = archive.getEnd();
        archive.appendCommand(createErasure(1));

        assertThat(restoreNames(false)).containsExactly("Charles");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureAfterAnAcceptedGapApplies(boolean isKeyed) throws IOException {
        archive.appendSweep();
        Files.delete(archive.appendSegment());
        archive.appendCommand(
                isKeyed
                        ? KeyedCommand.Request.forBooking(ID, 1, false).createExecution(createErasure(1))
                        : createErasure(1));

        assertThatThrownBy(() -> restoreNames(false)).hasMessageContaining("--accept-gap");
        assertThat(restoreNames(true)).containsExactly("Charles");
        assertThat(outcome.gaps()).singleElement().asString().contains("after index=8", "up to index=10");
        assertThat(outcome.checkedLogTime()).isEqualTo(archive.getLogTime());
    }

    @Test
    void erasureOfABookingThatMovedInAGapErasesAllWithItsId() throws IOException {
        archive.appendSweep();
        archive.log.endSegment();
        exchangeBooking(1, 3);
        archive.appendSweep();
        Files.delete(archive.getLastSegment());
        archive.appendSegment();
        archive.writeBase();
        archive.appendCommand(createErasure(3));

        assertThat(restoreNames(true)).isEmpty();
    }

    @Test
    void damagedBaseIsReplacedByAnEarlierOne() throws IOException {
        Path base = archive.writeBase().file();
        Files.write(base, new byte[100]);
        archive.appendSweep();

        assertThat(restoreNames(false)).containsExactly("Ada", "Charles");
    }

    @Test
    void archiveWithoutItsEndMarkerIsRefused() throws IOException {
        end = ArchiveRestore.End.NONE;
        Files.delete(archive.appendSegment());
        Files.delete(archive.directory.path().resolve("archive.prom"));

        assertThatThrownBy(() -> restoreNames(false)).hasMessageContaining("archive.prom");
        assertThat(restoreNames(true)).containsExactly("Ada", "Charles");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreKeepsTlsThatWasEnabledAfterTheBase(boolean isEnabled) throws IOException {
        archive.appendSweep();
        if (isEnabled) {
            archive.appendEntryOverTls();
        }

        restoreNames(false);

        assertThat(outcome.header().isUnauthenticated()).isEqualTo(!isEnabled);
    }

    @Test
    void loadedBaseHasNoFilesThatAKillCouldLeave() throws IOException {
        Path workDirectory = Files.createDirectory(directory.resolve("work"));
        try (LoadedBase loaded = new LoadedBase(workDirectory)) {
            loaded.loadBase(archive.writeBase());

            assertThat(workDirectory).isEmptyDirectory();
        }
    }

    @Test
    void heapNeedsNoDetails() throws Exception {
        for (int number = 0; number < 1200; number++) {
            buyBooking(new BookingId(8, number), 1 + number % 4, "x".repeat(128_000));
            end = number == 600 ? archive.getEnd() : end;
        }
        Path output = directory.resolve("restore.log");
        Process restore = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../bin/jvm.options",
                        "-Xmx64m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName(),
                        archive.directory.path().toString(),
                        Long.toString(end.logTime()),
                        Files.createDirectory(directory.resolve("work")).toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();

        assertThat(restore.waitFor()).as(Files.readString(output)).isZero();
    }

    /** Returns the passengers whose details the restored backup has. */
    private List<String> restoreNames(boolean acceptsGaps) throws IOException {
        Path workDirectory = Files.createTempDirectory(directory, "work");
        Path file = workDirectory.resolve("restored.backup");
        outcome = new ArchiveRestore(archive.directory.path(), end, workDirectory, acceptsGaps).writeBackup(file);
        String content = Files.readString(file, ISO_8859_1);
        return Stream.of("Ada Lovelace", "Charles Babbage", "Grace Hopper")
                .filter(content::contains)
                .map(name -> name.substring(0, name.indexOf(' ')))
                .toList();
    }

    private void buyBooking(BookingId id, int train, String details) throws IOException {
        archive.appendCommand(new Command.Buy(id, createLines(train), details.getBytes(ISO_8859_1)));
    }

    private void exchangeBooking(int fromTrain, int toTrain) throws IOException {
        archive.appendCommand(new Command.Exchange(
                new BookingReference(ID, getDeparture(fromTrain)),
                Command.ANY_VERSION,
                Set.of(0),
                createLines(toTrain),
                null));
    }

    private static Command.EraseDetails createErasure(int train) {
        return new Command.EraseDetails(new BookingReference(ID, getDeparture(train)), Command.ANY_VERSION);
    }

    private static List<LineRequest> createLines(int train) {
        return List.of(new LineRequest.BestAvailable(getDeparture(train), 0, 1, 0, 1));
    }

    private static DepartureDefinition createDefinition(int train) {
        List<Coach> coaches = Stream.of("1", "2", "3", "4")
                .map(label -> Coach.createNumbered(label, "second", 100))
                .toList();
        return new DepartureDefinition(getDeparture(train), List.of(new Stop("A", ""), new Stop("B", "")), coaches);
    }

    private static DepartureId getDeparture(int train) {
        return new DepartureId(Integer.toString(train), LocalDate.of(2020, 9, 13));
    }
}
