package io.cinnabar.api.http;

import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.SalesState;

/** The failures other than the inventory's rejections. A constant's name is part of the API, as its type URI. */
public enum ProblemType {
    INVALID_REQUEST(400, "the request is malformed or exceeds a limit"),
    IDEMPOTENCY_KEY_MISSING(400, "the operation requires an Idempotency-Key header"),
    UNAUTHENTICATED(401, "a valid bearer token is required"),
    FORBIDDEN(403, "the token's role does not permit the operation"),
    CROSS_ORIGIN_REQUEST(403, "the Host or Origin header does not name this replica"),
    PATH_NOT_FOUND(404, "no operation has this path"),
    METHOD_NOT_ALLOWED(405, "the path has no operation with this method"),
    REQUEST_IN_PROGRESS(409, "a request with this Idempotency-Key is in progress"),
    CURSOR_EXPIRED(410, "the events after the cursor are no longer retained"),
    CURSOR_OF_OTHER_HISTORY(410, "the cursor is of another cluster, or of events that were undone"),
    BODY_TOO_LARGE(413, "the body exceeds the operation's limit"),
    UNSUPPORTED_MEDIA_TYPE(415, "the Content-Type must be application/json"),
    IDEMPOTENCY_KEY_REUSED(422, "the Idempotency-Key belongs to a different request"),
    KEY_EXPIRED(422, "the timed key or id has expired, or expires over 48 hours from now"),
    RATE_LIMITED(429, "the token has exceeded its request rate"),
    HEADER_TOO_LARGE(431, "the request line or the header exceeds its limit"),
    INTERNAL_ERROR(500, "the replica failed to process the request"),
    RECOVERING(503, "the replica is catching up"),
    NO_LEADER(503, "the replica knows no leader"),
    OVERLOADED(503, "the replica has no capacity for the request"),
    DRAINING(503, "the replica is shutting down"),
    DISK_FULL(503, "the replica's disk is almost full"),
    MEMORY_FULL(503, "the state is at its memory limit"),
    DISK_STALLED(503, "a sync hangs on the replica's disk"),
    CERTIFICATE_EXPIRED(503, "a certificate of the replica has expired"),
    STALLED(503, "no log entry is being committed and applied"),
    CLOCK_UNSYNCHRONIZED(503, "the wall clocks of the replicas disagree"),
    READ_ONLY(421, "this replica is a reader; send the request to a voter"),
    UNRESPONSIVE(503, "the replica's core thread does not respond"),
    DEADLINE_EXCEEDED(503, "the command reached the log outside its deadline"),
    RESULT_STORE_FULL(503, "the departure cannot store another result until earlier ones expire"),
    OUTCOME_UNKNOWN(503, "the command may have been applied; repeat it with the same Idempotency-Key");

    private final int status;
    private final String title;

    ProblemType(int status, String title) {
        this.status = status;
        this.title = title;
    }

    public static ProblemType from(Refusal refusal) {
        return switch (refusal) {
            case RECOVERING -> RECOVERING;
            case NO_LEADER -> NO_LEADER;
            case OVERLOADED -> OVERLOADED;
            case DRAINING -> DRAINING;
            case DISK_FULL -> DISK_FULL;
            case MEMORY_FULL -> MEMORY_FULL;
            case CLOCK_UNSYNCHRONIZED -> CLOCK_UNSYNCHRONIZED;
            case READ_ONLY -> READ_ONLY;
            case MALFORMED -> INVALID_REQUEST;
            case FORBIDDEN -> FORBIDDEN;
            case OUTCOME_UNKNOWN -> OUTCOME_UNKNOWN;
        };
    }

    /** Returns the reason for {@code sales}, which must not be {@link SalesState#RUNNING}. */
    public static ProblemType from(SalesState sales) {
        return switch (sales) {
            case RUNNING -> throw new IllegalArgumentException("sales=RUNNING is no problem");
            case MEMORY_FULL -> MEMORY_FULL;
            case DISK_FULL -> DISK_FULL;
            case OVERLOADED -> OVERLOADED;
            case CERTIFICATE_EXPIRED -> CERTIFICATE_EXPIRED;
            case CLOCK_UNSYNCHRONIZED -> CLOCK_UNSYNCHRONIZED;
            case STALLED -> STALLED;
            case NO_LEADER, UNREACHABLE -> NO_LEADER;
            case RECOVERING -> RECOVERING;
            case DRAINING -> DRAINING;
        };
    }

    int getStatus() {
        return status;
    }

    String getTitle() {
        return title;
    }

    boolean isOutcomeUnknown() {
        return this == OUTCOME_UNKNOWN || this == REQUEST_IN_PROGRESS || this == INTERNAL_ERROR || this == KEY_EXPIRED;
    }

    boolean isRetryable() {
        return status == 503 || this == RATE_LIMITED || this == REQUEST_IN_PROGRESS;
    }
}
