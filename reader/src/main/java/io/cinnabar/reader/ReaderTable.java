package io.cinnabar.reader;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * The readers that have ever reached a voter, and those that were removed. Voters store and exchange it outside the log.
 * {@link #merge} is commutative and idempotent, so their tables converge, and a removal is never undone. Immutable.
 */
final class ReaderTable {
    static final ReaderTable EMPTY = new ReaderTable(new TreeMap<>(), new BitSet());

    private static final Comparator<Registration> ORDER = Comparator.comparingLong(Registration::startMillis)
            .thenComparing(registration -> registration.reader().address())
            .thenComparing(registration -> registration.reader().site());

    private final SortedMap<Integer, Registration> registrationsById;
    private final BitSet removedNumbers;
    private final ReaderList list;

    /** Of two registrations of one id, that of the process with the later {@code startMillis} counts. */
    record Registration(ReaderList.Reader reader, long startMillis) {
        static Registration decode(ByteReader reader) {
            return new Registration(ReaderList.Reader.decode(reader), reader.readLong());
        }

        ByteWriter encode(ByteWriter writer) {
            return reader.encode(writer).writeLong(startMillis);
        }
    }

    private ReaderTable(SortedMap<Integer, Registration> registrationsById, BitSet removedNumbers) {
        this.registrationsById = registrationsById;
        this.removedNumbers = removedNumbers;
        registrationsById.keySet().removeIf(this::isRemoved);
        int lastNumber = registrationsById.isEmpty() ? 0 : ReaderIds.toNumber(registrationsById.lastKey());
        list = new ReaderList(
                Math.max(lastNumber, removedNumbers.length() - 1),
                registrationsById.values().stream().map(Registration::reader).toList());
    }

    static ReaderTable decode(ByteReader reader) {
        TreeMap<Integer, Registration> registrations = new TreeMap<>();
        reader.readList(Registration::decode)
                .forEach(decoded -> registrations.put(decoded.reader().id(), decoded));
        return new ReaderTable(registrations, BitSet.valueOf(reader.readSizedBytes()));
    }

    ByteWriter encode(ByteWriter writer) {
        return writer.writeList(List.copyOf(registrationsById.values()), Registration::encode)
                .writeSizedBytes(removedNumbers.toByteArray());
    }

    ReaderList getList() {
        return list;
    }

    boolean isRemoved(int readerId) {
        return removedNumbers.get(ReaderIds.toNumber(readerId));
    }

    /** Returns this table if it has the reader at the same address and site, so that a restart causes no write. */
    ReaderTable withReader(Registration registration) {
        Registration known = registrationsById.get(registration.reader().id());
        return known != null && known.reader().equals(registration.reader())
                ? this
                : merge(new ReaderTable(
                        new TreeMap<>(Map.of(registration.reader().id(), registration)), new BitSet()));
    }

    ReaderTable withoutReader(int readerId) {
        BitSet removed = new BitSet();
        removed.set(ReaderIds.toNumber(readerId));
        return merge(new ReaderTable(new TreeMap<>(), removed));
    }

    /** Returns this table if {@code other} adds nothing. */
    ReaderTable merge(ReaderTable other) {
        TreeMap<Integer, Registration> registrations = new TreeMap<>(registrationsById);
        other.registrationsById.forEach((id, added) -> registrations.merge(id, added, BinaryOperator.maxBy(ORDER)));
        BitSet removed = (BitSet) removedNumbers.clone();
        removed.or(other.removedNumbers);
        ReaderTable merged = new ReaderTable(registrations, removed);
        return removed.equals(removedNumbers) && registrations.equals(registrationsById) ? this : merged;
    }
}
