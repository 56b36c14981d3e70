package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The members that a replica announces to its clients. Clients of release 0.2.0 read only the addresses.
 *
 * @param changeCount the changes of membership that the replica knows to have ended
 * @param addressesById the HOST:PORT on which each member accepts clients
 */
public record MemberList(int changeCount, SortedMap<Integer, String> addressesById) {
    public static final MemberList EMPTY = createInitial(List.of());

    public MemberList {
        addressesById = Collections.unmodifiableSortedMap(new TreeMap<>(addressesById));
    }

    /** Element 0 of {@code addresses} is replica 1. */
    public static MemberList createInitial(List<?> addresses) {
        SortedMap<Integer, String> addressesById = new TreeMap<>();
        addresses.forEach(address -> addressesById.put(addressesById.size() + 1, address.toString()));
        return new MemberList(0, addressesById);
    }

    public List<String> listAddresses() {
        return List.copyOf(addressesById.values());
    }

    /** Decodes a {@code MEMBERS} frame. */
    public static MemberList decode(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        return decodeIds(reader.readList(ByteReader::readString), reader);
    }

    /** A frame of release 0.2.0 ends before the ids. */
    static MemberList decodeIds(List<String> addresses, ByteReader reader) {
        if (reader.getRemaining() == 0) {
            return createInitial(addresses);
        }
        int changeCount = reader.readInt();
        SortedMap<Integer, String> addressesById = new TreeMap<>();
        addresses.forEach(address -> addressesById.put(reader.readUnsignedByte(), address));
        return new MemberList(changeCount, addressesById);
    }

    public byte[] encode() {
        return encodeIds(encodeAddresses(new ByteWriter())).finish();
    }

    ByteWriter encodeAddresses(ByteWriter writer) {
        return writer.writeList(addressesById.values(), (address, target) -> target.writeString(address));
    }

    ByteWriter encodeIds(ByteWriter writer) {
        writer.writeInt(changeCount);
        addressesById.keySet().forEach(writer::writeByte);
        return writer;
    }
}
