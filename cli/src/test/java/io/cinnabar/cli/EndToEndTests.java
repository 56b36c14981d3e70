package io.cinnabar.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cli.support.ExitCodes;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedRange;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The command line against a real cluster. Each test has a service date that is adjacent to no other. */
@Timeout(120)
class EndToEndTests {
    private static final String TRAIN_10 = "10,08:00:00,A,1\n10,09:00:00,B,2\n10,10:00:00,C,3\n";
    /** Calls at C twice, and has no pickup at E. */
    private static final String TRAIN_20 =
            "20,11:00:00,C,1\n20,12:00:00,D,2\n20,13:00:00,C,3\n20,14:00:00,E,4,1\n20,15:00:00,A,5\n";

    private static final AtomicInteger DAY_COUNTER = new AtomicInteger();

    @TempDir
    static Path directory;

    private static InProcessCluster cluster;

    private final LocalDate date = LocalDate.of(2096, 2, 1).plusDays(2L * DAY_COUNTER.getAndIncrement());

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new InProcessCluster(directory.resolve("cluster"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void importTimetable() throws IOException {
        assertThat(importFeed(TRAIN_10 + TRAIN_20, "--timeout 60s --reset-omitted")
                        .assertExitCode(0)
                        .getText("/created_count"))
                .isEqualTo("2");
    }

    @Test
    void journeyOverTwoTrainsReadsBackAfterAllReplicasRestart() throws IOException {
        Invocation hold = succeed("hold 10@ --from beta --count 2 --class FIRST 20@ --to D --seats 3/7,3/8");
        assertThat(hold.getText("/status")).isEqualTo("HELD");
        succeed("extend %s --for 1h".formatted(hold.getText("/reference")));
        String idAndDeparture = hold.getText("/id") + ":20@";
        succeed("purchase %s --details Zoë --expected-version 2".formatted(idAndDeparture));

        cluster.close();
        run("booking %s --timeout 200ms".formatted(idAndDeparture)).assertExitCode(ExitCodes.NOT_APPLIED);
        run("cancel %s --timeout 200ms".formatted(idAndDeparture)).assertExitCode(ExitCodes.NOT_APPLIED);
        run("cancel %s --timeout 200ms --request-id %s".formatted(idAndDeparture, UUID.randomUUID()))
                .assertExitCode(ExitCodes.OUTCOME_UNKNOWN);
        cluster.start();

        Invocation booking = succeed("booking %s --timeout 60s".formatted(idAndDeparture));
        assertThat(booking.getNode("/lines")).isEqualTo(hold.getNode("/added_lines"));
        assertThat(booking.getText("/lines/0/from/name")).isEqualTo("Bêta");
        assertThat(booking.getText("/lines/0/seats/1/travel_class")).isEqualTo("first");
        assertThat(booking.getText("/lines/1/to/code")).isEqualTo("D");
        assertThat(booking.getText("/lines/1/seats/1/seat")).isEqualTo("8");
        assertThat(Base64.getDecoder().decode(booking.getText("/details")))
                .asString(UTF_8)
                .isEqualTo("Zoë");
    }

    @Test
    void repeatWithTheSameRequestIdAppliesOnce() {
        String command = "buy 10@ --count 3 --request-id " + UUID.randomUUID();
        assertThat(succeed(command).out()).isEqualTo(succeed(command).out());
        assertThat(succeed("availability 10@").getText("/0/value/classes/1/free_seat_count"))
                .isEqualTo("357");
        assertThat(run(command + " --class first --json")
                        .assertExitCode(ExitCodes.NOT_APPLIED)
                        .getText("/failure/reason"))
                .isEqualTo("REQUEST_ID_REUSED");
        assertThat(run("buy 10@ --request-id 1-2-3-4-5").assertExitCode(2).err())
                .contains("8-4-4-4-12");
    }

    @Test
    void rejectionsNameTheirCause() {
        succeed("buy 10@ --to B --seats 1/1");
        succeed("buy 10@ --from B --seats 1/1");
        assertRejected("buy 10@ --seats 1/1", "SEAT_UNAVAILABLE");
        assertRejected("buy 10@ --seats 1/49", "SEAT_NOT_FOUND");
        assertRejected("buy 10@ --class dining", "CLASS_NOT_FOUND");
        assertRejected("buy 10@ --from C --to A", "STOP_NOT_FOUND");
        assertRejected("buy 99@", "DEPARTURE_NOT_FOUND");
        assertThat(assertRejected("buy 10@ 20@ --from E", "PICKUP_NOT_ALLOWED").getText("/rejection/line_index"))
                .isEqualTo("1");
        Invocation mixed = run("availability 99@ 10@ --json").assertExitCode(ExitCodes.REJECTED);
        assertThat(mixed.getText("/0/rejection/cause")).isEqualTo("DEPARTURE_NOT_FOUND");
        assertThat(mixed.getText("/1/value/classes/0/free_seat_count")).isEqualTo("47");
        run("buy 10@ --from A --from B").assertExitCode(2);
        run("buy 10@ --seats 1/2 --count 2").assertExitCode(2);
    }

    @Test
    void repeatedStopMeansTheShortestRangeUnlessNumbered() {
        assertThat(succeed("seats 20@ --from C --to A").getText("/from/time")).endsWith("T13:00:00Z");
        assertThat(succeed("seats 20@ --from C#1 --to A").getText("/from/time")).endsWith("T11:00:00Z");
    }

    @Test
    void bookingsCanBeExchangedErasedCancelledAndReleased() {
        String reference =
                succeed("buy 10@ --seats 1/1 20@ --seats 1/1 --details =Ada").getText("/reference");
        Invocation exchange = succeed("exchange %s 10@ --to B --seats 2/5 --lines 0".formatted(reference));
        assertThat(exchange.getText("/added_lines/0/to/code")).isEqualTo("B");
        assertThat(run("manifest 10@ --csv --details").out()).contains("\"2\",\"5\",\"standard\",\"'=Ada\"");
        assertThat(run("manifest 10@").out()).contains("2/5").doesNotContain("Ada");
        assertThat(run("seats 10@").out()).contains(" 5 X").contains("Coach 1, first: 48 of 48 seats free");

        // The first reference does not declare coach 2, so each of these follows it to the current one.
        succeed("erase-details " + reference);
        assertRejected("cancel %s --expected-version 2".formatted(reference), "VERSION_MISMATCH");
        succeed("cancel %s --lines 1".formatted(reference));
        assertThat(run("booking " + reference).out()).contains("2/5").doesNotContain("Ada", "20@");
        assertThat(succeed("cancel " + reference).getText("/status")).isEqualTo("CANCELLED");
        assertThat(succeed("release " + succeed("hold 10@").getText("/reference"))
                        .getText("/status"))
                .isEqualTo("RELEASED");
    }

    @Test
    void aReferenceSurvivesAnExchangeToAnotherTrain() {
        String reference =
                succeed("buy 10@ --class first --count 4 --details Ada").getText("/reference");
        String exchange = "exchange %s 20@ --from C --to A --expected-version 1 --request-id %s"
                .formatted(reference, UUID.randomUUID());
        Invocation exchanged = succeed(exchange);
        assertThat(exchanged.getText("/added_lines/0/seats/3/travel_class")).isEqualTo("first");
        assertThat(succeed(exchange).out()).isEqualTo(exchanged.out());
        assertThat(run("booking " + reference).out()).contains("Ada", "20@");
        succeed("erase-details " + reference);
        assertThat(run("manifest 20@ --details").out())
                .contains(exchanged.getText("/reference"))
                .doesNotContain("Ada");
        for (String emptyLines : List.of("--lines=", "--lines=,", "--lines=-1")) {
            assertThat(run("cancel %s %s".formatted(reference, emptyLines)).exitCode())
                    .isIn(1, 2);
        }
        succeed("cancel " + reference);
        assertThat(succeed("erase-details " + reference).getText("/status")).isEqualTo("CANCELLED");
    }

    @Test
    void departuresCanBeBlockedClosedAndRetired() {
        succeed("block 10@ 1/1,1/2 1/3");
        succeed("unblock 10@ 1/2");
        assertThat(succeed("buy 10@ --class first").getText("/added_lines/0/seats/0/seat"))
                .isEqualTo("2");
        assertThat(succeed("availability 10@").getText("/0/value/classes/0/free_seat_count"))
                .isEqualTo("45");
        assertRejected("retire 10@", "SALES_OPEN");
        succeed("close-sales 10@");
        assertRejected("buy 10@", "SALES_CLOSED");
        succeed("open-sales 10@");
        assertThat(run("departure 10@").out()).contains("sales are open", "Bêta");
        succeed("close-sales 10@");
        assertThat(run("retire 10@").assertExitCode(ExitCodes.REJECTED).err())
                .contains("BOOKINGS_NOT_CONFIRMED", "bookingCount=1", "--delete-bookings 1");
        assertRejected("retire 10@ --delete-bookings 2", "BOOKINGS_NOT_CONFIRMED");
        assertThat(succeed("retire 10@ --delete-bookings 1").getText("/change")).isEqualTo("REMOVED");
        assertRejected("departure 10@", "DEPARTURE_NOT_FOUND");
    }

    @Test
    void departuresAreListedByDateAndTrain() {
        succeed("buy 20@");
        succeed("close-sales 10@");
        succeed("delay 20@ 45");
        String list = "departures --from %s --to %s".formatted(date, date);

        assertThat(run(list).assertExitCode(0).out().lines().skip(1))
                .satisfiesExactly(
                        row -> assertThat(row).matches("10@%s +closed +no .*".formatted(date)),
                        row -> assertThat(row).matches("20@%s +open +yes .* 45 min *".formatted(date)));
        assertThat(succeed(list + " --train 20").getText("/delay_minutes")).isEqualTo("45");
        assertThat(run("departures --from 2096-01-02 --to 2096-01-01")
                        .assertExitCode(2)
                        .err())
                .contains("firstDate=2096-01-02 is after lastDate=2096-01-01");
    }

    @Test
    void conflictStopsTheWholeImportUnlessSkipped() throws IOException {
        assertThat(importFeed(TRAIN_10 + TRAIN_20, "--diff").getText("/unchanged_count"))
                .isEqualTo("2");
        String conflicting = succeed("buy 10@ --from B").getText("/reference");
        String retimed = succeed("buy 20@").getText("/reference");
        String changed = TRAIN_10.replace("10,09:00:00,B,2\n", "") + TRAIN_20.replace("11:00", "11:30");

        Invocation refused = importFeed(changed, "--close-withdrawn").assertExitCode(ExitCodes.REJECTED);
        assertThat(refused.getText("/differences/0/changes/0")).isEqualTo("stop B removed");
        assertThat(refused.getText("/differences/0/conflicts/0/reference")).isEqualTo(conflicting);
        assertThat(refused.getText("/differences/1/retimed_bookings/0")).isEqualTo(retimed);
        assertThat(succeed("booking " + retimed).getText("/lines/0/from/time")).endsWith("T11:00:00Z");

        importFeed(changed, "--skip-conflicts").assertExitCode(ExitCodes.REJECTED);
        assertThat(succeed("booking " + retimed).getText("/lines/0/from/time")).endsWith("T11:30:00Z");
        assertThat(succeed("booking " + conflicting).getText("/lines/0/from/code"))
                .isEqualTo("B");

        succeed("cancel " + conflicting);
        assertThat(importFeed(changed, "--close-withdrawn").assertExitCode(0).getText("/changed_count"))
                .isEqualTo("1");
    }

    @Test
    void ambiguousTrainLoadsNothingUntilItsQuestionIsAnswered() throws IOException {
        String reference = succeed("buy 20@").getText("/reference");
        String moved = TRAIN_10 + TRAIN_20.replace("20,1", "20,2");
        Invocation refused = importFeed(moved, "--close-withdrawn").assertExitCode(ExitCodes.REJECTED);
        assertThat(refused.getText("/differences/0/kind")).isEqualTo("AMBIGUOUS");
        assertThat(refused.err()).contains("--train-names");

        Path plan = directory.resolve("plan.csv");
        importFeed(moved, "--plan " + plan).assertExitCode(ExitCodes.REJECTED);
        importFeed(moved, "--train-names " + plan).assertExitCode(0);
        assertThat(succeed("booking " + reference).getText("/lines/0/from/time"))
                .endsWith("T21:00:00Z");
    }

    @Test
    void smallerCoachConflictsWithASoldSeat() throws IOException {
        succeed("buy 10@ --seats 2/72");
        Path compositions = Files.writeString(directory.resolve("compositions.csv"), "train,coach,layout\n*,2,first");
        assertThat(importFeed(TRAIN_10 + TRAIN_20, "--compositions " + compositions)
                        .assertExitCode(ExitCodes.REJECTED)
                        .getText("/differences/0/conflicts/0/reason"))
                .isEqualTo("seat 2/72 is removed");
    }

    @Test
    void invalidFeedLoadsNothingAndWithdrawnTrainKeepsItsBookings() throws IOException {
        assertThat(importFeed(TRAIN_10.replace("08:00", "07:00") + "20,noon,A,1", "--skip-conflicts")
                        .assertExitCode(1)
                        .err())
                .contains("stop_times.txt line 5: arrival_time='noon'");
        assertThat(succeed("departure 10@").getText("/stops/0/departure_time")).endsWith("T08:00:00Z");

        String reference = succeed("buy 20@").getText("/reference");
        assertThat(importFeed(TRAIN_10.replace("10,08:00:00,A,1\n", ""), "--skip-conflicts")
                        .assertExitCode(ExitCodes.REJECTED)
                        .err())
                .contains("1 withdrawn departures are on sale");
        assertThat(succeed("departure 10@").getText("/stops/0/departure_time")).endsWith("T08:00:00Z");
        importFeed(TRAIN_10, "--keep-withdrawn").assertExitCode(0);
        succeed("hold 20@");
        Invocation withdrawal = importFeed(TRAIN_10, "--close-withdrawn").assertExitCode(0);
        assertThat(withdrawal.getText("/differences/0/kind")).isEqualTo("WITHDRAWN");
        assertThat(withdrawal.getText("/differences/0/booking_count")).isEqualTo("2");
        assertRejected("buy 20@", "SALES_CLOSED");
        succeed("booking " + reference);
        importFeed(TRAIN_10, "--skip-conflicts").assertExitCode(0);
    }

    @Test
    void importThatOmitsAnEarlierFlagLoadsNothing() throws IOException {
        Path compositions = Files.writeString(directory.resolve("compositions.csv"), "train,coach,layout\n*,2,first");
        importFeed(TRAIN_10 + TRAIN_20, "--close-before 5m --compositions " + compositions)
                .assertExitCode(0);

        assertThat(importFeed(TRAIN_10 + TRAIN_20, "--skip-conflicts")
                        .assertExitCode(1)
                        .err())
                .contains("earlier imports had --close-before 300s, --compositions");
        assertThat(succeed("departure 10@").getNode("/coaches")).hasSize(1);
        importFeed(TRAIN_10 + TRAIN_20, "--reset-omitted").assertExitCode(0);
        assertThat(succeed("departure 10@").getNode("/coaches")).hasSize(6);
    }

    @Test
    void cachedDefinitionsNeverMisnameAStopAfterAnImport() throws IOException {
        try (CinnabarClient client = CinnabarClient.connect(ClientSettings.load(cluster.getClientFile()))) {
            NamedInventory inventory =
                    new NamedInventory(OperationSubmitter.forClient(client, Duration.ofMinutes(1)), 10);
            List<NamedLineRequest> lines = List.of(new NamedLineRequest("10", date, "B", "C", null, null, null));
            NamedRange range = new NamedRange("10", date, "A", "B");
            NamedReceipt first = inventory
                    .hold(BookingId.createRandom(), lines, 600_000, null)
                    .join()
                    .requireValue();

            // Each import moves B and C to other indexes, and the request after it starts with a stale definition.
            String withD = "10,07:00:00,D,0\n" + TRAIN_10 + TRAIN_20;
            importFeed(withD, "--skip-conflicts").assertExitCode(0);
            BookingId id = BookingId.createRandom();
            UUID requestId = UUID.randomUUID();
            NamedReceipt second =
                    inventory.hold(id, lines, 600_000, requestId).join().requireValue();
            assertThat(succeed("booking " + second.reference()).getText("/lines/0/from/code"))
                    .isEqualTo("B");
            assertThat(inventory.hold(id, lines, 600_000, requestId).join().value())
                    .isEqualTo(second);

            importFeed(TRAIN_10 + TRAIN_20, "--skip-conflicts").assertExitCode(0);
            assertThat(inventory
                            .getBooking(BookingReference.parse(first.reference()))
                            .join()
                            .requireValue()
                            .lines())
                    .isEqualTo(first.addedLines());
            assertThat(inventory.hold(id, lines, 600_000, requestId).join().value())
                    .isEqualTo(second);

            importFeed(withD, "--skip-conflicts").assertExitCode(0);
            assertThat(inventory
                            .getSeatMap(new NamedRange("10", date, "D", "A"))
                            .join()
                            .requireValue()
                            .from()
                            .code())
                    .isEqualTo("D");

            importFeed(TRAIN_10 + TRAIN_20, "--skip-conflicts").assertExitCode(0);
            assertThat(inventory
                            .getAvailability(List.of(range))
                            .join()
                            .requireValue()
                            .getFirst()
                            .requireValue()
                            .classes())
                    .allMatch(count -> count.freeSeatCount() == count.seatCount());
        }
    }

    @Test
    void administrativeCommandsWaitForTheirEffect() {
        int targetId = succeed("status").getNode("/leader_id").asInt() % 3 + 1;
        assertThat(succeed("transfer-leader " + targetId).getNode("/leader_id").asInt())
                .isEqualTo(targetId);
        succeed("checkpoint");
        Invocation digests = succeed("verify digests");
        Invocation status = succeed("status");
        assertThat(status.getNode("/replicas/2/checkpoint_index").asLong()).isPositive();
        assertThat(run("status").out()).contains(status.getText("/replicas/0/digest"), "leader");
        assertThat(digests.getNode("/digests")).hasSize(3).containsOnly(digests.getNode("/digests/1"));
    }

    @Test
    void tokensHaveRolesAndCanBeRevoked(@TempDir Path secureDirectory) throws IOException {
        String path = secureDirectory.toString();
        try (InProcessCluster secure = new InProcessCluster(secureDirectory, "--tls")) {
            Invocation.run("token", "issue", path, "kiosk", "--role", "read").assertExitCode(0);
            Invocation.run("certificate", "reissue", path, "1", "2").assertExitCode(0);
            assertThat(Invocation.run("token", "list", path).out()).containsPattern("kiosk +read");
            Path kioskFile = Files.copy(
                    secureDirectory.resolve("client-kiosk.properties"), secureDirectory.resolve("copy.properties"));
            secure.close();
            secure.start();
            secure.runAs(kioskFile, "departure 1@2026-01-01 --timeout 60s").assertExitCode(ExitCodes.REJECTED);
            assertThat(secure.runAs(kioskFile, "retire 1@2026-01-01")
                            .assertExitCode(ExitCodes.NOT_APPLIED)
                            .err())
                    .contains("FORBIDDEN");

            Invocation.run("token", "revoke", path, "kiosk").assertExitCode(0);
            secure.close();
            secure.start();
            assertThat(secure.runAs(kioskFile, "status")
                            .assertExitCode(ExitCodes.NOT_APPLIED)
                            .err())
                    .contains("UNAUTHENTICATED");
        }
    }

    private Invocation importFeed(String stopTimes, String flags) throws IOException {
        Path feed = Files.createTempDirectory(directory, "feed");
        Files.writeString(feed.resolve("agency.txt"), "agency_timezone\nUTC");
        Files.writeString(feed.resolve("routes.txt"), "route_id,route_type\nr,2");
        Files.writeString(feed.resolve("stops.txt"), "stop_id,stop_name\nA,Alpha\nB,Bêta\nC,Gamma\nD,Delta\nE,Epsilon");
        Files.writeString(feed.resolve("calendar_dates.txt"), "service_id,date,exception_type\ns,%s,1".formatted(date));
        Files.writeString(feed.resolve("trips.txt"), "route_id,service_id,trip_id\nr,s,10\nr,s,20");
        Files.writeString(
                feed.resolve("stop_times.txt"), "trip_id,arrival_time,stop_id,stop_sequence,pickup_type\n" + stopTimes);
        return cluster.run("import %s --from %s --to %s --json %s".formatted(feed, date, date, flags));
    }

    /** Appends the test's date to each {@code @}. */
    private Invocation run(String commandLine) {
        return cluster.run(commandLine.replace("@", "@" + date));
    }

    private Invocation succeed(String commandLine) {
        return run(commandLine + " --json").assertExitCode(0);
    }

    private Invocation assertRejected(String commandLine, String expectedCause) {
        Invocation invocation = run(commandLine + " --json").assertExitCode(ExitCodes.REJECTED);
        assertThat(invocation.getText("/rejection/cause")).isEqualTo(expectedCause);
        return invocation;
    }
}
