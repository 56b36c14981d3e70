package io.cinnabar.protocol;

/** The format versions, from {@code min} through {@code max}, at which a release or a replica can run. */
public record VersionRange(int min, int max) {
    public VersionRange {
        if (min < 1 || min > max) {
            throw new MalformedMessageException("versions min=%d and max=%d are no range".formatted(min, max));
        }
    }

    public static VersionRange decode(ByteReader reader) {
        return new VersionRange(reader.readUnsignedShort(), reader.readUnsignedShort());
    }

    public ByteWriter encode(ByteWriter writer) {
        return writer.writeShort(min).writeShort(max);
    }

    public boolean overlaps(VersionRange other) {
        return min <= other.max && other.min <= max;
    }

    @Override
    public String toString() {
        return min + ".." + max;
    }
}
