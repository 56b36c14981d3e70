package io.cinnabar.benchmark.workload;

import io.cinnabar.protocol.inventory.Command;

/**
 * A command that a {@link Seller} has produced and whose outcome it must be told.
 *
 * @param slot the booking's slot in the seller's ledger
 * @param areSeatsTaken whether the occupancy model already contains the booking's seats
 * @param holdNanos when the booking's hold was produced; 0 for a cancellation
 */
public record PlannedCommand(
        Kind kind, Command.BookingCommand command, int slot, boolean areSeatsTaken, long holdNanos) {
    /** {@code BUY} occurs only while preloading. */
    public enum Kind {
        NAMED_HOLD,
        BEST_AVAILABLE_HOLD,
        PURCHASE,
        RELEASE,
        CANCELLATION,
        BUY
    }
}
