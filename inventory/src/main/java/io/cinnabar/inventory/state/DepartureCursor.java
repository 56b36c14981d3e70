package io.cinnabar.inventory.state;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.Parts;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Access to the declared departures, one at a time. The header, coach and booking table that it returns are shared:
 * each is valid until the next call that returns one of its type, or until another departure is selected.
 */
public final class DepartureCursor {
    private static final int NONE = -1;

    private final DepartureHeader header = new DepartureHeader();
    private final CoachOccupancy coach = new CoachOccupancy();
    private final BookingTable bookings = new BookingTable();
    private final BookingHistory history = new BookingHistory(this);
    private @Nullable ExecutionContext context;
    private @Nullable SegmentAccess segment;
    private long logTime;
    private int selectedKeyIndex;
    private int writableCoachIndex;
    private int wrappedBookingPart;

    /** Starts a command, read or sweep. */
    public void reset(ExecutionContext newContext) {
        context = newContext;
        logTime = newContext.getLogTime();
        selectedKeyIndex = NONE;
    }

    public long getLogTime() {
        return logTime;
    }

    /** Returns whether the request's entry has at least {@code formatVersion}. An older entry keeps its old rules. */
    public boolean hasFormatVersion(int formatVersion) {
        return Objects.requireNonNull(context).getSegment(0).getFormatVersion() >= formatVersion;
    }

    public DepartureHeader select(int keyIndex) {
        if (keyIndex != selectedKeyIndex) {
            segment = Objects.requireNonNull(context).getSegment(keyIndex);
            header.wrap(segment, logTime);
            selectedKeyIndex = keyIndex;
            writableCoachIndex = NONE;
            wrappedBookingPart = NONE;
        }
        return header;
    }

    public CoachOccupancy getCoachForRead(int coachIndex) {
        coach.wrapForRead(getSegment(), header, coachIndex, logTime);
        writableCoachIndex = NONE;
        return coach;
    }

    public CoachOccupancy getCoachForWrite(int coachIndex) {
        if (coachIndex != writableCoachIndex) {
            coach.wrapForWrite(getSegment(), header, coachIndex, logTime);
            writableCoachIndex = coachIndex;
        }
        return coach;
    }

    public BookingTable getBookings(int part) {
        if (part != wrappedBookingPart) {
            bookings.wrap(getSegment(), part, logTime);
            wrappedBookingPart = part;
        }
        return bookings;
    }

    public BookingHistory getHistory() {
        return history;
    }

    /** Marks the line's seats as held until {@code expiryTime}, or as {@link CoachOccupancy#SOLD}. */
    public void occupySeats(Line line, long expiryTime) {
        setOccupied(line, true);
        changeExpiry(line, CoachOccupancy.SOLD, expiryTime);
    }

    /** Undoes {@link #occupySeats}, for a line that has not expired. */
    public void freeSeats(Line line, long expiryTime) {
        changeExpiry(line, expiryTime, CoachOccupancy.SOLD);
        setOccupied(line, false);
    }

    /** Changes when the line's occupied seats become free; either time may be {@link CoachOccupancy#SOLD}. */
    public void changeExpiry(Line line, long oldExpiryTime, long newExpiryTime) {
        if (oldExpiryTime == newExpiryTime) {
            return;
        }
        select(line.keyIndex);
        for (int index = 0; index < line.seatCount; index++) {
            CoachOccupancy occupancy = getCoachForWrite(Line.getCoachIndex(line.seats[index]));
            int seatIndex = Line.getSeatIndex(line.seats[index]);
            if (oldExpiryTime != CoachOccupancy.SOLD) {
                occupancy.removeHold(seatIndex, line.fromStop, line.toStop, oldExpiryTime);
            }
            if (newExpiryTime != CoachOccupancy.SOLD) {
                occupancy.addHold(seatIndex, line.fromStop, line.toStop, newExpiryTime);
            }
        }
    }

    /** Replaces the state of the selected departure, and keeps all else. */
    public void setState(DepartureState state) {
        header.write(getSegment(), header.decodeDefinition(), state);
    }

    /** Removes the selected departure, but for the record that an operator retired it. */
    public void retire() {
        DepartureHeader.RetiredRecord retired = header.createRetiredRecord();
        clear();
        if (retired != null) {
            header.write(getSegment(), retired);
        }
    }

    /** Replaces the header, and all coaches by free ones. The booking parts stay as they are. */
    public void writeDefinition(DepartureDefinition definition, DepartureState state) {
        clearCoaches();
        header.write(getSegment(), definition, state);
        for (int coachIndex = 0; coachIndex < header.getCoachCount(); coachIndex++) {
            coach.create(getSegment(), header, coachIndex);
        }
        for (int part = Parts.FIRST_BOOKING_PART; part < Parts.FIRST_COACH_PART; part++) {
            history.recordLoad(selectedKeyIndex, part);
        }
    }

    /** Frees every part of the inventory in the selected segment, except for its history. */
    public void clear() {
        if (!header.isStored()) {
            return;
        }
        clearCoaches();
        for (int part = Parts.FIRST_BOOKING_PART; part < Parts.FIRST_COACH_PART; part++) {
            retireBookings(part);
        }
        getSegment().resizePart(Envelope.HEADER_PART, 0, new PartBuffer());
        header.wrap(getSegment(), logTime);
    }

    /** Removes the details that no read can return from a booking part of the selected segment. */
    public void purgeDetails(int part) {
        if (!header.exists() && history.isEnabled() && getSegment().getDetailsLength(part) != 0) {
            retireBookings(part);
        }
        getBookings(part).compactDetails();
    }

    /** Reclaims the space of whatever has expired or retired in the selected segment. */
    public void sweep() {
        sweepDeparture();
        for (int part = Parts.FIRST_BOOKING_PART; part < Parts.FIRST_COACH_PART; part++) {
            history.sweep(selectedKeyIndex, part, !header.exists());
        }
    }

    private void retireBookings(int part) {
        history.recordRetirement(selectedKeyIndex, part);
        getBookings(part).clear();
    }

    private void sweepDeparture() {
        if (!header.exists()) {
            if (!header.isListed()) {
                clear();
            }
            return;
        }
        if (header.needsConversion()) {
            setState(header.decodeState());
        }
        writableCoachIndex = NONE;
        for (int coachIndex = 0; coachIndex < header.getCoachCount(); coachIndex++) {
            coach.sweep(getSegment(), header, coachIndex, logTime);
        }
        for (int part = Parts.FIRST_BOOKING_PART; part < Parts.FIRST_COACH_PART; part++) {
            getBookings(part).getRecords().sweep();
        }
    }

    private void setOccupied(Line line, boolean occupied) {
        select(line.keyIndex);
        // Adjacent seats usually share a byte of each row, and are then marked together.
        for (int index = 0; index < line.seatCount; ) {
            char firstSeat = line.seats[index];
            int seatBits = 0;
            for (; index < line.seatCount && line.seats[index] / Byte.SIZE == firstSeat / Byte.SIZE; index++) {
                seatBits |= CoachOccupancy.getBit(line.seats[index]);
            }
            getCoachForWrite(Line.getCoachIndex(firstSeat))
                    .setOccupied(
                            Line.getSeatIndex(firstSeat) / Byte.SIZE, seatBits, line.fromStop, line.toStop, occupied);
        }
    }

    private void clearCoaches() {
        writableCoachIndex = NONE;
        PartBuffer view = new PartBuffer();
        int coachCount = header.isStored() ? header.getCoachCount() : 0;
        for (int coachIndex = 0; coachIndex < coachCount; coachIndex++) {
            getSegment().resizePart(Parts.FIRST_COACH_PART + coachIndex, 0, view);
        }
    }

    SegmentAccess getSegment() {
        return Objects.requireNonNull(segment);
    }
}
