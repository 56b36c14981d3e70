package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The state of every seat over a range of legs; {@code coaches} is by coach index, then by seat index. */
public record SeatMap(int definitionHash, List<List<State>> coaches) {
    /** The last of these that applies on any leg of the range. */
    public enum State {
        FREE,
        BLOCKED,
        HELD,
        SOLD
    }

    private static final State[] STATES = State.values();

    public State getState(Seat seat) {
        return coaches.get(seat.coachIndex()).get(seat.seatIndex());
    }

    static SeatMap read(ByteReader reader) {
        int definitionHash = reader.readInt();
        List<List<State>> coaches = new ArrayList<>();
        for (int coachCount = reader.readUnsignedByte(); coachCount > 0; coachCount--) {
            State[] states = new State[reader.readUnsignedShort()];
            Arrays.setAll(states, seatIndex -> reader.readEnum(STATES));
            coaches.add(List.of(states));
        }
        return new SeatMap(definitionHash, List.copyOf(coaches));
    }
}
