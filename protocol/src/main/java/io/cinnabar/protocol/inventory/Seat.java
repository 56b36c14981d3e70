package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.List;

/** A seat or berth of a departure. */
public record Seat(int coachIndex, int seatIndex) {
    public Seat {
        Limits.checkRange("coachIndex", coachIndex, 0, Limits.MAX_COACHES - 1);
        Limits.checkRange("seatIndex", seatIndex, 0, Limits.MAX_SEATS_PER_COACH - 1);
    }

    static int getCoachMask(List<Seat> seats) {
        int coachMask = 0;
        for (int index = 0; index < seats.size(); index++) {
            coachMask |= 1 << seats.get(index).coachIndex;
        }
        return coachMask;
    }

    static void writeAll(ByteWriter writer, List<Seat> seats) {
        for (int index = 0; index < seats.size(); index++) {
            Seat seat = seats.get(index);
            writer.writeShort(seat.coachIndex * Limits.MAX_SEATS_PER_COACH + seat.seatIndex);
        }
    }

    static List<Seat> readAll(ByteReader reader, int seatCount) {
        Seat[] seats = new Seat[seatCount];
        for (int index = 0; index < seatCount; index++) {
            int packed = reader.readUnsignedShort();
            seats[index] = new Seat(packed / Limits.MAX_SEATS_PER_COACH, packed % Limits.MAX_SEATS_PER_COACH);
        }
        return List.of(seats);
    }
}
