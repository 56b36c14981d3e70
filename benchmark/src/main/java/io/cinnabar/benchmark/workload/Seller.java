package io.cinnabar.benchmark.workload;

import io.cinnabar.benchmark.metrics.Counter;
import io.cinnabar.benchmark.workload.BookingLedger.State;
import io.cinnabar.benchmark.workload.BookingPlanner.Source;
import io.cinnabar.benchmark.workload.PlannedCommand.Kind;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Produces the commands of one thread, and keeps its ledger in step with their outcomes. Not thread-safe.
 *
 * <p>The mix follows from the life of a booking. Of 40 granted holds, 28 are purchased, 4 are released and 8 expire;
 * each purchase earns one cancellation, so the state keeps its size. A hold is sent whenever nothing else is due, so
 * the schedule is kept even while no replies arrive.
 */
public final class Seller {
    private static final int HOLD_PERCENT = 40;
    private static final int PURCHASE_PERCENT = 28;
    private static final int RELEASE_PERCENT = 4;
    private static final int HOLD_VERSION = 1;
    private static final int MAX_CANCELLATION_DRAW_COUNT = 64;

    private final Workload workload;
    private final DepartureCatalog catalog;
    private final int sellerIndex;
    private final long holdDurationNanos;
    private final BookingLedger ledger;
    private final SplittableRandom random;
    private final BookingPlanner planner;
    private final CancellableBookings cancellableBookings;
    private final RankedDraws cancellationDraws;
    private final ArrayDeque<PlannedCommand> followUps = new ArrayDeque<>();
    private final IntArrayQueue expiringSlots = new IntArrayQueue();
    private final LongArrayQueue expiryNanos = new LongArrayQueue();
    private final int[] commandCountsByDeparture;
    private long commandCount;
    private long hotCommandCount;
    private int dueCancellationCount;
    private int dueHotCancellationCount;

    Seller(Workload workload, int sellerIndex, SplittableRandom random) {
        this.workload = workload;
        this.catalog = workload.getCatalog();
        this.sellerIndex = sellerIndex;
        this.holdDurationNanos = workload.getSettings().holdDuration().toNanos();
        this.ledger = workload.getLedger(sellerIndex);
        this.random = random;
        this.planner = new BookingPlanner(workload, sellerIndex, random);
        this.cancellableBookings = new CancellableBookings(catalog.getDepartureCount());
        this.cancellationDraws = new RankedDraws(catalog, random, this::loadCancellation);
        this.commandCountsByDeparture = new int[catalog.getDepartureCount()];
    }

    /** Returns a one-step purchase on a uniformly random departure. */
    public PlannedCommand planPreloadCommand(long nowNanos) {
        return planner.planBooking(Kind.BUY, Source.UNIFORM, nowNanos);
    }

    public PlannedCommand planCommand(long nowNanos) {
        PlannedCommand planned = followUps.poll();
        if (planned == null) {
            planned = planCancellation(nowNanos);
        }
        if (planned == null) {
            Kind kind = random.nextBoolean() ? Kind.NAMED_HOLD : Kind.BEST_AVAILABLE_HOLD;
            boolean isHot = hotCommandCount < catalog.getHotShare() * commandCount;
            planned = planner.planBooking(kind, isHot ? Source.HOT_TRAIN : Source.RANKED, nowNanos);
        }
        int home = ledger.getDeparture(planned.slot(), 0);
        commandCountsByDeparture[home]++;
        commandCount++;
        hotCommandCount += catalog.isHot(home) ? 1 : 0;
        return planned;
    }

    /** Loads the memory that the command's outcome will change, and returns a value that depends on it. */
    public long loadBooking(PlannedCommand planned) {
        int home = ledger.getDeparture(planned.slot(), 0);
        DepartureLayout layout = catalog.getLayout(home);
        int position = layout.seatPlan().getPosition(PackedLine.getSeatCode(ledger.getLine(planned.slot(), 0), 0));
        return workload.getOccupancy().loadSeat(layout, position) + cancellableBookings.loadLastSlot(home);
    }

    /** Applies a command's result, and returns what it counts as. */
    public Counter applyResult(PlannedCommand planned, Result<Receipt> result, long nowNanos) {
        if (result.isAccepted()) {
            applyReceipt(planned, result.getValue(), nowNanos);
            return Counter.CHANGED;
        }
        Rejection.Cause cause = result.getRejection().cause();
        if (!isPlausible(planned, cause, nowNanos)) {
            workload.getViolations()
                    .add("%s of booking=%s was rejected with cause=%s"
                            .formatted(planned.kind(), planned.command().getBookingId(), cause));
        }
        boolean isSoldOut = isLackOfSeats(cause) && catalog.isHot(ledger.getDeparture(planned.slot(), 0));
        applyFailure(planned, false, nowNanos);
        return isSoldOut ? Counter.SOLD_OUT : Counter.REJECTED;
    }

    /** Records that a command changed nothing or, if {@code isOutcomeUnknown}, that it may have. */
    public void applyFailure(PlannedCommand planned, boolean isOutcomeUnknown, long nowNanos) {
        int slot = planned.slot();
        switch (planned.kind()) {
            case NAMED_HOLD, BEST_AVAILABLE_HOLD -> {
                // If the hold was granted after all, the model lacks its seats only until it expires.
                forgetUnassignedSeats(planned);
                removeBooking(slot, planned.areSeatsTaken());
            }
            case BUY -> {
                if (isOutcomeUnknown) {
                    ledger.setState(slot, State.UNCERTAIN);
                } else {
                    removeBooking(slot, planned.areSeatsTaken());
                }
            }
            case PURCHASE -> {
                if (isOutcomeUnknown) {
                    ledger.setState(slot, State.UNCERTAIN);
                } else {
                    scheduleExpiry(slot, nowNanos);
                }
            }
            case RELEASE -> scheduleExpiry(slot, nowNanos);
            case CANCELLATION -> {
                if (!isOutcomeUnknown) {
                    addPurchasedBooking(slot, true);
                }
            }
        }
    }

    /** Frees, in the model, the seats of holds that have certainly expired. */
    public void expireHolds(long nowNanos) {
        while (!expiryNanos.isEmpty() && expiryNanos.peekLong() <= nowNanos) {
            expiryNanos.pollLong();
            removeBooking(expiringSlots.pollInt(), true);
        }
    }

    int getCommandCount(int departure) {
        return commandCountsByDeparture[departure];
    }

    private @Nullable PlannedCommand planCancellation(long nowNanos) {
        if (dueCancellationCount + dueHotCancellationCount == 0) {
            return null;
        }
        boolean isHot = dueHotCancellationCount > 0;
        for (int drawCount = 0; drawCount < MAX_CANCELLATION_DRAW_COUNT; drawCount++) {
            int departure = isHot ? catalog.drawHotDeparture(random) : cancellationDraws.drawDeparture(nowNanos);
            int slot = cancellableBookings.removeSlot(
                    departure, isHot ? random.nextInt() : cancellationDraws.getFraction());
            if (slot != CancellableBookings.NO_SLOT) {
                addDueCancellations(departure, -1);
                ledger.setState(slot, State.UNCERTAIN);
                long header = ledger.getHeader(slot);
                Command.Cancel cancel = new Command.Cancel(
                        workload.createReference(sellerIndex, slot, header),
                        BookingLedger.getPurchasedVersion(header),
                        Command.ALL_LINES);
                return new PlannedCommand(Kind.CANCELLATION, cancel, slot, true, 0);
            }
        }
        return null;
    }

    private long loadCancellation(int departure, int fraction) {
        int slot = cancellableBookings.peekSlot(departure, fraction);
        return slot == CancellableBookings.NO_SLOT
                ? 0
                : ledger.getHeader(slot)
                        + ledger.getLine(slot, 0)
                        + cancellableBookings.loadLastSlot(departure)
                        + commandCountsByDeparture[departure]
                        + catalog.getLayout(departure).id().getSegmentKey();
    }

    private void applyReceipt(PlannedCommand planned, Receipt receipt, long nowNanos) {
        int slot = planned.slot();
        switch (planned.kind()) {
            case NAMED_HOLD, BEST_AVAILABLE_HOLD -> {
                takeSeats(planned, receipt.addedLines());
                planFollowUp(planned, receipt.reference(), nowNanos);
            }
            case BUY -> {
                takeSeats(planned, receipt.addedLines());
                addPurchasedBooking(slot, false);
            }
            case PURCHASE -> {
                addPurchasedBooking(slot, true);
                workload.publishLatestPurchase(sellerIndex, slot);
            }
            case RELEASE, CANCELLATION -> removeBooking(slot, true);
        }
    }

    private void takeSeats(PlannedCommand planned, List<BookedLine> lines) {
        int slot = planned.slot();
        if (planned.kind() == Kind.BEST_AVAILABLE_HOLD) {
            for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
                long line = ledger.getLine(slot, lineIndex);
                ledger.setLine(
                        slot,
                        lineIndex,
                        PackedLine.withSeats(line, lines.get(lineIndex).seats()));
            }
        }
        if (!planned.areSeatsTaken()) {
            workload.toggleSeats(ledger, slot);
        }
        forgetUnassignedSeats(planned);
    }

    private void forgetUnassignedSeats(PlannedCommand planned) {
        if (planned.kind() == Kind.BEST_AVAILABLE_HOLD) {
            long header = ledger.getHeader(planned.slot());
            for (int lineIndex = 0; lineIndex < BookingLedger.getLineCount(header); lineIndex++) {
                int departure = ledger.getDeparture(planned.slot(), lineIndex);
                workload.getOccupancy().addUnassignedSeats(departure, -BookingLedger.getPartySize(header));
            }
        }
    }

    private void planFollowUp(PlannedCommand hold, BookingReference reference, long nowNanos) {
        int slot = hold.slot();
        int fate = random.nextInt(HOLD_PERCENT);
        if (fate < PURCHASE_PERCENT) {
            byte[] details = workload.createDetails(reference.id(), BookingLedger.getPartySize(ledger.getHeader(slot)));
            Command.Purchase purchase = new Command.Purchase(reference, HOLD_VERSION, details);
            followUps.add(new PlannedCommand(Kind.PURCHASE, purchase, slot, true, hold.holdNanos()));
        } else if (fate < PURCHASE_PERCENT + RELEASE_PERCENT) {
            followUps.add(new PlannedCommand(
                    Kind.RELEASE, new Command.Release(reference, HOLD_VERSION), slot, true, hold.holdNanos()));
        } else {
            scheduleExpiry(slot, nowNanos);
        }
    }

    private void addPurchasedBooking(int slot, boolean earnsCancellation) {
        int home = ledger.getDeparture(slot, 0);
        ledger.setState(slot, State.PURCHASED);
        cancellableBookings.addSlot(home, slot);
        if (earnsCancellation) {
            addDueCancellations(home, 1);
        }
    }

    private void addDueCancellations(int departure, int count) {
        if (catalog.isHot(departure)) {
            dueHotCancellationCount += count;
        } else {
            dueCancellationCount += count;
        }
    }

    private void scheduleExpiry(int slot, long nowNanos) {
        expiringSlots.addInt(slot);
        expiryNanos.addLong(nowNanos + holdDurationNanos);
    }

    private void removeBooking(int slot, boolean areSeatsTaken) {
        if (areSeatsTaken) {
            workload.toggleSeats(ledger, slot);
        }
        ledger.freeSlot(slot);
    }

    /** Returns whether a correct system can reject the command for {@code cause}. */
    private boolean isPlausible(PlannedCommand planned, Rejection.Cause cause, long nowNanos) {
        // Half of the hold's duration, because log time is corrected when the leader changes.
        boolean mayHaveExpired = nowNanos - planned.holdNanos() > holdDurationNanos / 2;
        boolean isHoldGone = cause == Rejection.Cause.HOLD_EXPIRED || cause == Rejection.Cause.BOOKING_NOT_FOUND;
        boolean isStorageFull = cause == Rejection.Cause.STORAGE_FULL;
        return switch (planned.kind()) {
            case NAMED_HOLD, BEST_AVAILABLE_HOLD, BUY -> isLackOfSeats(cause) || isStorageFull;
            case PURCHASE, RELEASE -> (isHoldGone && mayHaveExpired) || isStorageFull;
            case CANCELLATION -> false;
        };
    }

    private static boolean isLackOfSeats(Rejection.Cause cause) {
        return cause == Rejection.Cause.SEAT_UNAVAILABLE || cause == Rejection.Cause.SOLD_OUT;
    }
}
