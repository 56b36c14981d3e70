package io.cinnabar.verification.simulation.check;

import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The life of every booking, derived from receipts alone. */
final class BookingLedger {
    private static final class Entry {
        final List<BookingReference> references = new ArrayList<>();
        final Set<DepartureId> departures = new HashSet<>();
        BookingStatus status = BookingStatus.HELD;
        String seller = "";
        int version;
        long expiryTime;
        byte[] details = new byte[0];

        boolean isHiddenFrom(String caller) {
            return CallerNames.isRetailer(caller) && !seller.equals(CallerNames.getTokenName(caller));
        }

        boolean isPurchased() {
            return status == BookingStatus.PURCHASED && !departures.isEmpty();
        }

        boolean isLive(long logTime) {
            return isPurchased() || (status == BookingStatus.HELD && !departures.isEmpty() && logTime < expiryTime);
        }
    }

    private final Map<BookingId, Entry> entries = new HashMap<>();
    private final Counters counters;
    private final StateReader state;

    BookingLedger(Counters counters, StateReader state) {
        this.counters = counters;
        this.state = state;
    }

    /** Precedes {@link #recordReceipt}. */
    void recordCaller(Command.BookingCommand command, String caller) {
        Entry entry = entries.computeIfAbsent(command.getBookingId(), _ -> new Entry());
        if (!(command instanceof Command.BookingUpdate)) {
            entry.seller = CallerNames.getTokenName(caller);
        }
        Entry hold = command instanceof Command.ExchangeForHold exchange
                ? entries.get(exchange.hold().id())
                : null;
        if (entry.isHiddenFrom(caller) || (hold != null && hold.isHiddenFrom(caller))) {
            throw Invariant.BOOKING_MATCHES_RECEIPTS.createViolation(
                    "caller=%s changed another seller's booking with command=%s", caller, command);
        }
    }

    /** {@code departures} are those on which the booking has seats afterwards. */
    void recordReceipt(Command.BookingCommand command, Receipt receipt, Set<DepartureId> departures, long logTime) {
        Entry entry = entries.computeIfAbsent(command.getBookingId(), _ -> new Entry());
        if (command instanceof Command.EraseDetails && receipt.status() == BookingStatus.CANCELLED) {
            if (entry.isPurchased()) {
                throw Invariant.BOOKING_MATCHES_RECEIPTS.createViolation(
                        "command=%s reports a live booking as ended", command);
            }
            return;
        }
        boolean isAllowed = command instanceof Command.BookingUpdate update
                ? entry.isLive(logTime)
                        && (update.expectedVersion() == Command.ANY_VERSION
                                || update.expectedVersion() == entry.version)
                : entry.version == 0;
        if (!isAllowed || receipt.version() != entry.version + 1) {
            throw Invariant.APPLIED_ONCE.createViolation(
                    "command=%s gave receipt=%s at logTime=%d, after status=%s and version=%d",
                    command, receipt, logTime, entry.status, entry.version);
        }
        entry.status = receipt.status();
        entry.version = receipt.version();
        entry.expiryTime = receipt.expiryTime();
        entry.details = getDetailsAfter(command, entry.details);
        entry.departures.clear();
        entry.departures.addAll(departures);
        if (departures.isEmpty()
                != (entry.status == BookingStatus.RELEASED || entry.status == BookingStatus.CANCELLED)) {
            throw Invariant.BOOKING_MATCHES_RECEIPTS.createViolation(
                    "command=%s gave receipt=%s, but leaves seats on departures=%s", command, receipt, departures);
        }
        if (command instanceof Command.ExchangeForHold exchange) {
            Entry hold = Objects.requireNonNull(entries.get(exchange.hold().id()));
            hold.status = BookingStatus.RELEASED;
            checkReferences(hold);
        }
        if (!entry.references.contains(receipt.reference())) {
            entry.references.add(receipt.reference());
        }
        counters.add(Counter.ERASED_DETAILS, command instanceof Command.EraseDetails ? 1 : 0);
        checkReferences(entry);
    }

    void recordRejection(Command.BookingCommand command, Rejection.Cause cause, String caller) {
        counters.add(Counter.LATE_RETRIES_OF_ENDED_BOOKINGS, cause == Rejection.Cause.BOOKING_ENDED ? 1 : 0);
        counters.add(Counter.LATE_RETRIES_OF_MOVED_BOOKINGS, cause == Rejection.Cause.BOOKING_MOVED ? 1 : 0);
        Entry entry = entries.get(command.getBookingId());
        if (cause == Rejection.Cause.BOOKING_NOT_FOUND
                && entry != null
                && entry.isPurchased()
                && !entry.isHiddenFrom(caller)) {
            throw Invariant.BOOKING_MATCHES_RECEIPTS.createViolation("command=%s did not find its booking", command);
        }
    }

    void removeDeparture(DepartureId departure) {
        for (Entry entry : entries.values()) {
            if (entry.departures.remove(departure) || entry.references.size() > 1) {
                checkReferences(entry);
            }
        }
    }

    private static byte[] getDetailsAfter(Command.BookingCommand command, byte[] details) {
        return switch (command) {
            case Command.Buy buy -> buy.details();
            case Command.Purchase purchase -> purchase.details();
            case Command.Exchange exchange -> Objects.requireNonNullElse(exchange.details(), details);
            case Command.EraseDetails _ -> new byte[0];
            default -> details;
        };
    }

    /** A hold may have expired, so it is read only once it is purchased or released. */
    private void checkReferences(Entry entry) {
        if (entry.status == BookingStatus.HELD) {
            return;
        }
        for (BookingReference reference : entry.references) {
            Result<Booking> result = followReference(reference, entry.version);
            boolean isExpected = entry.isPurchased()
                    ? result.isAccepted()
                            && result.getValue().version() == entry.version
                            && Arrays.equals(result.getValue().details(), entry.details)
                    : !result.isAccepted() && result.getRejection().cause() == Rejection.Cause.BOOKING_NOT_FOUND;
            if (!isExpected) {
                throw Invariant.BOOKING_MATCHES_RECEIPTS.createViolation(
                        "reference=%s leads to %s, expected status=%s and version=%d on departures=%s",
                        reference, result, entry.status, entry.version, entry.departures);
            }
        }
    }

    /** Each command, and each retirement of a departure that it added, can add one step. */
    private Result<Booking> followReference(BookingReference reference, int version) {
        Result<Booking> result = state.read(new Query.GetBooking(reference));
        for (int stepCount = 0; stepCount < 2 * version && !result.isAccepted(); stepCount++) {
            BookingReference next = result.getRejection().currentReference();
            if (next == null) {
                break;
            }
            counters.increment(Counter.FOLLOWED_REFERENCES);
            result = state.read(new Query.GetBooking(next));
        }
        return result;
    }
}
