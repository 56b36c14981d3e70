package io.cinnabar.recovery.message;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.zip.CRC32C;

/** The framing of every recovery message: {@code u8 version, u8 type}, the fields, and a CRC-32C of all that. */
final class Frame {
    static final int HEADER_BYTES = 2;
    static final int CHECKSUM_BYTES = Integer.BYTES;

    private static final int VERSION = 4;
    private static final Type[] TYPES = Type.values();

    /** Ordinals are sent, so constants may only be appended. */
    enum Type {
        STATUS_REQUEST,
        STATUS_RESPONSE,
        FETCH_REQUEST,
        FETCH_RESPONSE,
        FETCH_REFUSAL,
        LEASE_RENEWAL,
        LEASE_RELEASE,
        LEASE_OFFER,
        LEASE_DENIAL
    }

    private Frame() {}

    static ByteWriter begin(ByteWriter writer, Type type) {
        return writer.writeByte(VERSION).writeEnum(type);
    }

    static byte[] end(ByteWriter writer) {
        return writer.writeInt(computeChecksum(writer.getArray(), writer.getLength()))
                .toByteArray();
    }

    static Type getType(byte[] frame) {
        ByteReader reader = new ByteReader(frame);
        int version = reader.readUnsignedByte();
        if (version != VERSION) {
            throw new MalformedMessageException("recovery message version=%d, expected %d".formatted(version, VERSION));
        }
        return reader.readEnum(TYPES);
    }

    /** Verifies the checksum, and returns a reader of the fields. */
    static ByteReader open(byte[] frame) {
        int length = frame.length - CHECKSUM_BYTES;
        if (length < HEADER_BYTES || Bytes.getInt(frame, length) != computeChecksum(frame, length)) {
            throw new MalformedMessageException("checksum mismatch in a message of length=" + frame.length);
        }
        return new ByteReader(frame, HEADER_BYTES, length - HEADER_BYTES);
    }

    private static int computeChecksum(byte[] array, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(array, 0, length);
        return (int) checksum.getValue();
    }
}
