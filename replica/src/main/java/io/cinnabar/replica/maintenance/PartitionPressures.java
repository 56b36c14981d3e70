package io.cinnabar.replica.maintenance;

import io.cinnabar.engine.partition.ImageSpace;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The {@link MemoryPressure} of each partition. Free blocks serve only their own image, so partitions differ. */
public record PartitionPressures(List<MemoryPressure> pressures) {
    static final PartitionPressures NONE =
            new PartitionPressures(Collections.nCopies(Partition.COUNT, MemoryPressure.NONE));

    /** Growth needs this fraction of an image free, so that the commands in flight when it stops still fit. */
    private static final int ROOM_DIVISOR = 32;

    /** Applies {@code pressure} to the images that would have to grow, and are not below {@code guaranteedBytes}. */
    static PartitionPressures compute(MemoryPressure pressure, List<ImageSpace> images, long guaranteedBytes) {
        if (pressure == MemoryPressure.NONE) {
            return NONE;
        }
        return create(number -> {
            ImageSpace image = images.get(number);
            if (image.length() < guaranteedBytes) {
                return MemoryPressure.NONE;
            }
            if (pressure == MemoryPressure.EXHAUSTED && image.resultRoomBytes() == 0) {
                return MemoryPressure.EXHAUSTED;
            }
            return image.recordRoomBytes() < image.length() / ROOM_DIVISOR ? MemoryPressure.FULL : MemoryPressure.NONE;
        });
    }

    public static PartitionPressures read(ByteReader reader) {
        return create(_ -> reader.readEnum(MemoryPressure.values()));
    }

    void write(ByteWriter writer) {
        pressures.forEach(writer::writeEnum);
    }

    int countFullPartitions() {
        return Partition.COUNT - Collections.frequency(pressures, MemoryPressure.NONE);
    }

    /** Returns the higher pressure for each partition. */
    PartitionPressures merge(PartitionPressures other) {
        return other.equals(NONE)
                ? this
                : create(number -> pressures.get(number).max(other.pressures.get(number)));
    }

    /** Returns the highest pressure among the partitions of the valid command at {@code offset}. */
    MemoryPressure getPressure(byte[] array, int offset) {
        MemoryPressure highest = MemoryPressure.NONE;
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            highest = highest.max(pressures.get(Partition.getNumber(Envelope.getSegmentKey(array, offset, keyIndex))));
        }
        return highest;
    }

    /** Returns {@link #NONE} itself if no partition is under pressure, which makes comparisons with it quick. */
    private static PartitionPressures create(IntFunction<MemoryPressure> pressureByNumber) {
        PartitionPressures created = new PartitionPressures(
                IntStream.range(0, Partition.COUNT).mapToObj(pressureByNumber).toList());
        return created.equals(NONE) ? NONE : created;
    }
}
