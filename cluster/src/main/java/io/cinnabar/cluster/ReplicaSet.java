package io.cinnabar.cluster;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.wire.ReaderIds;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** An immutable set of replica ids, in ascending order, and its majority arithmetic. */
public final class ReplicaSet {
    /** Replica ids run from 1 to this, so an array by id needs {@link #ID_LIMIT} elements. */
    public static final int MAX_ID = ReaderIds.MAX_VOTER_ID;

    public static final int ID_LIMIT = MAX_ID + 1;
    public static final ReplicaSet EMPTY = new ReplicaSet(new int[0]);

    private final int[] ids;

    private ReplicaSet(int[] ids) {
        this.ids = ids;
    }

    public static ReplicaSet of(int... ids) {
        return collect(Arrays.stream(ids));
    }

    public static ReplicaSet copyOf(Collection<Integer> ids) {
        return collect(ids.stream().mapToInt(Integer::intValue));
    }

    /** Returns the ids from 1 to {@code replicaCount}. */
    public static ReplicaSet createRange(int replicaCount) {
        int[] ids = new int[replicaCount];
        Arrays.setAll(ids, rank -> rank + 1);
        return new ReplicaSet(ids);
    }

    private static ReplicaSet collect(IntStream ids) {
        int[] sortedIds = ids.sorted().distinct().toArray();
        for (int id : sortedIds) {
            if (id < 1 || id > MAX_ID) {
                throw new IllegalArgumentException("replicaId=%d is outside 1..%d".formatted(id, MAX_ID));
            }
        }
        return new ReplicaSet(sortedIds);
    }

    public int size() {
        return ids.length;
    }

    public boolean isEmpty() {
        return ids.length == 0;
    }

    public boolean contains(int id) {
        return Arrays.binarySearch(ids, id) >= 0;
    }

    /** Returns the id that {@code rank} lower ids precede. */
    public int getId(int rank) {
        return ids[rank];
    }

    /** Returns the number of ids in this set that are below {@code id}. */
    public int getRank(int id) {
        int index = Arrays.binarySearch(ids, id);
        return index >= 0 ? index : -index - 1;
    }

    /** Returns 0 for the empty set. */
    public int getHighestId() {
        return isEmpty() ? 0 : ids[ids.length - 1];
    }

    public IntStream stream() {
        return Arrays.stream(ids);
    }

    public int[] toArray() {
        return ids.clone();
    }

    public List<Integer> toList() {
        return stream().boxed().toList();
    }

    public ReplicaSet union(ReplicaSet other) {
        return other.isEmpty() ? this : collect(IntStream.concat(stream(), other.stream()));
    }

    public ReplicaSet filter(IntPredicate isKept) {
        return new ReplicaSet(stream().filter(isKept).toArray());
    }

    public ReplicaSet subtract(ReplicaSet other) {
        return filter(id -> !other.contains(id));
    }

    public ReplicaSet without(int removedId) {
        return filter(id -> id != removedId);
    }

    public int count(IntPredicate isCounted) {
        int count = 0;
        for (int id : ids) {
            count += isCounted.test(id) ? 1 : 0;
        }
        return count;
    }

    /** Returns the size of the smallest subsets of which any two intersect. */
    public int getMajorityCount() {
        return ids.length / 2 + 1;
    }

    public boolean hasMajority(IntPredicate isCounted) {
        return count(isCounted) >= getMajorityCount();
    }

    /** Returns the highest value that a majority has reached. */
    public long getMajorityValue(IntToLongFunction valueById) {
        long[] values = new long[ids.length];
        for (int rank = 0; rank < ids.length; rank++) {
            values[rank] = valueById.applyAsLong(ids[rank]);
        }
        Arrays.sort(values);
        return values[ids.length - getMajorityCount()];
    }

    /** Writes {@code u8 count}, then each {@code u8 id}. */
    public ByteWriter encode(ByteWriter writer) {
        writer.writeByte(ids.length);
        for (int id : ids) {
            writer.writeByte(id);
        }
        return writer;
    }

    /** Reads one {@code u8 id}. */
    public static int readId(ByteReader reader) {
        int id = reader.readUnsignedByte();
        if (id < 1 || id > MAX_ID) {
            throw new MalformedMessageException("replicaId=%d is outside 1..%d".formatted(id, MAX_ID));
        }
        return id;
    }

    public static ReplicaSet decode(ByteReader reader) {
        int[] ids = new int[reader.readUnsignedByte()];
        for (int rank = 0; rank < ids.length; rank++) {
            ids[rank] = readId(reader);
            if (rank > 0 && ids[rank] <= ids[rank - 1]) {
                throw new MalformedMessageException(
                        "replicaId=%d at rank=%d does not ascend".formatted(ids[rank], rank));
            }
        }
        return new ReplicaSet(ids);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ReplicaSet set && Arrays.equals(ids, set.ids);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(ids);
    }

    @Override
    public String toString() {
        return Arrays.toString(ids);
    }
}
