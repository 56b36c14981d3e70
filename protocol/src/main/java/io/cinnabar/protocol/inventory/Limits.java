package io.cinnabar.protocol.inventory;

import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** The inventory's limits, all inclusive. */
public final class Limits {
    public static final int MAX_STOPS = 128;
    public static final int MAX_COACHES = 32;
    public static final int MAX_SEATS_PER_COACH = 256;
    public static final int MAX_SEATS_PER_DEPARTURE = MAX_COACHES * MAX_SEATS_PER_COACH;

    /** UTF-8 bytes of a train number, stop code, coach label, class or seat label. */
    public static final int MAX_LABEL_BYTES = 48;

    /** UTF-8 bytes of a stop name or an import source. */
    public static final int MAX_NAME_BYTES = 255;

    /** The record that an import stores with a departure. */
    public static final int MAX_DEPARTURE_RECORD_BYTES = 4 * 1024;

    /** The records of all feeds together. */
    public static final int MAX_FEED_RECORDS_BYTES = 500 * 1024;

    public static final int MAX_DEPARTURES_PER_BOOKING = 8;
    public static final int MAX_LINES_PER_BOOKING = 32;

    /** Seats of one booking on one departure, summed over its lines. */
    public static final int MAX_BOOKED_SEATS_PER_DEPARTURE = 64;

    public static final int MAX_SEATS_PER_BOOKING = MAX_DEPARTURES_PER_BOOKING * MAX_BOOKED_SEATS_PER_DEPARTURE;

    public static final int MAX_DETAILS_BYTES = 128 * 1024;

    /** Details of the bookings in one of a departure's {@link Parts#BOOKING_PART_COUNT} booking parts. */
    public static final int MAX_DETAILS_BYTES_PER_PART = 32 * 1024 * 1024;

    /** The records of a departure's purchased, held and remembered bookings, without their details. */
    public static final int MAX_BOOKING_BYTES = 96 * 1024 * 1024;

    /** The records in which a departure remembers where bookings have moved to. */
    public static final int MAX_FORWARD_BYTES = 192 * 1024 * 1024;

    public static final int DEFAULT_HOLD_MILLIS = 15 * 60 * 1000;
    public static final int MAX_HOLD_MILLIS = 24 * 60 * 60 * 1000;

    /** An expired hold is remembered for its last duration, rounded up to whole seconds, and at least this long. */
    public static final int MIN_EXPIRED_HOLD_RETENTION_MILLIS = 10_000;

    public static final int MAX_DELAY_MINUTES = 7 * 24 * 60;

    /** A departure that an operator retired stays in the list of departures for this long after its arrival. */
    public static final long RETIRED_DEPARTURE_RETENTION_MILLIS = 30L * 24 * 60 * 60 * 1000;

    /** The ids of ended bookings that a departure remembers up to format version 7. Later it overwrites none. */
    public static final int MAX_USED_IDS = 1 << 20;

    /** A departure with this many records of opaque ids refuses new ones, and with half as many those of retailers. */
    public static final int MAX_OPAQUE_ID_RECORDS = 1 << 26;

    /** How long a retired departure remembers the ids of its bookings, at least. */
    public static final long RETIRED_ID_RETENTION_MILLIS = Duration.ofDays(90).toMillis();

    /** How long a departure remembers where a booking has moved to. */
    public static final long FORWARD_RETENTION_MILLIS = Duration.ofDays(5 * 366).toMillis();

    /** The lines that one command gives other seats. */
    public static final int MAX_SEAT_ASSIGNMENTS = 8192;

    /** The distinct seat properties of a departure. */
    public static final int MAX_SEAT_PROPERTIES = 32;

    public static final int MAX_QUOTAS = 64;
    public static final int MAX_QUOTA_LIMIT = 100_000;

    public static final int MAX_AVAILABILITY_RANGES = 64;
    public static final int MAX_MANIFEST_PAGE_BOOKINGS = MAX_SEATS_PER_DEPARTURE;

    /** A manifest page ends with the booking that takes it to this size, for each 1,024 bookings that it may have. */
    public static final int MANIFEST_PAGE_BYTES = 128 * 1024;

    private Limits() {}

    static void checkRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException("%s=%d is outside %d..%d".formatted(name, value, min, max));
        }
    }

    static void checkLabel(String name, String value) {
        checkText(name, value, 1, MAX_LABEL_BYTES);
    }

    static void checkText(String name, String value, int minBytes, int maxBytes) {
        for (int index = 0; index < value.length(); index += Character.charCount(value.codePointAt(index))) {
            // UTF-8 would store it as a question mark.
            if (Character.isSurrogate(value.charAt(index)) && Character.isBmpCodePoint(value.codePointAt(index))) {
                throw new IllegalArgumentException("%s has an unpaired surrogate at index=%d".formatted(name, index));
            }
        }
        // A UTF-16 unit takes one to three bytes, so short text needs no encoding.
        if (value.length() >= minBytes && value.length() <= maxBytes / 3) {
            return;
        }
        checkRange("UTF-8 length of " + name, value.getBytes(StandardCharsets.UTF_8).length, minBytes, maxBytes);
    }

    static void checkDetails(byte[] details) {
        checkRange("details length", details.length, 0, MAX_DETAILS_BYTES);
    }

    static void checkStops(int fromStop, int toStop) {
        checkRange("fromStop", fromStop, 0, MAX_STOPS - 2);
        checkRange("toStop", toStop, fromStop + 1L, MAX_STOPS - 1);
    }
}
