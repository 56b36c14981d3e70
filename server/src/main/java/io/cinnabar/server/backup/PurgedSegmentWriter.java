package io.cinnabar.server.backup;

import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.segment.DetailsDescriptor;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogPoint;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Writes a checkpoint's segments without the details of cancelled bookings, and without replaced details. A replica
 * reclaims those only once enough have accumulated, and a backup outlives any later erasure.
 */
final class PurgedSegmentWriter {
    private final LogPoint point;
    private final OutputStream output;
    private final ByteWriter buffer = new ByteWriter();
    private long sourceDigest;
    private long digest;
    private long stateBytes;

    PurgedSegmentWriter(LogPoint point, OutputStream output) {
        this.point = point;
        this.output = output;
    }

    /** Takes ascending keys, and for each of them a big-endian head length, the head and its details in {@code segments}. */
    void writeSegments(long[] keys, ByteWriter segments) throws IOException {
        try (SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create())) {
            engine.restoreSegments(
                    point.index(),
                    keys,
                    new DataInputStream(new ByteArrayInputStream(segments.getArray(), 0, segments.getLength())));
            sourceDigest += engine.computeDigest();
            engine.purgeDetails(point.logTime());
            try (Snapshot snapshot = engine.openSnapshot()) {
                for (long key : keys) {
                    writeSegment(snapshot, key);
                }
            }
        }
    }

    /** Returns the digest of the segments before the purge. */
    long getSourceDigest() {
        return sourceDigest;
    }

    long getDigest() {
        return digest;
    }

    long getStateBytes() {
        return stateBytes;
    }

    private void writeSegment(Snapshot snapshot, long key) throws IOException {
        int headLength = snapshot.getHeadLength(key);
        buffer.truncate(0);
        int headOffset = buffer.writeLong(key).writeInt(headLength).getLength();
        snapshot.copyHead(key, buffer);
        digest = SegmentHead.addToDigest(
                digest, key, SegmentHead.computeHash(buffer.getArray(), headOffset, headLength));
        for (DetailsDescriptor details : SegmentHead.parseDescriptors(buffer.getArray(), headOffset, headLength)) {
            snapshot.copyDetails(key, details.part(), 0, details.length(), buffer);
        }
        stateBytes += buffer.getLength() - headOffset;
        output.write(buffer.getArray(), 0, buffer.getLength());
    }
}
