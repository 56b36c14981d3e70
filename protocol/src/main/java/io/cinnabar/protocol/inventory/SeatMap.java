package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The state of every seat over a range of legs; {@code coaches} is by coach index, then by seat index. {@code genders} has the seats that a line with a gender has on a leg of the range. */
public record SeatMap(int definitionHash, List<List<State>> coaches, Map<Seat, List<Gender>> genders) {
    /** The last of these that applies on any leg of the range. */
    public enum State {
        FREE,
        BLOCKED,
        HELD,
        SOLD
    }

    private static final State[] STATES = State.values();

    /** Creates that of a departure without compartments. */
    public SeatMap(int definitionHash, List<List<State>> coaches) {
        this(definitionHash, coaches, Map.of());
    }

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
        Map<Seat, List<Gender>> genders = new HashMap<>();
        for (Gender gender : Gender.values()) {
            for (Seat seat : Seat.readAll(reader, reader.getRemaining() == 0 ? 0 : reader.readUnsignedShort())) {
                genders.computeIfAbsent(seat, unused -> new ArrayList<>()).add(gender);
            }
        }
        return new SeatMap(definitionHash, List.copyOf(coaches), Map.copyOf(genders));
    }
}
