package io.cinnabar.verification.faults.workload;

import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.verification.faults.history.CoachModel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The load of one session. Its methods run on one thread at a time. */
final class LoadDriver {
    private static final int COACHES_PER_DEPARTURE = 8;

    /** A stalled driver does not make up for more than this. */
    private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int MAX_OPEN_HOLD_COUNT = 16;

    private final Session session;
    private final CommandRetrier retrier;
    private final List<ContendedCoach> coaches = new ArrayList<>();
    private final List<SalesLedger> ledgers = new ArrayList<>();
    private final DepartureId departureOfExpiringHolds;
    private final long intervalNanos;
    private int openHoldCount;

    LoadDriver(Session session, int requestsPerSecond) {
        this.session = session;
        retrier = new CommandRetrier(session);
        intervalNanos = TimeUnit.SECONDS.toNanos(1) / requestsPerSecond;
        // The busiest coaches then have overlapping calls at any rate, and the least busy miss whole faults.
        for (int index = 0; index < 4 + requestsPerSecond / 500; index++) {
            List<DepartureId> departures = Stream.generate(() -> session.loadDeparture(
                            ContendedCoach.LEG_COUNT, COACHES_PER_DEPARTURE, CoachModel.SEAT_COUNT))
                    .limit(2)
                    .toList();
            for (int coachIndex = 0; coachIndex < COACHES_PER_DEPARTURE; coachIndex++) {
                coaches.add(new ContendedCoach(session, retrier, departures, coachIndex));
            }
            ledgers.add(new SalesLedger(session));
        }
        departureOfExpiringHolds = session.loadDeparture(1, 1, 32);
    }

    /** Sends requests until {@code isStopped}, and returns once each has an outcome. */
    void runLoad(BooleanSupplier isStopped) throws InterruptedException {
        long dueNanos = System.nanoTime();
        while (!isStopped.getAsBoolean()) {
            long nowNanos = System.nanoTime();
            dueNanos = nowNanos - Math.min(nowNanos - dueNanos, MAX_BACKLOG_NANOS);
            for (; dueNanos - nowNanos < 0; dueNanos += intervalNanos) {
                sendRequest();
            }
            retrier.sendDueRepeats();
            session.runCompletions();
        }
        while (!session.isIdle()) {
            session.runCompletions();
        }
    }

    /** Returns tasks that check the final state of {@code replicaId}. They may run at once, after the load. */
    Stream<Runnable> streamAudits(int replicaId) {
        return Stream.concat(
                coaches.stream().map(coach -> () -> coach.readFinalState(replicaId)),
                ledgers.stream().map(ledger -> () -> ledger.auditReplica(replicaId)));
    }

    private void sendRequest() {
        int percentile = session.random.nextInt(100);
        if (percentile < 55) {
            session.chooseSkewed(coaches).sendCommand();
        } else if (percentile < 85) {
            session.chooseSkewed(coaches).sendRandomRead();
        } else if (percentile < 98) {
            session.chooseSkewed(ledgers).sendSale();
        } else {
            sendExpiringHold();
        }
    }

    /** Its result depends on log time, which a client cannot know, so only the digests check it. */
    private void sendExpiringHold() {
        if (openHoldCount < MAX_OPEN_HOLD_COUNT) {
            openHoldCount++;
            Command.Hold hold = new Command.Hold(
                    new BookingId(0, session.random.nextLong()),
                    List.of(new LineRequest.BestAvailable(departureOfExpiringHolds, 0, 1, 0, 1)),
                    session.random.nextInt(1, 2000));
            session.handleOutcome(session.client.submit(hold), _ -> openHoldCount--, _ -> openHoldCount--);
        }
    }
}
