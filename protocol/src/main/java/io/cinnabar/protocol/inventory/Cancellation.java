package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an operator has cancelled of a departure. Its bookings stay.
 *
 * @param isWhole whether the train does not run
 * @param stopIndexes the stops at which it does not call; the constructor sorts them
 */
public record Cancellation(boolean isWhole, List<Integer> stopIndexes) {
    public static final Cancellation NONE = new Cancellation(false, List.of());
    public static final Cancellation WHOLE = new Cancellation(true, List.of());

    public Cancellation {
        stopIndexes = stopIndexes.stream().distinct().sorted().toList();
        stopIndexes.forEach(index -> Limits.checkRange("stop index", index, 0, Limits.MAX_STOPS - 1));
    }

    public boolean isEmpty() {
        return !isWhole && stopIndexes.isEmpty();
    }

    /** Returns whether a journey between these stops cannot be made. Passing a cancelled stop does not affect it. */
    public boolean affectsRange(int fromStop, int toStop) {
        return isWhole || stopIndexes.contains(fromStop) || stopIndexes.contains(toStop);
    }

    public Cancellation add(Cancellation other) {
        return new Cancellation(
                isWhole || other.isWhole,
                Stream.concat(stopIndexes.stream(), other.stopIndexes.stream()).toList());
    }

    public Cancellation remove(Cancellation other) {
        return new Cancellation(
                isWhole && !other.isWhole,
                stopIndexes.stream()
                        .filter(index -> !other.stopIndexes.contains(index))
                        .toList());
    }

    public void write(ByteWriter writer) {
        writer.writeBoolean(isWhole).writeByte(stopIndexes.size());
        stopIndexes.forEach(writer::writeByte);
    }

    public static Cancellation read(ByteReader reader) {
        boolean isWhole = reader.readBoolean();
        List<Integer> stopIndexes = new ArrayList<>();
        for (int count = reader.readUnsignedByte(); count > 0; count--) {
            stopIndexes.add(Varints.readInRange(reader, "stop index", 0, Limits.MAX_STOPS - 1));
        }
        return new Cancellation(isWhole, stopIndexes);
    }
}
