package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;

/** A loaded departure. {@code salesOpen} is false after a close command, from the scheduled close time, and once the train has left every stop. */
public record Departure(DepartureDefinition definition, int definitionHash, boolean salesOpen) {
    static Departure read(ByteReader reader) {
        int definitionHash = reader.readInt();
        boolean salesOpen = reader.readBoolean();
        return new Departure(DefinitionCodec.decode(reader), definitionHash, salesOpen);
    }
}
