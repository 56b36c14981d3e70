package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Which seats a line accepts.
 *
 * @param required the properties that each seat must have; for a whole compartment, some seat
 * @param preferred decide between choices that keep the party equally close together
 * @param wholeCompartment whether the line takes every seat of the smallest empty compartment that is large enough
 * @param gender null, unless the seats must be in compartments that only lines with this gender share
 */
public record SeatCriteria(
        List<String> required,
        List<String> preferred,
        boolean wholeCompartment,
        @Nullable Gender gender) {
    public static final SeatCriteria NONE = new SeatCriteria(List.of(), List.of(), false, null);

    public SeatCriteria {
        required = normalizeProperties(required);
        preferred = normalizeProperties(preferred);
    }

    /** Returns whether a departure without properties and compartments cannot satisfy them. */
    public boolean isBinding() {
        return !required.isEmpty() || wholeCompartment || gender != null;
    }

    /** Returns the rejection of a best-available line that finds too few seats. */
    public Cause getShortageCause() {
        return isBinding() ? Cause.NO_MATCHING_SEATS : Cause.SOLD_OUT;
    }

    void write(ByteWriter writer) {
        for (List<String> properties : List.of(required, preferred)) {
            writer.writeByte(properties.size());
            properties.forEach(property -> DefinitionCodec.writeText(writer, property));
        }
        writer.writeBoolean(wholeCompartment).writeByte(Gender.toCode(gender));
    }

    static SeatCriteria read(ByteReader reader) {
        return new SeatCriteria(
                readProperties(reader),
                readProperties(reader),
                reader.readBoolean(),
                Gender.fromCode(reader.readUnsignedByte()));
    }

    private static List<String> readProperties(ByteReader reader) {
        List<String> properties = new ArrayList<>();
        for (int count = reader.readUnsignedByte(); count > 0; count--) {
            properties.add(DefinitionCodec.readText(reader));
        }
        return properties;
    }

    private static List<String> normalizeProperties(List<String> properties) {
        if (properties.isEmpty()) {
            return List.of();
        }
        Limits.checkRange("seat property count", properties.size(), 0, Limits.MAX_SEAT_PROPERTIES);
        properties.forEach(Coach::checkProperty);
        return List.copyOf(new TreeSet<>(properties));
    }
}
