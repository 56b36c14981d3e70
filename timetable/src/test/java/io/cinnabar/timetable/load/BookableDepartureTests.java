package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.QuotaChange;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A departure that is not on sale can still gain a booking, by a move, a delay or a reopening. */
class BookableDepartureTests extends ImportTestBase {
    private static final String CANCELLED_TRIP = "t63 63 A=8:20 B=8:50 G=14:00 H=15:00";
    private static final String[] FIRST_EDITION = {
        CANCELLED_TRIP, "t65 65 A=9:00 B=9:30 C=10:30", "t67 67 D=8:55 B=9:31 E=13:00 F=14:00"
    };
    private static final String[] SECOND_EDITION = {
        CANCELLED_TRIP, "t65 65 D=8:55 B=9:30 C=10:30", "t67 67 A=9:00 B=9:31 E=13:00 F=14:00"
    };

    private enum InitialState {
        ON_SALE,
        CLOSED_BY_TIME,
        CLOSED_BY_OPERATOR
    }

    static Stream<Arguments> listInterventions() {
        return Stream.of(InitialState.values())
                .flatMap(state -> IntStream.range(0, 7)
                        .boxed()
                        .flatMap(index -> Stream.of(true, false).map(opens -> Arguments.of(state, index, opens))));
    }

    @ParameterizedTest
    @MethodSource("listInterventions")
    void sellsASeatOnceIfAPassengerIsMovedDuringAnExchangeOfSections(
            InitialState state, int commandIndex, boolean opensSales) {
        harness.closeBefore = state == InitialState.CLOSED_BY_TIME ? Duration.ofHours(2) : null;
        load(FIRST_EDITION);
        BookingReference reference = harness.execute(
                        new Command.Buy(new BookingId(1, 1), createLines("63"), new byte[0]))
                .getValue()
                .reference();
        setTime("08:00");
        if (state == InitialState.CLOSED_BY_OPERATOR) {
            harness.execute(new Command.SetSalesOpen(createId("65"), false)).getValue();
        }
        LoadOptions options = new LoadOptions("", Policy.APPLY_FEED, Policy.APPLY_FEED, false);
        TimetableLoader loader = harness.compare(options, SECOND_EDITION);
        if (!loader.canLoad()) {
            loader = harness.compare(acceptPlan(options, loader.getReport()), SECOND_EDITION);
        }
        assertThat(loader.canLoad()).isTrue();
        int[] commandCount = {0};
        harness.beforeImportCommand = () -> {
            if (commandCount[0]++ == commandIndex && startsAtA("65")) {
                if (opensSales) {
                    harness.execute(new Command.SetSalesOpen(createId("65"), true));
                }
                harness.execute(new Command.Reaccommodate(reference, 1, Command.ALL_LINES, createLines("65")));
            }
        };

        loader.load();

        boolean isMoved = !harness.listBookings(createId("65")).isEmpty();
        boolean isSoldOnSuccessor = startsAtA("67") && harness.buy(createId("67"), "A", "B", 0);
        assertThat(isMoved && isSoldOnSuccessor).isFalse();
        assertThat(isSoldOnSuccessor || loader.getReport().conflictCount() > 0).isTrue();
    }

    @Test
    void withdrawsAnAbsentDepartureWhoseSalesHaveEndedWithoutAFlag() {
        load("t63 63 A=8:00 B=8:20 C=9:00");
        setTime("08:30");

        load("t9063 9063 A=10:00 B=10:20 C=11:00");
        harness.execute(new Command.SetDelay(createId("63"), 120)).getValue();

        assertOnSale("9063 ABC 10:00");
    }

    @Test
    void aPartialFeedAsksAboutADepartureThatADelayCanReopen() {
        load("t63 63 A=8:00 B=8:20 C=9:00");
        setTime("08:30");

        assertThat(assertRefused(
                        new LoadOptions("", Policy.KEEP_CLUSTER, Policy.STOP, false),
                        Kind.AMBIGUOUS,
                        "t9063 9063 A=10:00 B=10:20 C=11:00"))
                .contains("63: ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"A=47:49 B=48:49", "A=47:00 B=47:30", "A=38:00 B=39:00"})
    void asksAboutABookedTrainThatMovesByTwoServiceDates(String calls) {
        selectEdition(2);
        load("t63 63 A=1:24 B=2:24");
        assertThat(harness.buy(new DepartureId("63", DATE.plusDays(2)), "A", "B", 0))
                .isTrue();
        harness.dates = new DateRange(DATE, DATE);
        harness.serviceDates = harness.dates;

        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "t63 63 " + calls))
                .contains("63@2030-03-06");
    }

    @Test
    void asksAboutARenumberedTrainWithQuotasAndKeepsThem() {
        load("t1 63 A=8:00 B=9:00");
        setQuota();

        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "t1 65 A=8:05 B=9:05"))
                .contains("changed manually: quotas");
        loadAfterAccepting(CLOSE_WITHDRAWN, "t1 65 A=8:05 B=9:05");

        assertOnSale("63 AB 08:05");
    }

    @Test
    void keepsADepartureThatGetsItsFirstQuotaDuringTheImport() {
        load("t1 63 A=8:00 B=9:00");
        TimetableLoader loader = harness.compare(CLOSE_WITHDRAWN, "t1 65 A=8:05 B=9:05");
        setQuota();

        loader.load();

        assertThat(describe(loader.getReport(), Kind.CONFLICT)).contains("63: changed during the import");
        assertOnSale("63 AB 08:00");
    }

    @Test
    void aDepartureWithQuotasLosesItsLastStopOnlyByADecision() {
        load("t1 63 A=8:00 B=9:00 C=10:00");
        setQuota();

        assertThat(assertRefused(DEFAULTS, Kind.MANUAL, "t1 63 A=8:00 B=9:00")).contains("quotas");
    }

    private void setQuota() {
        harness.execute(new Command.SetQuotas(
                        createId("63"), new QuotaChange(List.of(new Quota("saver", 40, null, false)), List.of())))
                .getValue();
    }

    private boolean startsAtA(String train) {
        return harness.getDefinition(createId(train)).stops().getFirst().code().equals("A");
    }

    private static List<LineRequest> createLines(String train) {
        return List.of(new LineRequest.NamedSeats(createId(train), 0, 1, List.of(new Seat(0, 0))));
    }

    private void setTime(String time) {
        harness.logTime =
                DATE.atTime(LocalTime.parse(time)).toInstant(ZoneOffset.UTC).toEpochMilli();
    }
}
