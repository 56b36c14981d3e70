package io.cinnabar.transport.security;

/**
 * The limits of a token with the role {@code retail}.
 *
 * @param requestsPerSecond on each replica
 * @param heldSeats in its unexpired holds on each departure
 */
public record RetailLimits(int requestsPerSecond, int heldSeats) {
    public static final RetailLimits DEFAULT = new RetailLimits(100, 32);
    public static final int MAX_VALUE = 999_999;

    public RetailLimits {
        if (requestsPerSecond < 1 || requestsPerSecond > MAX_VALUE || heldSeats < 0 || heldSeats > MAX_VALUE) {
            throw new IllegalArgumentException("expected requestsPerSecond=%d in 1..%d, and heldSeats=%d in 0..%d"
                    .formatted(requestsPerSecond, MAX_VALUE, heldSeats, MAX_VALUE));
        }
    }
}
