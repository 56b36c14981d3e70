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
 * @param starts by force id, the first start with that force, or {@link #ENDED}
 */
public record ForceRecords(SortedMap<Long, Start> starts) {
    static final ForceRecords NONE = new ForceRecords(new TreeMap<>());

    /** The disk has caught up or was forced again, two disks have started with it, or another disk has counted. */
    static final Start ENDED = new Start(Raft.NO_REPLICA, 0);

    /** The replica that was forced, and the random id of its first start with that force. */
    public record Start(int replicaId, long startId) {}

    public ForceRecords {
        starts = Collections.unmodifiableSortedMap(new TreeMap<>(starts));
    }

    static ForceRecords create(long forceId, Start start) {
        return new ForceRecords(new TreeMap<>(Map.of(forceId, start)));
    }

    boolean hasStarted(long forceId) {
        return starts.containsKey(forceId);
    }

    boolean hasOpenForce() {
        return !starts.isEmpty() && starts.values().stream().anyMatch(start -> !ENDED.equals(start));
    }

    boolean hasEnded(long forceId) {
        return ENDED.equals(starts.get(forceId));
    }

    /** Returns whether {@link #endForces} would change anything. */
    boolean hasOtherForce(int replicaId, long keptForceId) {
        return !starts.isEmpty() && !endForces(replicaId, keptForceId).equals(this);
    }

    /** Returns these records with every force of {@code replicaId} ended, except {@code keptForceId}. */
    ForceRecords endForces(int replicaId, long keptForceId) {
        SortedMap<Long, Start> ended = new TreeMap<>(starts);
        ended.replaceAll((forceId, start) -> start.replicaId() == replicaId && forceId != keptForceId ? ENDED : start);
        return new ForceRecords(ended);
    }

    ForceRecords merge(ForceRecords other) {
        SortedMap<Long, Start> merged = new TreeMap<>(starts);
        other.starts.forEach((forceId, start) ->
                merged.merge(forceId, start, (first, second) -> first.equals(second) ? first : ENDED));
        return new ForceRecords(merged);
    }

    static ForceRecords decode(ByteReader reader) {
        SortedMap<Long, Start> starts = new TreeMap<>();
        for (int count = reader.readCount(2 * Long.BYTES + 1); count > 0; count--) {
            starts.put(reader.readLong(), new Start(reader.readUnsignedByte(), reader.readLong()));
        }
        return new ForceRecords(starts);
    }

    void encode(ByteWriter writer) {
        writer.writeInt(starts.size());
        starts.forEach((forceId, start) ->
                writer.writeLong(forceId).writeByte(start.replicaId()).writeLong(start.startId()));
    }
}
