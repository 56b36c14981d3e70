package io.cinnabar.benchmark.workload;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.Limits;
import java.time.Duration;

/**
 * The shape of the traffic.
 *
 * @param detailsBytesPerTicket a booking's details are this size times its party size, and at most 128 KiB
 * @param skew the Zipf exponent of the departures' popularity; 0 is uniform
 * @param multiTrainShare the share of bookings that span 2 or 3 trains
 * @param hotTrainShare the share of commands for the timetable's first train, or 0 if that train is like any other
 * @param hotSetPeriod how often the popularity ranks move to other departures, or zero for never
 * @param idLifetime of booking ids and idempotency keys, or zero for opaque ones
 * @param holdDuration after which a hold expires
 * @param shardIndex which of {@code shardCount} generators this is; each owns some departures and their bookings
 */
public record WorkloadSettings(
        long seed,
        int detailsBytesPerTicket,
        double skew,
        double multiTrainShare,
        double hotTrainShare,
        Duration hotSetPeriod,
        Duration idLifetime,
        Duration holdDuration,
        int shardIndex,
        int shardCount) {
    public static final long STANDARD_STATE_BYTES = 2_000_000_000L;
    public static final long STANDARD_BOOKING_COUNT = 9_800_000;
    public static final int STANDARD_DETAILS_BYTES_PER_TICKET = 48;
    public static final double STANDARD_SKEW = 0.99;
    public static final double STANDARD_MULTI_TRAIN_SHARE = 0.1;
    public static final Duration STANDARD_HOLD_DURATION = Duration.ofSeconds(2);

    static final int MAX_PARTY_SIZE = 4;
    static final int MAX_LINE_COUNT = 3;

    private static final long LARGE_STATE_TICKET_COUNT = 40_000_000;

    public WorkloadSettings {
        checkRange("detailsBytesPerTicket", detailsBytesPerTicket, 0, Limits.MAX_DETAILS_BYTES);
        checkRange("skew", skew, 0, 2);
        checkRange("multiTrainShare", multiTrainShare, 0, 1);
        checkRange("hotTrainShare", hotTrainShare, 0, 1);
        checkRange(
                "idLifetimeSeconds", (double) idLifetime.toSeconds(), 0, (int) TimedIds.MAX_LIFETIME.toSeconds() / 2);
        checkRange("holdMillis", (double) holdDuration.toMillis(), 1, Limits.MAX_HOLD_MILLIS);
        checkRange("shardIndex", shardIndex, 0, shardCount - 1);
    }

    public static WorkloadSettings createStandard(long seed) {
        return new WorkloadSettings(
                seed,
                STANDARD_DETAILS_BYTES_PER_TICKET,
                STANDARD_SKEW,
                STANDARD_MULTI_TRAIN_SHARE,
                0,
                Duration.ZERO,
                TimedIds.DEFAULT_LIFETIME,
                STANDARD_HOLD_DURATION,
                0,
                1);
    }

    /** Returns the standard size up to 2 GB; above that, the size that fills the state with 40 million tickets. */
    public static int chooseDetailsBytesPerTicket(long stateBytes) {
        return stateBytes <= STANDARD_STATE_BYTES
                ? STANDARD_DETAILS_BYTES_PER_TICKET
                : (int) Math.min(Limits.MAX_DETAILS_BYTES, stateBytes / LARGE_STATE_TICKET_COUNT);
    }

    /** Returns whether {@code stateBytes} with these details is the standard state, which has a minimum of bookings. */
    public boolean isStandardState(long stateBytes) {
        return stateBytes == STANDARD_STATE_BYTES && detailsBytesPerTicket == STANDARD_DETAILS_BYTES_PER_TICKET;
    }

    public WorkloadSettings withoutShardsOrHotTrain() {
        return new WorkloadSettings(
                seed, detailsBytesPerTicket, skew, multiTrainShare, 0, hotSetPeriod, idLifetime, holdDuration, 0, 1);
    }

    /** Returns when an id that is created at {@code epochNanos} expires, or 0 if ids are opaque. */
    public long computeIdExpirySeconds(long epochNanos) {
        return idLifetime.isZero() ? 0 : Math.ceilDiv(epochNanos + idLifetime.toNanos(), EpochClock.NANOS_PER_SECOND);
    }

    public int getMeanDetailsLength() {
        int sum = 0;
        for (int partySize = 1; partySize <= MAX_PARTY_SIZE; partySize++) {
            sum += getDetailsLength(partySize);
        }
        return sum / MAX_PARTY_SIZE;
    }

    int getDetailsLength(int partySize) {
        return Math.min(Limits.MAX_DETAILS_BYTES, partySize * detailsBytesPerTicket);
    }

    private static void checkRange(String name, double value, int min, int max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException("%s=%s is outside %d..%d".formatted(name, value, min, max));
        }
    }
}
