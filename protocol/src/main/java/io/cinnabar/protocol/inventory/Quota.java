package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fare quota of a departure: at most {@code limit} of its tickets are sold or held on each leg.
 *
 * @param travelClass the only class whose seats it covers, or null for any
 * @param withoutSeat whether its tickets have no seat, as for standing passengers or bicycles
 */
public record Quota(String name, int limit, @Nullable String travelClass, boolean withoutSeat) {
    /** A quota with its sold and held tickets, by leg. */
    public record Usage(Quota quota, List<Integer> usedCounts) {
        /** Returns how many more tickets it allows on every leg of the range. */
        public int countFree(int fromStop, int toStop) {
            return Math.max(0, quota.limit - Collections.max(usedCounts.subList(fromStop, toStop)));
        }

        public void write(ByteWriter writer) {
            quota.write(writer);
            writer.writeList(usedCounts, (count, target) -> Varints.write(target, count));
        }

        static Usage read(ByteReader reader) {
            return new Usage(Quota.read(reader), reader.readList(source -> (int) Varints.read(source)));
        }
    }

    /** The tickets that a quota has left for one range, whether or not seats are free. */
    public record Count(String name, @Nullable String travelClass, boolean withoutSeat, int freeCount) {
        static Count read(ByteReader reader) {
            Quota quota = Quota.read(reader);
            return new Count(quota.name, quota.travelClass, quota.withoutSeat, (int) Varints.read(reader));
        }
    }

    public Quota {
        Limits.checkLabel("quota name", name);
        Limits.checkRange("quota limit", limit, 0, Limits.MAX_QUOTA_LIMIT);
        if (travelClass != null) {
            Limits.checkLabel("travelClass", travelClass);
            if (withoutSeat) {
                throw new IllegalArgumentException(
                        "quota=%s is without seats, and so cannot have a class".formatted(name));
            }
        }
    }

    public void write(ByteWriter writer) {
        DefinitionCodec.writeText(writer, name);
        Varints.write(writer, limit);
        DefinitionCodec.writeText(writer, travelClass == null ? "" : travelClass);
        writer.writeBoolean(withoutSeat);
    }

    public static Quota read(ByteReader reader) {
        String name = DefinitionCodec.readText(reader);
        int limit = Varints.readInRange(reader, "quota limit", 0, Limits.MAX_QUOTA_LIMIT);
        String travelClass = DefinitionCodec.readText(reader);
        try {
            return new Quota(name, limit, travelClass.isEmpty() ? null : travelClass, reader.readBoolean());
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException("invalid quota: " + e.getMessage());
        }
    }
}
