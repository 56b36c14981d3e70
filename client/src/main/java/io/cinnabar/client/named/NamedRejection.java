package io.cinnabar.client.named;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Rejection;
import org.jspecify.annotations.Nullable;

/**
 * Why a request was not accepted.
 *
 * @param lineIndex the zero-based index of the request's line that caused it, if one did
 * @param currentReference of the booking that caused it, if {@link Rejection.Cause#hasCurrentBooking}
 * @param bookingCount the purchased bookings whose deletion a retirement must confirm
 */
public record NamedRejection(
        Rejection.Cause cause,
        String message,
        @Nullable Integer lineIndex,
        @Nullable String currentReference,
        @Nullable Integer currentVersion,
        @Nullable Integer bookingCount) {

    static final NamedRejection DEFINITION_CHANGED = new NamedRejection(Rejection.Cause.DEFINITION_CHANGED);

    NamedRejection(Rejection.Cause cause) {
        this(cause, cause.getDescription());
    }

    NamedRejection(Rejection.Cause cause, String message) {
        this(cause, message, null, null, null, null);
    }

    public static NamedRejection from(Rejection rejection) {
        BookingReference reference = rejection.currentReference();
        boolean hasCount = rejection.cause() == Rejection.Cause.BOOKINGS_NOT_CONFIRMED;
        return new NamedRejection(
                rejection.cause(),
                rejection.cause().getDescription() + (hasCount ? "; bookingCount=" + rejection.bookingCount() : ""),
                rejection.lineIndex() == Rejection.NO_LINE ? null : rejection.lineIndex(),
                reference == null ? null : reference.toString(),
                reference == null ? null : rejection.currentVersion(),
                hasCount ? rejection.bookingCount() : null);
    }

    static NamedRejection forBooking(Rejection.Cause cause, String reference, int version) {
        return new NamedRejection(cause, cause.getDescription(), null, reference, version, null);
    }

    Rejection toRejection() {
        return new Rejection(
                cause,
                requireNonNullElse(lineIndex, Rejection.NO_LINE),
                currentReference == null ? null : BookingReference.parse(currentReference),
                requireNonNullElse(currentVersion, 0));
    }

    NamedRejection withMessage(String newMessage) {
        return new NamedRejection(cause, newMessage, lineIndex, currentReference, currentVersion, bookingCount);
    }

    NamedRejection withLineIndex(int index) {
        return new NamedRejection(cause, message, index, currentReference, currentVersion, bookingCount);
    }
}
