package io.cinnabar.consensus;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The forced votes that any replica has used. Replicas store and exchange them, so that an image of a forced disk cannot
 * use its force again. {@code consensus/model/force.pml} checks the rules.
 *
 * @param startIds by force id, the random id of the first start with that force, or {@link #ENDED}
 */
public record ForceRecords(SortedMap<Long, Long> startIds) {
    static final ForceRecords NONE = new ForceRecords(new TreeMap<>());

    /** The forced replica has caught up or was forced again, or two disks have started with this force. */
    static final long ENDED = 0;

    public ForceRecords {
        startIds = Collections.unmodifiableSortedMap(new TreeMap<>(startIds));
    }

    static ForceRecords create(long forceId, long startId) {
        return new ForceRecords(new TreeMap<>(Map.of(forceId, startId)));
    }

    boolean hasStarted(long forceId) {
        return startIds.containsKey(forceId);
    }

    boolean hasEnded(long forceId) {
        return Long.valueOf(ENDED).equals(startIds.get(forceId));
    }

    ForceRecords merge(ForceRecords other) {
        SortedMap<Long, Long> merged = new TreeMap<>(startIds);
        other.startIds.forEach((forceId, startId) ->
                merged.merge(forceId, startId, (first, second) -> first.equals(second) ? first : ENDED));
        return new ForceRecords(merged);
    }

    static ForceRecords decode(ByteReader reader) {
        SortedMap<Long, Long> startIds = new TreeMap<>();
        for (int count = reader.readCount(2 * Long.BYTES); count > 0; count--) {
            startIds.put(reader.readLong(), reader.readLong());
        }
        return new ForceRecords(startIds);
    }

    void encode(ByteWriter writer) {
        writer.writeInt(startIds.size());
        startIds.forEach((forceId, startId) -> writer.writeLong(forceId).writeLong(startId));
    }
}
