package io.cinnabar.protocol.inventory;

import java.util.List;

/**
 * A booking after an accepted command.
 *
 * @param reference the current reference; the request's if the booking no longer exists
 * @param version 1 for a new booking, and one more with each accepted command
 * @param expiryTime the log time in milliseconds at which a hold expires; 0 for another status
 * @param addedLines the lines that this command added, in the order of the request
 */
public record Receipt(
        BookingReference reference, BookingStatus status, int version, long expiryTime, List<BookedLine> addedLines) {}
