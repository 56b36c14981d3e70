package io.cinnabar.verification.simulation.check;

import java.util.Locale;

/** What a simulation checks. */
public enum Invariant {
    ONE_LEADER_PER_TERM,
    /** All replicas execute the same entry at an index, whatever crashed in between. */
    ONE_COMMITTED_LOG,
    /** An entry is executed, and so acknowledged, only after a majority has synced it. */
    COMMITTED_IS_DURABLE,
    /** Every majority of intact replicas has one without a gap that has synced all through the highest skip point. */
    SKIPPED_PREFIX_IS_STORED,
    /** A replica with a gap holds no snapshot for a peer, which would rely on a state that no disk of its own has. */
    GAP_SERVES_NO_STATE,

    /** A reply is the oracle's result of an entry that was committed while the attempt was open. */
    REPLY_MATCHES_ORACLE,
    /** A read is the oracle's result at a position that was the latest at some time while the read was open. */
    READ_MATCHES_ORACLE,
    DIGEST_MATCHES_ORACLE,
    /** A request id has its first result while that is retained, and no later retry creates a booking again. */
    APPLIED_ONCE,
    /** A command whose attempts were all refused as not applied never reaches the log. */
    REFUSAL_IS_FINAL,
    NO_SEAT_SOLD_TWICE,
    /** Every reference ever issued leads to the booking, with the version and details that its receipts imply. */
    BOOKING_MATCHES_RECEIPTS,
    /** The list has each departure once, with the status and definition that the accepted commands imply. */
    LIST_MATCHES_COMMANDS,
    /** The change feed has exactly the oracle's events, in order, and folding them gives its bookings. */
    FEED_MATCHES_ORACLE,
    /** Crashes, power losses and I/O errors never damage synced data, which a repair would otherwise hide. */
    NO_UNEXPLAINED_DAMAGE,
    /** A replica stops only for an injected crash, I/O error or full disk. */
    NO_UNEXPECTED_EXCEPTION,
    /** The core executor never waits for the disk. */
    NO_IO_ON_CORE,
    /** Once faults stop, every replica serves, votes and reaches the oracle's digest. */
    PROGRESS;

    public Violation createViolation(String format, Object... arguments) {
        return new Violation(this, String.format(Locale.ROOT, format, arguments), null);
    }
}
