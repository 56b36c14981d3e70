package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.protocol.inventory.Limits;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Which seats are blocked, and which are sold or held on each leg. Seats are numbered across the train, and a column is
 * 64 of them. The legs of a column are adjacent, so that a booking changes one or two lines.
 *
 * <pre>
 * u64 per column          blocked seats
 * u64 per column and leg  occupied seats
 * </pre>
 */
public final class SeatMatrix {
    private final StoredDeparture departure;
    private final DepartureHeader header;
    private final Scratch scratch;
    private boolean hasIgnoredSeats;

    SeatMatrix(StoredDeparture departure, DepartureHeader header, Scratch scratch) {
        this.departure = departure;
        this.header = header;
        this.scratch = scratch;
    }

    static int getByteCount(int seatCount, int stopCount) {
        return Math.ceilDiv(seatCount, Long.SIZE) * stopCount * Long.BYTES;
    }

    /** Returns the seats of a column that are sold or held on a leg of the range. */
    public long getOccupiedSeats(int column, int fromStop, int toStop) {
        Image image = departure.image;
        int columnOffset = locateColumn(column);
        long occupied = 0;
        if (hasIgnoredSeats) {
            for (int leg = fromStop; leg < toStop; leg++) {
                occupied |= image.getLong(columnOffset + leg * Long.BYTES)
                        & ~scratch.ignoredSeats[column * header.getLegCount() + leg];
            }
        } else {
            for (int leg = fromStop; leg < toStop; leg++) {
                occupied |= image.getLong(columnOffset + leg * Long.BYTES);
            }
        }
        return occupied;
    }

    public long getBlockedSeats(int column) {
        return header.hasBlockedSeats() ? departure.image.getLong(locateBlocked(column)) : 0;
    }

    /** Returns the seats of a column that can be sold for the range. Bits beyond the last seat are set too. */
    public long getFreeSeats(int column, int fromStop, int toStop) {
        return ~(getBlockedSeats(column) | getOccupiedSeats(column, fromStop, toStop));
    }

    public boolean isBlocked(char seat) {
        int seatNumber = header.getSeatNumber(seat);
        return (getBlockedSeats(seatNumber / Long.SIZE) & 1L << seatNumber) != 0;
    }

    /** Returns whether that changed the seat. */
    public boolean setBlocked(char seat, boolean isBlocked) {
        if (isBlocked(seat) == isBlocked) {
            return false;
        }
        int seatNumber = header.getSeatNumber(seat);
        int offset = locateBlocked(seatNumber / Long.SIZE);
        departure.image.putLong(offset, departure.image.getLong(offset) ^ 1L << seatNumber);
        header.addBlockedSeats(isBlocked ? 1 : -1);
        return true;
    }

    /** Returns the packed seats that are blocked, in ascending order. */
    public int[] listBlockedSeats() {
        return IntStream.range(0, header.getCoachCount() * Limits.MAX_SEATS_PER_COACH)
                .filter(seat -> header.hasSeat((char) seat) && isBlocked((char) seat))
                .toArray();
    }

    /** Marks the seats of all lines of a draft that has only this departure's. */
    public void setOccupied(BookingDraft share, boolean isOccupied) {
        for (int remaining = share.lineMask; remaining != 0; remaining &= remaining - 1) {
            setOccupied(share.getFirstLine(remaining), isOccupied);
        }
    }

    public void setOccupied(Line line, boolean isOccupied) {
        int seatNumber = header.getSeatNumber(line.seats[0]);
        int column = seatNumber / Long.SIZE;
        long seats = 1L << seatNumber;
        for (int index = 1; index < line.seatCount; index++) {
            seatNumber = header.getSeatNumber(line.seats[index]);
            if (seatNumber / Long.SIZE != column) {
                setOccupied(column, seats, line, isOccupied);
                column = seatNumber / Long.SIZE;
                seats = 0;
            }
            seats |= 1L << seatNumber;
        }
        setOccupied(column, seats, line, isOccupied);
    }

    /** Ends the effect of {@link BookingTable#ignoreHolds}, which one matrix of a thread can have at a time. */
    public void restoreIgnoredSeats() {
        hasIgnoredSeats = false;
    }

    void prefetch(int firstColumn, int endColumn, int fromStop, int toStop, Prefetcher prefetcher) {
        for (int column = firstColumn; column < endColumn; column++) {
            int end = locateColumn(column) + toStop * Long.BYTES;
            for (int line = (locateColumn(column) + fromStop * Long.BYTES) & -Image.LINE_BYTES;
                    line < end;
                    line += Image.LINE_BYTES) {
                departure.image.prefetch(line, prefetcher);
            }
        }
    }

    void ignoreSeats(Line line) {
        int legCount = header.getLegCount();
        if (!hasIgnoredSeats) {
            hasIgnoredSeats = true;
            int wordCount = header.getColumnCount() * legCount;
            if (scratch.ignoredSeats.length < wordCount) {
                scratch.ignoredSeats = new long[wordCount];
            }
            Arrays.fill(scratch.ignoredSeats, 0, wordCount, 0);
        }
        for (int index = 0; index < line.seatCount; index++) {
            int seatNumber = header.getSeatNumber(line.seats[index]);
            for (int leg = line.fromStop; leg < line.toStop; leg++) {
                scratch.ignoredSeats[seatNumber / Long.SIZE * legCount + leg] |= 1L << seatNumber;
            }
        }
    }

    private void setOccupied(int column, long seats, Line line, boolean isOccupied) {
        Image image = departure.image;
        int columnOffset = locateColumn(column);
        long newSeats = isOccupied ? seats : 0;
        for (int leg = line.fromStop; leg < line.toStop; leg++) {
            int offset = columnOffset + leg * Long.BYTES;
            image.putLong(offset, (image.getLong(offset) & ~seats) | newSeats);
        }
    }

    private int locateBlocked(int column) {
        return header.getMatrixOffset() + column * Long.BYTES;
    }

    private int locateColumn(int column) {
        return locateBlocked(header.getColumnCount() + column * header.getLegCount());
    }
}
