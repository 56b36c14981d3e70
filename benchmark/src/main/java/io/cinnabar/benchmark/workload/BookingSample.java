package io.cinnabar.benchmark.workload;

import io.cinnabar.benchmark.workload.BookingLedger.State;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;

/** A booking whose purchase was acknowledged, to be read back while its seller keeps running. Thread-safe. */
public final class BookingSample {
    private static final int MAX_DRAW_COUNT = 100;

    private final Workload workload;
    private final BookingLedger ledger;
    private final int slot;
    private final long header;
    private final BookingReference reference;

    private BookingSample(Workload workload, int sellerIndex, int slot, long header) {
        this.workload = workload;
        this.ledger = workload.getLedger(sellerIndex);
        this.slot = slot;
        this.header = header;
        this.reference = workload.createReference(sellerIndex, slot, header);
    }

    /** Returns a uniformly random purchased booking, unless there are hardly any. */
    public static Optional<BookingSample> drawRandom(Workload workload, SplittableRandom random) {
        Optional<BookingSample> sample = Optional.empty();
        for (int drawCount = 0; sample.isEmpty() && drawCount < MAX_DRAW_COUNT; drawCount++) {
            int sellerIndex = random.nextInt(workload.getLedgers().size());
            int slotCount = workload.getLedger(sellerIndex).getSlotCount();
            sample = read(workload, sellerIndex, random.nextInt(Math.max(1, slotCount)));
        }
        return sample;
    }

    /** Returns the latest purchase of a random seller, unless it is already being cancelled. */
    public static Optional<BookingSample> drawLatest(Workload workload, SplittableRandom random) {
        int sellerIndex = random.nextInt(workload.getLedgers().size());
        return read(workload, sellerIndex, workload.getLatestPurchaseSlot(sellerIndex));
    }

    private static Optional<BookingSample> read(Workload workload, int sellerIndex, int slot) {
        BookingLedger ledger = workload.getLedger(sellerIndex);
        long header = slot < ledger.getSlotCount() ? ledger.getHeader(slot) : 0;
        if (BookingLedger.getState(header) != State.PURCHASED) {
            return Optional.empty();
        }
        try {
            BookingSample sample = new BookingSample(workload, sellerIndex, slot, header);
            return ledger.getHeader(slot) == header ? Optional.of(sample) : Optional.empty();
        } catch (IllegalArgumentException e) {
            return Optional.empty(); // The seller reused the slot meanwhile, and its departures were not yet distinct.
        }
    }

    public Query.GetBooking createQuery() {
        return new Query.GetBooking(reference);
    }

    /** Returns whether a cancellation of the booking has been acknowledged. */
    public boolean isCancelled() {
        return BookingLedger.getGeneration(ledger.getHeader(slot)) != BookingLedger.getGeneration(header);
    }

    /**
     * Records a violation unless {@code result} is what a linearizable read can return.
     *
     * @param wasCancelled {@link #isCancelled} before the read was sent
     */
    public void checkResult(Result<Booking> result, boolean wasCancelled) {
        if (!result.isAccepted()) {
            if (ledger.getHeader(slot) == header) {
                addViolation("is purchased, but a read returned "
                        + result.getRejection().cause());
            }
        } else if (wasCancelled) {
            addViolation("is cancelled, but a later read returned it");
        } else if (result.getValue().status() != BookingStatus.PURCHASED) {
            addViolation(
                    "is purchased, but a read returned " + result.getValue().status());
        } else if (!Arrays.equals(
                result.getValue().details(),
                workload.createDetails(reference.id(), BookingLedger.getPartySize(header)))) {
            addViolation("was read back with other details");
        }
    }

    private void addViolation(String message) {
        workload.getViolations().add("booking=%s %s".formatted(reference.id(), message));
    }
}
