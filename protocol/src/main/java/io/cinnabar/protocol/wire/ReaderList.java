package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.List;

/**
 * The readers of a cluster, as one replica knows them.
 *
 * @param lastNumber the highest number that a reader has had, or 0
 * @param readers in the order of their ids
 */
public record ReaderList(int lastNumber, List<Reader> readers) {
    public static final ReaderList EMPTY = new ReaderList(0, List.of());

    /**
     * One reader.
     *
     * @param id its {@linkplain ReaderIds member id}
     * @param address the HOST:PORT at which it accepts clients
     * @param site empty if it has none
     */
    public record Reader(int id, String address, String site) {
        public static Reader decode(ByteReader reader) {
            Reader decoded = new Reader(ReaderIds.readId(reader), reader.readString(), reader.readString());
            try {
                Addresses.parseAddress(decoded.address());
            } catch (IllegalArgumentException invalid) {
                throw new MalformedMessageException("the address of readerId=%d is invalid".formatted(decoded.id()));
            }
            return decoded;
        }

        public ByteWriter encode(ByteWriter writer) {
            return writer.writeInt(id).writeString(address).writeString(site);
        }
    }

    public ReaderList {
        readers = List.copyOf(readers);
    }

    public static ReaderList decode(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        return new ReaderList(reader.readInt(), reader.readList(Reader::decode));
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeInt(lastNumber)
                .writeList(readers, Reader::encode)
                .finish();
    }
}
