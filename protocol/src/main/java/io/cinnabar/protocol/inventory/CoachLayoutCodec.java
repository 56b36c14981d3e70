package io.cinnabar.protocol.inventory;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes a coach's properties and compartments. They end a definition, and only if a coach has any, so that other definitions
 * keep their hash, and release 0.2 can decode all.
 *
 * <pre>
 * u8 property count; per property: its name, u8 length, a bit for each seat
 * varint compartment count; per compartment: u8 index of its first seat, u8 seat count
 * </pre>
 */
final class CoachLayoutCodec {
    private CoachLayoutCodec() {}

    static void write(ByteWriter writer, Coach coach) {
        Map<String, List<String>> properties = requireNonNullElse(coach.seatProperties(), Map.of());
        writer.writeByte(properties.size());
        properties.forEach((property, labels) -> {
            byte[] bits = SeatSubset.getIndexes(labels).toByteArray();
            DefinitionCodec.writeText(writer, property);
            writer.writeByte(bits.length).writeBytes(bits);
        });
        List<List<String>> compartments = requireNonNullElse(coach.compartments(), List.of());
        Varints.write(writer, compartments.size());
        compartments.forEach(labels ->
                writer.writeByte(coach.seatLabels().indexOf(labels.get(0))).writeByte(labels.size()));
    }

    /** Returns {@code coach} with its layout. */
    static Coach read(ByteReader reader, Coach coach) {
        List<String> labels = coach.seatLabels();
        Map<String, List<String>> properties = new HashMap<>();
        for (int count = reader.readUnsignedByte(); count > 0; count--) {
            String property = DefinitionCodec.readText(reader);
            BitSet indexes = BitSet.valueOf(reader.readBytes(reader.readUnsignedByte()));
            Limits.checkRange("seats with a property", indexes.length(), 1, labels.size());
            properties.put(property, new SeatSubset(labels, indexes));
        }
        List<List<String>> compartments = new ArrayList<>();
        for (int count = Varints.readInRange(reader, "compartment count", 0, labels.size()); count > 0; count--) {
            int firstIndex = reader.readUnsignedByte();
            int endIndex = firstIndex + reader.readUnsignedByte();
            Limits.checkRange("end of a compartment", endIndex, 1, labels.size());
            compartments.add(labels.subList(firstIndex, endIndex));
        }
        return new Coach(coach.label(), coach.travelClass(), coach.kind(), labels, properties, compartments);
    }
}
