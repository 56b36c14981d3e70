package io.cinnabar.inventory.model;

import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import java.util.Set;
import java.util.function.Supplier;

/** Ends an operation of the naive model with a rejection. */
final class RejectedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient Rejection rejection;

    RejectedException(Rejection rejection) {
        super(null, null, false, false);
        this.rejection = rejection;
    }

    static void rejectIf(boolean condition, Cause cause) {
        if (condition) {
            throw new RejectedException(new Rejection(cause, Rejection.NO_LINE, null, 0));
        }
    }

    static void rejectIf(boolean condition, Cause cause, ModelBooking booking, Set<Long> declaredKeys) {
        if (condition) {
            throw new RejectedException(
                    new Rejection(cause, Rejection.NO_LINE, booking.getReference(declaredKeys), booking.version));
        }
    }

    static <T> Result<T> toResult(Supplier<T> operation) {
        try {
            return new Result.Accepted<>(operation.get());
        } catch (RejectedException e) {
            return new Result.Rejected<>(e.rejection);
        }
    }
}
