package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import java.util.List;

/** The seats that are free on every leg of a range; {@code freeSeatCounts} is by class index. {@code salesOpen} is also false once the train has left the first stop of the range. */
public record Availability(
        int definitionHash, boolean salesOpen, List<Integer> freeSeatCounts, List<Quota.Count> quotas) {
    /** Creates that of a departure without quotas. */
    public Availability(int definitionHash, boolean salesOpen, List<Integer> freeSeatCounts) {
        this(definitionHash, salesOpen, freeSeatCounts, List.of());
    }

    Availability addQuotas(ByteReader reader) {
        return new Availability(definitionHash, salesOpen, freeSeatCounts, reader.readList(Quota.Count::read));
    }

    static Availability read(ByteReader reader) {
        int definitionHash = reader.readInt();
        boolean salesOpen = reader.readBoolean();
        Integer[] freeSeatCounts = new Integer[reader.readUnsignedByte()];
        for (int classIndex = 0; classIndex < freeSeatCounts.length; classIndex++) {
            freeSeatCounts[classIndex] = reader.readUnsignedShort();
        }
        return new Availability(definitionHash, salesOpen, List.of(freeSeatCounts));
    }
}
