package io.cinnabar.verification.faults.workload;

import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.DescribedReceipt;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.ManifestPage;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.history.Promise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Takes bookings through exchanges, an erasure, replaced definitions, a retirement and late retries. It makes one call
 * at a time on three departures of its own, so every reply has one correct value. Confined to one thread.
 */
final class BookingLifecycle {
    /** Stops the current cycle, since its later steps would report the same cause. */
    private static final class BrokenPromiseException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private static final int DETAILS_LENGTH = 64;
    private static final int SEATS_PER_COACH = 4;

    private final Findings findings;
    private final SplittableRandom random;
    private final BlockingCaller caller;
    private final DepartureId first;
    private final DepartureId second;
    private final DepartureId third;
    private int editionCount;

    /** Call it on the session's thread. */
    BookingLifecycle(Session session) {
        findings = session.findings;
        random = session.random.split();
        caller = new BlockingCaller(session, random);
        first = session.createDepartureId();
        second = session.createDepartureId();
        third = session.createDepartureId();
    }

    /** Runs whole cycles until {@code isStopped} or the first violation. */
    void runCycles(BooleanSupplier isStopped) {
        try {
            List.of(first, second, third).forEach(this::loadNextEdition);
            while (!isStopped.getAsBoolean()) {
                runCycle();
            }
        } catch (Polling.NoProgressException e) {
            findings.reportViolation(Promise.PROGRESS, e.toString());
        } catch (BrokenPromiseException | CancellationException _) {
            // The violation has been reported, or the load was abandoned.
        }
    }

    private void runCycle() {
        List<Runnable> lateRetries = new ArrayList<>();
        Command.Buy moving = createPurchase(0);
        Command.Buy cancelled = createPurchase(1);
        BookingReference reference = buyWithoutKey(moving, Cause.BOOKING_MOVED, lateRetries);
        BookingReference cancelledReference = buyWithoutKey(cancelled, Cause.BOOKING_ENDED, lateRetries);
        // Its seat becomes free, so only the stored result keeps the retry from buying it.
        Result<DescribedReceipt> refused = executeWithKey(createPurchase(1), lateRetries);
        require(Promise.NO_DOUBLE_SALE, hasCause(refused, Cause.SEAT_UNAVAILABLE), refused);
        executeOnBooking(cancelledReference, Command.Cancel::new);

        Receipt moved = executeOnBooking(reference, current -> createExchange(current, second, moving.details()));
        // It accepts any version, so only the stored result keeps the retry from moving the booking again.
        Result<DescribedReceipt> reseated =
                executeWithKey(createExchange(moved.reference(), second, moving.details()), lateRetries);
        require(Promise.VALID_REQUEST_IS_ACCEPTED, reseated.isAccepted(), reseated);
        long lastCallNanos = System.nanoTime();
        executeOnBooking(reference, current -> createExchange(current, third, moving.details()));
        loadNextEdition(first);
        loadNextEdition(third);
        checkFreeSeatCount(third, 2 * SEATS_PER_COACH - 1);
        findings.incrementCounter("definitions_replaced");
        checkBooking(Promise.REFERENCE_LEADS_TO_BOOKING, reference, 4, moving.details());
        executeOnBooking(reference, current -> new Command.EraseDetails(current, Command.ANY_VERSION));
        checkBooking(Promise.ERASED_DETAILS_ARE_GONE, moved.reference(), 5, new byte[0]);
        findings.incrementCounter("details_erased");
        if (random.nextBoolean()) {
            retireAndReload(second, 0);
        } else {
            buyWithoutKey(createPurchase(2), Cause.BOOKING_ENDED, lateRetries);
            lastCallNanos = System.nanoTime();
            retireAndReload(first, 1);
        }

        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastCallNanos);
        Polling.sleepMillis(Math.max(0, 2 * Session.REQUEST_TIMEOUT.toMillis() - elapsedMillis));
        lateRetries.forEach(Runnable::run);
        checkManifest(first, List.of());
        checkManifest(second, List.of());
        checkManifest(third, List.of(moving.id()));
        checkBooking(Promise.LATE_RETRY_HAS_NO_EFFECT, reference, 5, new byte[0]);
        executeOnBooking(reference, Command.Cancel::new);
        findings.incrementCounter("booking_cycles");
    }

    /** Buys with a short deadline, after which only the booking id guards a retry. */
    private BookingReference buyWithoutKey(Command.Buy purchase, Cause lateCause, List<Runnable> lateRetries) {
        Supplier<Result<Receipt>> call = caller.createShortLivedCall(purchase);
        Result<Receipt> result = call.get();
        // An attempt with an unknown outcome may have made the booking.
        require(
                Promise.VALID_REQUEST_IS_ACCEPTED,
                result.isAccepted() || hasCause(result, Cause.DUPLICATE_BOOKING),
                result);
        lateRetries.add(() -> {
            // Log time may not have passed the deadline. A second purchase with an equal receipt shows in the manifest.
            Result<Receipt> retried = call.get();
            require(Promise.LATE_RETRY_HAS_NO_EFFECT, hasCause(retried, lateCause) || retried.equals(result), retried);
            findings.incrementCounter(
                    retried.equals(result) ? "late_retries_still_stored" : "late_retries_by_booking_id");
        });
        return result.isAccepted()
                ? result.getValue().reference()
                : Objects.requireNonNull(result.getRejection().currentReference());
    }

    private Result<DescribedReceipt> executeWithKey(Command.BookingCommand command, List<Runnable> lateRetries) {
        Supplier<KeyedCommand.Outcome<DescribedReceipt>> call = caller.createShortLivedCall(
                KeyedCommand.Request.forBooking(command.getBookingId(), random.nextInt(), true)
                        .createExecution(command));
        Result<DescribedReceipt> result = call.get().result();
        lateRetries.add(() -> {
            Result<DescribedReceipt> retried = call.get().result();
            require(Promise.RETRY_RETURNS_FIRST_RESULT, retried.equals(result), retried + " after " + result);
            findings.incrementCounter("late_retries_by_key");
        });
        return result;
    }

    private Receipt executeOnBooking(BookingReference reference, Function<BookingReference, Command<Receipt>> command) {
        Result<Receipt> result = caller.followReference(reference, current -> caller.execute(command.apply(current)));
        require(Promise.REFERENCE_LEADS_TO_BOOKING, result.isAccepted(), command.apply(reference) + " gave " + result);
        return result.getValue();
    }

    private void checkBooking(Promise promise, BookingReference reference, int version, byte[] details) {
        Result<Booking> result =
                caller.followReference(reference, current -> caller.read(new Query.GetBooking(current)));
        require(
                promise,
                result.isAccepted()
                        && result.getValue().version() == version
                        && Arrays.equals(result.getValue().details(), details),
                "%s, expected version=%d and %d bytes of details".formatted(result, version, details.length));
    }

    private void checkFreeSeatCount(DepartureId departure, int expectedCount) {
        Result<Availability> result = caller.read(new Query.GetAvailability(List.of(new LegRange(departure, 0, 1))))
                .getValue()
                .getFirst();
        require(Promise.VALID_REQUEST_IS_ACCEPTED, result.isAccepted(), result);
        Availability availability = result.getValue();
        require(Promise.NO_DOUBLE_SALE, availability.freeSeatCounts().equals(List.of(expectedCount)), availability);
    }

    private void checkManifest(DepartureId departure, List<BookingId> expectedIds) {
        Result<ManifestPage> page = caller.read(new Query.GetManifest(departure, null, 8, false));
        require(Promise.VALID_REQUEST_IS_ACCEPTED, page.isAccepted(), page);
        List<BookingId> ids = page.getValue().bookings().stream()
                .map(booking -> booking.reference().id())
                .toList();
        require(
                Promise.LATE_RETRY_HAS_NO_EFFECT,
                ids.equals(expectedIds),
                "departure=%s has %s, expected %s".formatted(departure, ids, expectedIds));
    }

    private void retireAndReload(DepartureId departure, int bookingCount) {
        executeOnDeparture(new Command.SetSalesOpen(departure, false));
        executeOnDeparture(new Command.RetireDeparture(departure, bookingCount));
        checkListed(departure, state -> state.status() == Status.RETIRED);
        loadNextEdition(departure);
        findings.incrementCounter("departures_reloaded");
    }

    /** Each edition renames a stop, and may swap the indexes of the coaches. */
    private void loadNextEdition(DepartureId departure) {
        List<Coach> coaches = List.of(
                Coach.createNumbered("1", "second", SEATS_PER_COACH),
                Coach.createNumbered("2", "second", SEATS_PER_COACH));
        DepartureDefinition definition = new DepartureDefinition(
                departure,
                List.of(new Stop("A", "Edition " + editionCount++), new Stop("B", "")),
                random.nextBoolean() ? coaches : coaches.reversed());
        executeOnDeparture(new Command.LoadDeparture(definition));
        checkListed(
                departure,
                state -> state.status() == Status.OPEN && state.definitionHash() == definition.computeHash());
    }

    private void executeOnDeparture(Command<Change> command) {
        Result<Change> result = caller.execute(command);
        require(Promise.VALID_REQUEST_IS_ACCEPTED, result.isAccepted(), command + " gave " + result);
    }

    private void checkListed(DepartureId departure, Predicate<DepartureState> expectation) {
        DepartureFilter filter = new DepartureFilter(null, null, departure.getTrain());
        List<DepartureSummary> rows = new ArrayList<>();
        for (Long cursor = DeparturePage.FIRST_CURSOR; cursor != null; ) {
            DeparturePage page =
                    caller.read(new Query.ListDepartures(filter, cursor)).getValue();
            rows.addAll(page.departures());
            cursor = page.nextCursor();
        }
        require(
                Promise.LIST_MATCHES_COMMANDS,
                rows.size() == 1 && expectation.test(rows.getFirst().state()),
                rows);
        findings.incrementCounter("departure_lists");
    }

    private Command.Buy createPurchase(int seatIndex) {
        byte[] details = new byte[DETAILS_LENGTH];
        random.nextBytes(details);
        LineRequest line = new LineRequest.NamedSeats(first, 0, 1, List.of(new Seat(0, seatIndex)));
        return new Command.Buy(new BookingId(random.nextLong(), random.nextLong()), List.of(line), details);
    }

    private static Command.Exchange createExchange(BookingReference reference, DepartureId departure, byte[] details) {
        LineRequest line = new LineRequest.BestAvailable(departure, 0, 1, 0, 1);
        return new Command.Exchange(reference, Command.ANY_VERSION, Command.ALL_LINES, List.of(line), details);
    }

    private static boolean hasCause(Result<?> result, Cause cause) {
        return !result.isAccepted() && result.getRejection().cause() == cause;
    }

    private void require(Promise promise, boolean isKept, Object observation) {
        if (!isKept) {
            findings.reportViolation(
                    promise, "the booking cycle that starts on departure=%s saw %s".formatted(first, observation));
            throw new BrokenPromiseException();
        }
    }
}
