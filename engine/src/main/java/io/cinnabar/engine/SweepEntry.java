package io.cinnabar.engine;

import io.cinnabar.engine.segment.SegmentTable;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import java.util.Objects;

/**
 * The payload of a SWEEP entry: the u16 bucket, and the u16 {@link FormatVersion} minus 1. Sweeping every bucket in turn
 * visits every segment once.
 */
public final class SweepEntry {
    public static final int BUCKET_COUNT = SegmentTable.SWEEP_BUCKET_COUNT;

    private SweepEntry() {}

    public static byte[] encode(int bucket) {
        return new ByteWriter(Integer.BYTES)
                .writeInt(FormatVersion.pack(Objects.checkIndex(bucket, BUCKET_COUNT)))
                .finish();
    }

    public static int getBucket(byte[] payload) {
        return Objects.checkIndex(FormatVersion.unpackValue(Bytes.getInt(payload, 0)), BUCKET_COUNT);
    }

    public static int getFormatVersion(byte[] payload) {
        return FormatVersion.unpackVersion(Bytes.getInt(payload, 0));
    }
}
