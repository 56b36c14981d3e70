package io.cinnabar.client;

import io.cinnabar.protocol.Refusal;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** A request that ended without a result. It has no stack trace, which would only show the client's I/O thread. */
public final class CinnabarException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What ended the request. Whether it was applied is a separate question: see {@link #isOutcomeUnknown}. */
    public enum Reason {
        /** No replica answered within the request timeout. */
        TIMEOUT,
        /** The one replica that the request was pinned to is unreachable or refused it. */
        UNAVAILABLE,
        /** The client already has the most requests or bytes in flight, or the cluster is overloaded. */
        BACKPRESSURE,
        /** The client is closed. */
        CLOSED,
        /** The request does not follow its format or exceeds a limit. */
        MALFORMED,
        /** The token's role does not permit the request. */
        FORBIDDEN,
        /** The replica refused the token, or the client refused the replica's certificate. */
        UNAUTHENTICATED,
        /** The replica belongs to another cluster. */
        WRONG_CLUSTER,
        /** The client and the replica do not understand each other's frames. */
        PROTOCOL_ERROR,
        /** The command reached the log after its deadline. */
        DEADLINE_EXCEEDED,
        /** The command's deadline is further ahead than the cluster keeps results. */
        DEADLINE_TOO_FAR,
        /** The cluster holds the result of a different command with the same request id. */
        REQUEST_ID_REUSED,
        /** The departure has no room for another stored result until earlier ones expire. */
        RESULT_STORE_FULL,
        /** The state is at its memory limit, so commands that add to it are refused. */
        MEMORY_FULL,
        /** A timed request id or booking id has expired, or expires too late. An earlier call may have been applied. */
        ID_EXPIRED
    }

    private final Reason reason;
    private final boolean isOutcomeUnknown;
    private final @Nullable Refusal lastRefusal;
    private final String detail;

    public CinnabarException(Reason reason, boolean isOutcomeUnknown, @Nullable Refusal lastRefusal, String detail) {
        super(reason + (isOutcomeUnknown ? " (outcome unknown): " : " (not applied): ") + detail, null, false, false);
        this.reason = reason;
        this.isOutcomeUnknown = isOutcomeUnknown;
        this.lastRefusal = lastRefusal;
        this.detail = detail;
    }

    /** Returns this failure for a command of which an earlier attempt may have taken effect, or still may. */
    public CinnabarException withUnknownOutcome() {
        return new CinnabarException(reason, true, lastRefusal, detail);
    }

    public Reason getReason() {
        return reason;
    }

    /**
     * Returns true if the command may have been applied, or may still be until its deadline; false if this call
     * certainly did not apply it and never will. It is always false for a read.
     */
    public boolean isOutcomeUnknown() {
        return isOutcomeUnknown;
    }

    /** Returns the latest refusal that a replica gave for the request. */
    public Optional<Refusal> getLastRefusal() {
        return Optional.ofNullable(lastRefusal);
    }

    /** Returns whether a read that ended with {@code failure} may succeed if it is repeated. */
    public static boolean isTransient(@Nullable Throwable failure) {
        return failure instanceof RejectedExecutionException
                || (failure instanceof CinnabarException refusal
                        && (refusal.reason == Reason.UNAVAILABLE
                                || refusal.reason == Reason.TIMEOUT
                                || refusal.reason == Reason.BACKPRESSURE));
    }
}
