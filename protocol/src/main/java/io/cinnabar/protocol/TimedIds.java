package io.cinnabar.protocol;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;

/**
 * Request ids and booking ids that state their expiry time. The cluster refuses such an id after that time, so it needs no
 * record of it any longer. Any other id is <i>opaque</i>.
 *
 * <p>As a UUID, a timed id is {@code TTTTTTTT-c1aa-8ba2-RRRR-RRRRRRRRRRRR}: the expiry time in unsigned seconds since 1970,
 * a marker with UUID version 8, and 64 random bits. The form is part of the state format, so it cannot change.
 */
public final class TimedIds {
    /** An id that expires later than this after the log time is refused. */
    public static final Duration MAX_LIFETIME = Duration.ofDays(2);

    /** Equals the Java client's default retention of a result. */
    public static final Duration DEFAULT_LIFETIME = Duration.ofSeconds(70);

    private static final int MARKER = 0xC1AA_8BA2;
    private static final long MAX_EXPIRY_SECONDS = 0xFFFF_FFFFL;
    private static final long MAX_LIFETIME_MILLIS = MAX_LIFETIME.toMillis();
    private static final long MILLIS_PER_SECOND = 1000;

    /** Replicas create no ids, so they do not initialize the generator. */
    private static final class RandomHolder {
        static final SecureRandom RANDOM = new SecureRandom();
    }

    private TimedIds() {}

    /** Returns a new id that expires {@code lifetime} from now by this machine's clock, rounded up to a second. */
    public static UUID create(Duration lifetime) {
        if (lifetime.isNegative() || lifetime.isZero() || lifetime.compareTo(MAX_LIFETIME) >= 0) {
            throw new IllegalArgumentException(
                    "lifetime=%s is not positive and less than %s".formatted(lifetime, MAX_LIFETIME));
        }
        long expiryMillis = Instant.now().plus(lifetime).toEpochMilli();
        long expirySeconds = (expiryMillis + MILLIS_PER_SECOND - 1) / MILLIS_PER_SECOND;
        return new UUID(createHigh(expirySeconds), RandomHolder.RANDOM.nextLong());
    }

    /** Returns the high half of the ids that expire at {@code expirySeconds} since 1970. */
    public static long createHigh(long expirySeconds) {
        if (expirySeconds < 0 || expirySeconds > MAX_EXPIRY_SECONDS) {
            throw new IllegalArgumentException(
                    "expirySeconds=%d is outside 0..%d".formatted(expirySeconds, MAX_EXPIRY_SECONDS));
        }
        return (expirySeconds << Integer.SIZE) | Integer.toUnsignedLong(MARKER);
    }

    public static boolean isTimed(long idHigh) {
        return (int) idHigh == MARKER;
    }

    /** Returns {@code hashHigh}, with one bit inverted if it has the marker by chance. */
    public static long toOpaqueHigh(long hashHigh) {
        return isTimed(hashHigh) ? hashHigh ^ (1L << (Integer.SIZE - 1)) : hashHigh;
    }

    public static long getExpirySeconds(long timedIdHigh) {
        return timedIdHigh >>> Integer.SIZE;
    }

    /** Returns the last log time at which the id is valid. */
    public static long getExpiryTime(long timedIdHigh) {
        return getExpirySeconds(timedIdHigh) * MILLIS_PER_SECOND;
    }

    /** Returns false for an opaque id. */
    public static boolean isExpired(long idHigh, long logTime) {
        return isTimed(idHigh) && logTime > getExpiryTime(idHigh);
    }

    /** Returns whether the id is timed, and has expired or expires more than {@link #MAX_LIFETIME} after {@code logTime}. */
    public static boolean isOutsideWindow(long idHigh, long logTime) {
        return isTimed(idHigh)
                && (logTime > getExpiryTime(idHigh) || logTime < getExpiryTime(idHigh) - MAX_LIFETIME_MILLIS);
    }
}
