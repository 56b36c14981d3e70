package io.cinnabar.api.http;

import io.cinnabar.client.named.NamedRejection;
import io.cinnabar.protocol.inventory.Rejection;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** An RFC 9457 problem. The components from {@code outcome} on are extension members. */
public record Problem(
        String type,
        String title,
        int status,
        String detail,
        @Nullable String instance,
        Outcome outcome,
        @Nullable Integer lineIndex,
        @Nullable String currentReference,
        @Nullable Integer currentVersion,
        @Nullable Integer bookingCount) {
    /** A detail may quote the request, and must not make the response as large. */
    private static final int MAX_DETAIL_LENGTH = 1000;

    /** What this request did to the inventory. */
    public enum Outcome {
        NOT_APPLIED,
        UNKNOWN
    }

    public Problem {
        detail = detail.length() <= MAX_DETAIL_LENGTH ? detail : detail.substring(0, MAX_DETAIL_LENGTH) + "...";
    }

    public static Problem create(ProblemType type) {
        return create(type, type.getTitle());
    }

    static Problem create(ProblemType type, String detail) {
        Outcome outcome = type.isOutcomeUnknown() ? Outcome.UNKNOWN : Outcome.NOT_APPLIED;
        return new Problem(
                formatType(type), type.getTitle(), type.getStatus(), detail, null, outcome, null, null, null, null);
    }

    public static Problem from(NamedRejection rejection) {
        return new Problem(
                formatType(rejection.cause()),
                rejection.cause().getDescription(),
                getStatus(rejection.cause()),
                rejection.message(),
                null,
                Outcome.NOT_APPLIED,
                rejection.lineIndex(),
                rejection.currentReference(),
                rejection.currentVersion(),
                rejection.bookingCount());
    }

    static String formatType(Enum<?> cause) {
        return "urn:cinnabar:problem:" + cause.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    Problem withInstance(String path) {
        return new Problem(
                type, title, status, detail, path, outcome, lineIndex, currentReference, currentVersion, bookingCount);
    }

    Problem withUnknownOutcome() {
        return new Problem(
                type,
                title,
                status,
                detail,
                instance,
                Outcome.UNKNOWN,
                lineIndex,
                currentReference,
                currentVersion,
                bookingCount);
    }

    static int getStatus(Rejection.Cause cause) {
        return switch (cause) {
            case DEPARTURE_NOT_FOUND, BOOKING_NOT_FOUND, HOLD_NOT_FOUND -> 404;
            case HOLD_EXPIRED, BOOKING_ENDED -> 410;
            case PRECONDITION_FAILED -> 412;
            case STOP_NOT_FOUND,
                    SEAT_NOT_BOOKED,
                    QUOTA_NOT_FOUND,
                    QUOTA_NOT_APPLICABLE,
                    TOO_MANY_QUOTAS,
                    PICKUP_NOT_ALLOWED,
                    DROP_OFF_NOT_ALLOWED,
                    CLASS_NOT_FOUND,
                    SEAT_NOT_FOUND,
                    LINE_NOT_FOUND,
                    BOOKING_TOO_LARGE,
                    RETIRE_TIME_PASSED -> 422;
            default -> 409;
        };
    }
}
