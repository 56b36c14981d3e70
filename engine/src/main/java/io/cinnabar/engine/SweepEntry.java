package io.cinnabar.engine;

import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.Objects;

/**
 * The payload of a SWEEP entry: the u16 partition number, and the u16 {@link FormatVersion} minus 1. Sweeping every partition in turn
 * visits every segment once.
 */
public final class SweepEntry {
    private SweepEntry() {}

    public static byte[] encode(int partitionNumber) {
        return encode(partitionNumber, FormatVersion.CURRENT);
    }

    public static byte[] encode(int partitionNumber, int formatVersion) {
        return new ByteWriter(Integer.BYTES)
                .writeInt(FormatVersion.pack(formatVersion, Objects.checkIndex(partitionNumber, Partition.COUNT)))
                .finish();
    }

    /** Throws {@link MalformedMessageException} unless {@link #encode} can return {@code payload}. */
    public static void validate(byte[] payload) {
        if (payload.length != Integer.BYTES || FormatVersion.unpackValue(Bytes.getInt(payload, 0)) >= Partition.COUNT) {
            throw new MalformedMessageException("a sweep must name one partition and a format version");
        }
        getFormatVersion(payload);
    }

    public static int getPartitionNumber(byte[] payload) {
        return Objects.checkIndex(FormatVersion.unpackValue(Bytes.getInt(payload, 0)), Partition.COUNT);
    }

    public static int getFormatVersion(byte[] payload) {
        return FormatVersion.unpackVersion(Bytes.getInt(payload, 0));
    }
}
