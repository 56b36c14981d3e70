package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.Limits;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
        return readLegs(locateColumn(column), column, fromStop, toStop);
    }

    /** Is {@link #getOccupiedSeats} for only the lines with {@code gender}. The departure must have compartments. */
    public long getOccupiedSeats(Gender gender, int column, int fromStop, int toStop) {
        return readLegs(locateColumn(gender, column), column, fromStop, toStop);
    }

    /** Returns the seats of a column that a line with another gender has on a leg of the range. No gender counts as one. */
    public long getIncompatibleSeats(@Nullable Gender gender, int column, int fromStop, int toStop) {
        if (!departure.getLayout().hasCompartments()) {
            return 0;
        }
        if (gender == null) {
            return getOccupiedSeats(Gender.LADIES, column, fromStop, toStop)
                    | getOccupiedSeats(Gender.MEN, column, fromStop, toStop);
        }
        long seats = 0;
        for (int leg = fromStop; leg < toStop; leg++) {
            seats |= getOccupiedSeats(column, leg, leg + 1) & ~getOccupiedSeats(gender, column, leg, leg + 1);
        }
        return seats;
    }

    /** Is {@link #getFreeSeats} without the seats that are sold only on request. */
    public long getUnrestrictedFreeSeats(int column, int fromStop, int toStop) {
        return getFreeSeats(column, fromStop, toStop) & ~departure.getLayout().getRestrictedSeats(column);
    }

    private long readLegs(int columnOffset, int column, int fromStop, int toStop) {
        Image image = departure.image;
        if (!hasIgnoredSeats) {
            return image.orLongs(columnOffset + fromStop * Long.BYTES, toStop - fromStop);
        }
        long occupied = 0;
        for (int leg = fromStop; leg < toStop; leg++) {
            occupied |= image.getLong(columnOffset + leg * Long.BYTES)
                    & ~scratch.ignoredSeats[column * header.getLegCount() + leg];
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
        int seatNumber = header.getSeatNumber(seat);
        int offset = locateBlocked(seatNumber / Long.SIZE);
        long blocked = departure.image.getLong(offset);
        boolean wasBlocked = (blocked & 1L << seatNumber) != 0;
        if (wasBlocked == isBlocked) {
            return false;
        }
        departure.image.putLong(offset, blocked ^ 1L << seatNumber);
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

    /** Also takes or returns the line's tickets, so each call must change the line's state. */
    public void setOccupied(Line line, boolean isOccupied) {
        if (line.terms != 0) {
            departure.getQuotas().addTickets(line, isOccupied ? 1 : -1);
            if (line.seatCount == 0) {
                return;
            }
        }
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

    /** Loads a range of legs in up to {@code maxCount} columns. The arguments need not be valid for the departure. */
    static void prefetch(
            Image image, int root, int firstColumn, int maxCount, int fromStop, int toStop, Prefetcher prefetcher) {
        long counts = DepartureHeader.readCounts(image, root);
        int columnCount = DepartureHeader.getColumnCount(counts);
        int columnBytes = DepartureHeader.getLegCount(counts) * Long.BYTES;
        int rangeBytes = (toStop - 1 - fromStop) * Long.BYTES;
        int offset = DepartureHeader.getMatrixOffset(root, counts)
                + (columnCount + fromStop) * Long.BYTES
                + firstColumn * columnBytes;
        for (int left = Math.min(maxCount, columnCount - firstColumn); left > 0; left--, offset += columnBytes) {
            // Without a branch, these cover up to 17 legs.
            image.prefetch(offset, prefetcher);
            image.prefetch(offset + (rangeBytes >> 1), prefetcher);
            image.prefetch(offset + rangeBytes, prefetcher);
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
        departure.image.putLongBits(
                locateColumn(column) + line.fromStop * Long.BYTES,
                line.toStop - line.fromStop,
                seats,
                isOccupied ? -1 : 0);
        Gender gender = line.getGender();
        if (gender != null) {
            departure.image.putLongBits(
                    locateColumn(gender, column) + line.fromStop * Long.BYTES,
                    line.toStop - line.fromStop,
                    seats,
                    isOccupied ? -1 : 0);
        }
    }

    private int locateColumn(Gender gender, int column) {
        return departure.getLayout().locateGenderMatrix(gender) + column * header.getLegCount() * Long.BYTES;
    }

    private int locateBlocked(int column) {
        return header.getMatrixOffset() + column * Long.BYTES;
    }

    private int locateColumn(int column) {
        return locateBlocked(header.getColumnCount() + column * header.getLegCount());
    }
}
