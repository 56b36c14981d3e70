package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.ReaccommodationReport;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The report of a move, and that of its dry run, say what happens to each booking. */
class MoveReportTests extends NamedInventoryTestBase {
    private static final DepartureId SOURCE = new DepartureId("1", DATE);
    private static final DepartureId TARGET = new DepartureId("2", DATE);

    @BeforeEach
    void loadTrains() {
        List.of("1", "2").forEach(train -> load(train, "Bern", List.of(createCoach("A", "second", 200))));
    }

    @Test
    void bookingThatKeepsALineOnTheSourceHasOtherDepartures() {
        buy(createRangeLine("1", "ZH", "OL"), createRangeLine("1", "OL", "BN"));
        cancelFirstStop();

        assertThat(movePassengers(true).moved())
                .map(ReaccommodationReport.Moved::hasOtherDepartures)
                .containsExactly(true);
        assertThat(movePassengers(false).moved())
                .map(ReaccommodationReport.Moved::hasOtherDepartures)
                .containsExactly(true);
    }

    @Test
    void untimedStopIsLeftWithTheNextTime() {
        Instant pastTime = Instant.parse("2020-01-01T08:00:00Z");
        load(
                "2",
                List.of(
                        new Stop("ZH", "Zürich"),
                        new Stop("OL", "Olten", pastTime, pastTime, true, true),
                        new Stop("BN", "Bern")),
                COACHES);
        buy(createLine("1"));
        operate(new Command.SetCancelled(SOURCE, true));

        assertUnplaced(Cause.SALES_CLOSED);
    }

    @Test
    void bookingCannotExceedItsSeatsOnTheTarget() {
        buy(createLine("1", null, 40), createLine("2", null, 25));
        cancelFirstStop();

        assertUnplaced(Cause.BOOKING_TOO_LARGE);
    }

    @Test
    void bookingCannotExceedItsDepartures() {
        IntStream.range(3, 10).mapToObj(Integer::toString).forEach(this::load);
        buy(IntStream.range(1, 10)
                .mapToObj(
                        number -> number == 2 ? createRangeLine("1", "OL", "BN") : createLine(Integer.toString(number)))
                .toArray(NamedLineRequest[]::new));
        cancelFirstStop();

        assertUnplaced(Cause.BOOKING_TOO_LARGE);
    }

    @Test
    void reopenedTrainTakesPassengersWhileItsSalesAreClosed() {
        operate(new Command.WithdrawDeparture(TARGET, readTargetState()));
        operate(new Command.SetSalesOpen(TARGET, true));
        operate(new Command.SetSalesOpen(TARGET, false));
        buy(createLine("1"));
        operate(new Command.SetCancelled(SOURCE, true));

        assertThat(movePassengers(true).moved()).hasSize(1);
        assertThat(movePassengers(false).moved()).hasSize(1);
        operate(new Command.SetSalesOpen(TARGET, true));
        assertThat(readTargetState().status()).isEqualTo(DepartureState.Status.OPEN);
    }

    @Test
    @ExpectedToFail(
            value = "every line needs seats; see journal/bugs/swap-seats-departed-passengers.md",
            withExceptions = AssertionError.class)
    void swapOnATrainUnderWayIgnoresPassengersWhoHaveLeft() {
        Instant pastTime = Instant.parse("2090-03-01T08:00:00Z");
        Instant laterTime = pastTime.plusSeconds(3600);
        load(
                "3",
                List.of(
                        new Stop("ZH", "Zürich", pastTime, pastTime, true, true),
                        new Stop("OL", "Olten", laterTime, laterTime, true, true),
                        new Stop("BN", "Bern")),
                COACHES);
        buy(createRangeLine("3", "ZH", "OL"));
        advanceTime(Duration.ofMillis(laterTime.toEpochMilli() - logTime));

        ReaccommodationReport report = first.getDisruptions()
                .swapCoaches(new DepartureId("3", DATE), COACHES.subList(0, 1), false)
                .join()
                .requireValue();

        assertThat(report.applied()).isTrue();
    }

    private DepartureState readTargetState() {
        return submit(new Query.GetSummaries(List.of(TARGET)), null)
                .join()
                .getValue()
                .getFirst()
                .state();
    }

    private void assertUnplaced(Cause expectedCause) {
        for (boolean isDryRun : List.of(true, false)) {
            assertThat(movePassengers(isDryRun).unplaced())
                    .as("isDryRun=%s", isDryRun)
                    .flatMap(ReaccommodationReport.Unplaced::causes)
                    .containsExactly(expectedCause);
        }
    }

    private void cancelFirstStop() {
        first.getDisruptions()
                .setCancelled(SOURCE, List.of("ZH"), true, Precondition.NONE, null)
                .join()
                .requireValue();
    }

    private ReaccommodationReport movePassengers(boolean isDryRun) {
        return first.getDisruptions()
                .movePassengers(SOURCE, List.of(TARGET), null, isDryRun)
                .join()
                .requireValue();
    }
}
