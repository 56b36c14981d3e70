package io.cinnabar.verification.faults.workload;

import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.verification.faults.history.CoachModel;
import io.cinnabar.verification.faults.history.LinearizabilityChecker;
import io.cinnabar.verification.faults.history.Observation;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Concurrent commands and reads on one small coach of two departures, checked for linearizability. Other coaches of the
 * same departures have histories of their own. Confined to the session's thread.
 */
final class ContendedCoach {
    static final int LEG_COUNT = 2;

    private static final int BOOKING_COUNT = 5;
    private static final int MAX_OPEN_COMMAND_COUNT = 4;

    /** This booking is never removed, so its version counts commands: a lost or repeated one shows at any later time. */
    private static final int PERMANENT_BOOKING_INDEX = 0;

    private final Session session;
    private final CommandRetrier retrier;
    private final List<DepartureId> departures;
    private final int coachIndex;
    private final SplittableRandom random;
    private final LinearizabilityChecker checker;
    private final Query.GetAvailability availabilityQuery;
    private final BitSet replicasWithOpenRead = new BitSet();

    /** An id cannot be used again, so each booking index gets the next one once a reply shows that its booking ended. */
    private final int[] endedCounts = new int[BOOKING_COUNT];

    private int openCommandCount;

    ContendedCoach(Session session, CommandRetrier retrier, List<DepartureId> departures, int coachIndex) {
        this.session = session;
        this.retrier = retrier;
        this.departures = departures;
        this.coachIndex = coachIndex;
        random = session.random;
        checker = new LinearizabilityChecker(session.findings);
        availabilityQuery = new Query.GetAvailability(departures.stream()
                .flatMap(departure ->
                        IntStream.range(0, LEG_COUNT).mapToObj(leg -> new LegRange(departure, leg, leg + 1)))
                .toList());
    }

    /** Sends a command, and a read as soon as it returns: that is when a lagging replica would answer stale. */
    void sendCommand() {
        if (openCommandCount == MAX_OPEN_COMMAND_COUNT) {
            return;
        }
        openCommandCount++;
        int bookingIndex = random.nextInt(BOOKING_COUNT);
        BookingReference reference = createReference(bookingIndex);
        Command<Receipt> command = createCommand(bookingIndex);
        LinearizabilityChecker.Call call = checker.recordInvocation(command, 0);
        retrier.submitCommand(command, result -> {
            openCommandCount--;
            checker.recordReturn(
                    call,
                    result.map(value -> Observation.projectResult(value, coachIndex))
                            .orElse(null));
            if (result.filter(Result::isAccepted).isPresent()) {
                if (command instanceof Command.Release || command instanceof Command.Cancel) {
                    endedCounts[bookingIndex]++;
                }
                sendRead(new Query.GetBooking(reference));
            }
        });
    }

    void sendRandomRead() {
        sendRead(
                switch (random.nextInt(4)) {
                    case 0 -> new Query.GetBooking(createReference(random.nextInt(BOOKING_COUNT)));
                    case 1 -> new Query.GetSeatMap(createRange(departures.get(random.nextInt(departures.size()))));
                    default -> availabilityQuery;
                });
    }

    /** Reads every booking from {@code replicaId}, and the seats that an ended one would hold. No other call may be open. */
    void readFinalState(int replicaId) {
        for (int bookingIndex = 0; bookingIndex < BOOKING_COUNT; bookingIndex++) {
            readAndCheck(replicaId, new Query.GetBooking(createReference(bookingIndex)));
        }
        readAndCheck(replicaId, availabilityQuery);
    }

    private <T> void readAndCheck(int replicaId, Query<T> query) {
        LinearizabilityChecker.Call call = checker.recordInvocation(query, replicaId);
        Result<T> result = Polling.waitForResult(
                "replica " + replicaId + " answers a read", () -> session.client.submitTo(replicaId, query));
        checker.recordReturn(call, Observation.projectResult(result, coachIndex));
    }

    private void sendRead(Query<?> query) {
        // 0 stands for any replica. The limit is per replica, so that a silent one delays no read of the others.
        int replicaId = random.nextInt(session.replicaIds.get().size() + 1) == 0 ? 0 : session.drawMemberId(random);
        if (replicasWithOpenRead.get(replicaId)) {
            return;
        }
        replicasWithOpenRead.set(replicaId);
        LinearizabilityChecker.Call call = checker.recordInvocation(query, replicaId);
        CompletableFuture<? extends Result<?>> future =
                replicaId == 0 ? session.client.submit(query) : session.client.submitTo(replicaId, query);
        session.handleOutcome(
                future,
                result -> finishRead(call, replicaId, Observation.projectResult(result, coachIndex)),
                _ -> finishRead(call, replicaId, null));
    }

    private void finishRead(LinearizabilityChecker.Call call, int replicaId, @Nullable Observation observation) {
        replicasWithOpenRead.clear(replicaId);
        session.findings.incrementCounter(observation == null ? "reads_failed" : "reads_answered");
        checker.recordReturn(call, observation);
    }

    private Command<Receipt> createCommand(int bookingIndex) {
        BookingReference reference = createReference(bookingIndex);
        List<LineRequest> lines =
                listDepartures(bookingIndex).stream().map(this::createLine).toList();
        byte[] details = session.createDetails(random.nextInt(200) == 0 ? 32_768 : 512);
        return switch (random.nextInt(bookingIndex == PERMANENT_BOOKING_INDEX ? 4 : 9)) {
            case 0 -> new Command.Buy(reference.id(), lines, details);
            case 1, 2, 3 -> new Command.Exchange(reference, Command.ANY_VERSION, Command.ALL_LINES, lines, details);
            case 4 -> new Command.Hold(reference.id(), lines, Limits.MAX_HOLD_MILLIS);
            case 5 -> new Command.Purchase(reference, details);
            case 6 -> new Command.Release(reference);
            default -> new Command.Cancel(reference);
        };
    }

    private LineRequest createLine(DepartureId departure) {
        LegRange range = createRange(departure);
        return random.nextBoolean()
                ? new LineRequest.BestAvailable(departure, range.fromStop(), range.toStop(), coachIndex, 1)
                : new LineRequest.NamedSeats(
                        departure,
                        range.fromStop(),
                        range.toStop(),
                        List.of(new Seat(coachIndex, random.nextInt(CoachModel.SEAT_COUNT))));
    }

    private LegRange createRange(DepartureId departure) {
        int fromStop = random.nextInt(LEG_COUNT);
        return new LegRange(departure, fromStop, random.nextInt(fromStop, LEG_COUNT) + 1);
    }

    private BookingReference createReference(int bookingIndex) {
        return new BookingReference(
                new BookingId((long) coachIndex << Integer.SIZE | endedCounts[bookingIndex], bookingIndex),
                listDepartures(bookingIndex).stream()
                        .map(departure -> new BookingReference.Key(departure.getSegmentKey(), 1 << coachIndex))
                        .toList());
    }

    /** The last bookings have one departure each, and the others have all. */
    private List<DepartureId> listDepartures(int bookingIndex) {
        int departureIndex = BOOKING_COUNT - 1 - bookingIndex;
        return departureIndex < departures.size() ? List.of(departures.get(departureIndex)) : departures;
    }
}
