package io.cinnabar.replica.request;

import io.cinnabar.protocol.Refusal;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Times a client from its first refusal for overload to its next result, separately for commands and reads. Thread-safe. */
public final class RefusalTimer {
    private static final long NOT_REFUSED = Long.MIN_VALUE;

    private final LongSupplier nanoClock;
    private final AtomicLong commandStartNanos = new AtomicLong(NOT_REFUSED);
    private final AtomicLong readStartNanos = new AtomicLong(NOT_REFUSED);

    public RefusalTimer(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    public void recordRefusal(boolean isCommand, Refusal refusal) {
        if (refusal == Refusal.OVERLOADED) {
            selectStartNanos(isCommand).compareAndSet(NOT_REFUSED, nanoClock.getAsLong());
        }
    }

    public void recordResults(boolean isCommand) {
        selectStartNanos(isCommand).lazySet(NOT_REFUSED);
    }

    /** Returns 0 if no refusal has followed the last result. */
    public long getWaitMillis(boolean isCommand) {
        long startNanos = selectStartNanos(isCommand).get();
        return startNanos == NOT_REFUSED ? 0 : TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - startNanos);
    }

    private AtomicLong selectStartNanos(boolean isCommand) {
        return isCommand ? commandStartNanos : readStartNanos;
    }
}
