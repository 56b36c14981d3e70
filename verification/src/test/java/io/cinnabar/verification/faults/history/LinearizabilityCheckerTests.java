package io.cinnabar.verification.faults.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.verification.faults.history.LinearizabilityChecker.Call;
import io.cinnabar.verification.faults.history.Observation.Line;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinearizabilityCheckerTests {
    private static final DepartureId OUTBOUND = new DepartureId("1", LocalDate.of(2030, 1, 1));
    private static final DepartureId INBOUND = new DepartureId("2", LocalDate.of(2030, 1, 1));
    private static final List<LineRequest> ROUND_TRIP = Stream.of(OUTBOUND, INBOUND)
            .<LineRequest>map(departure -> new LineRequest.NamedSeats(departure, 0, 1, List.of(new Seat(0, 0))))
            .toList();
    private static final List<Line> BOOKED_LINES = List.of(new Line(OUTBOUND, 0, 1, 0), new Line(INBOUND, 0, 1, 0));
    private static final BookingReference REFERENCE = new BookingReference(new BookingId(0, 1), OUTBOUND);
    private static final byte[] DETAILS = {1};
    private static final Command.Buy BUY = new Command.Buy(REFERENCE.id(), ROUND_TRIP, DETAILS);
    private static final Command.Buy COMPETING_BUY = new Command.Buy(new BookingId(0, 2), ROUND_TRIP, DETAILS);
    private static final Query.GetBooking READ = new Query.GetBooking(REFERENCE);
    private static final Observation BOUGHT = new Observation.Changed(BookingStatus.PURCHASED, 1, BOOKED_LINES);
    private static final Observation FOUND =
            new Observation.BookingState(BookingStatus.PURCHASED, 1, BOOKED_LINES, Arrays.hashCode(DETAILS));
    private static final Observation NOT_FOUND = new Observation.Rejected(Cause.BOOKING_NOT_FOUND);

    private final Findings findings = new Findings();
    private final LinearizabilityChecker checker = new LinearizabilityChecker(findings);

    @Test
    void acceptsCommandThatTakesEffectBetweenOverlappingReads() {
        Call buy = checker.recordInvocation(BUY, 0);
        Call slowRead = checker.recordInvocation(READ, 1);
        recordCall(READ, NOT_FOUND);
        recordCall(COMPETING_BUY, new Observation.Rejected(Cause.SEAT_UNAVAILABLE));
        recordCall(READ, FOUND);
        checker.recordReturn(buy, BOUGHT);
        checker.recordReturn(slowRead, NOT_FOUND);
        assertThat(findings.getViolations()).isEmpty();
    }

    @Test
    void rejectsStaleRead() {
        recordCall(BUY, BOUGHT);
        assertLastCallViolates(READ, NOT_FOUND);
    }

    @Test
    void rejectsReadThatIsOlderThanAnEarlierRead() {
        Call buy = checker.recordInvocation(BUY, 0);
        recordCall(READ, FOUND);
        recordCall(READ, NOT_FOUND);
        checker.recordReturn(buy, BOUGHT);
        assertThat(findings.getViolations()).hasSize(1);
    }

    @Test
    void rejectsDoubleSale() {
        Call buy = checker.recordInvocation(BUY, 0);
        recordCall(COMPETING_BUY, BOUGHT);
        checker.recordReturn(buy, BOUGHT);
        assertThat(findings.getViolations()).hasSize(1);
    }

    @Test
    void rejectsReadOfBookingOnOnlyOneDeparture() {
        Call buy = checker.recordInvocation(BUY, 0);
        recordCall(
                new Query.GetAvailability(List.of(new LegRange(OUTBOUND, 0, 1), new LegRange(INBOUND, 0, 1))),
                new Observation.FreeSeatCounts(List.of(CoachModel.SEAT_COUNT - 1, CoachModel.SEAT_COUNT)));
        checker.recordReturn(buy, BOUGHT);
        assertThat(findings.getViolations()).hasSize(1);
    }

    @Test
    void rejectsEffectOfCommandThatWasNotApplied() {
        recordCall(BUY, null);
        assertLastCallViolates(READ, FOUND);
    }

    @Test
    void rejectsCommandThatWasAppliedTwice() {
        recordCall(BUY, BOUGHT);
        assertLastCallViolates(
                new Command.Exchange(REFERENCE, Command.ANY_VERSION, Command.ALL_LINES, ROUND_TRIP, null),
                new Observation.Changed(BookingStatus.PURCHASED, 3, BOOKED_LINES));
    }

    @Test
    void rejectsPurchaseWithTheIdOfACancelledBooking() {
        recordCall(BUY, BOUGHT);
        recordCall(new Command.Cancel(REFERENCE), new Observation.Changed(BookingStatus.CANCELLED, 2, List.of()));
        assertLastCallViolates(BUY, BOUGHT);
    }

    @Test
    void rejectsChangedDetails() {
        recordCall(BUY, BOUGHT);
        assertLastCallViolates(READ, new Observation.BookingState(BookingStatus.PURCHASED, 1, BOOKED_LINES, 0));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void acceptsAnyHistoryWhoseCallsTakeEffectWithinTheirIntervals(long seed) {
        Random random = new Random(seed);
        AtomicReference<CoachModel> state = new AtomicReference<>(CoachModel.EMPTY);
        List<Runnable> pendingSteps = new ArrayList<>();
        for (int callCount = 0; callCount < 3000 || !pendingSteps.isEmpty(); ) {
            if (callCount < 3000 && pendingSteps.size() < 6) {
                callCount++;
                Operation<?> operation = createOperation(random, state.get());
                Call call = checker.recordInvocation(operation, 0);
                pendingSteps.add(() -> {
                    CoachModel.Step step = state.get().applyOperation(operation);
                    state.set(step.state());
                    pendingSteps.add(() -> checker.recordReturn(call, step.observation()));
                });
            } else {
                pendingSteps.remove(random.nextInt(pendingSteps.size())).run();
            }
        }
        assertThat(findings.getViolations()).isEmpty();
    }

    private static Operation<?> createOperation(Random random, CoachModel state) {
        long idLow = random.nextInt(2);
        BookingId id = new BookingId(state.lastEndedIds().getOrDefault(idLow, -1L) + 1, idLow);
        BookingReference reference = new BookingReference(id, OUTBOUND);
        return switch (random.nextInt(4)) {
            case 0 -> new Command.Buy(id, ROUND_TRIP, DETAILS);
            case 1 -> new Query.GetBooking(reference);
            case 2 -> new Command.Cancel(reference);
            default -> new Command.Exchange(reference, Command.ANY_VERSION, Command.ALL_LINES, ROUND_TRIP, null);
        };
    }

    private void recordCall(Operation<?> operation, Observation observation) {
        checker.recordReturn(checker.recordInvocation(operation, 0), observation);
    }

    private void assertLastCallViolates(Operation<?> operation, Observation observation) {
        assertThat(findings.getViolations()).isEmpty();
        recordCall(operation, observation);
        assertThat(findings.getViolations())
                .extracting(Findings.Violation::promise)
                .containsExactly(Promise.LINEARIZABLE);
    }
}
