package io.cinnabar.engine;

import io.cinnabar.engine.segment.SegmentTable;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import java.util.Objects;

/** The payload of a SWEEP entry: the i32 bucket. Sweeping every bucket in turn visits every segment once. */
public final class SweepEntry {
    public static final int BUCKET_COUNT = SegmentTable.SWEEP_BUCKET_COUNT;

    private SweepEntry() {}

    public static byte[] encode(int bucket) {
        return new ByteWriter(Integer.BYTES)
                .writeInt(Objects.checkIndex(bucket, BUCKET_COUNT))
                .finish();
    }

    public static int getBucket(byte[] payload) {
        return Objects.checkIndex(Bytes.getInt(payload, 0), BUCKET_COUNT);
    }
}
