package io.cinnabar.protocol;

/** Variable-length integers (LEB128): seven bits per byte, least significant first. */
public final class Varints {
    private Varints() {}

    /** Writes {@code value} as unsigned. */
    public static void write(ByteWriter writer, long value) {
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            writer.writeByte((int) remaining | 0x80);
            remaining >>>= 7;
        }
        writer.writeByte((int) remaining);
    }

    public static long read(ByteReader reader) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int group = reader.readUnsignedByte();
            value |= (long) (group & 0x7F) << shift;
            if (group < 0x80) {
                return value;
            }
        }
        throw new MalformedMessageException("varint exceeds 64 bits");
    }

    /** Reads a value that must be in {@code min..max}; {@code name} is for the error message. */
    public static int readInRange(ByteReader reader, String name, int min, int max) {
        long value = read(reader);
        if (value < min || value > max) {
            throw new MalformedMessageException("%s=%d is outside %d..%d".formatted(name, value, min, max));
        }
        return (int) value;
    }

    /** Writes {@code value} in zigzag form, which is short for small negative values too. */
    public static void writeSigned(ByteWriter writer, long value) {
        write(writer, (value << 1) ^ (value >> 63));
    }

    public static long readSigned(ByteReader reader) {
        long zigzag = read(reader);
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }
}
