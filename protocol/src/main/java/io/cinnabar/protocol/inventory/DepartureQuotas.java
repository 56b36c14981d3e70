package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import java.util.List;

/** The quotas of a departure, by name. */
public record DepartureQuotas(int definitionHash, List<Quota.Usage> quotas) {
    static DepartureQuotas read(ByteReader reader) {
        return new DepartureQuotas(reader.readInt(), reader.readList(Quota.Usage::read));
    }
}
