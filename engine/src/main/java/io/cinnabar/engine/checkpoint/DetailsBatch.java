package io.cinnabar.engine.checkpoint;

import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointReader;
import io.cinnabar.storage.checkpoint.CheckpointReader.DetailsRange;
import io.cinnabar.storage.checkpoint.DetailsVersion;
import java.util.ArrayList;
import java.util.List;

/** A reusable buffer for the details of neighbouring segments, which take few reads together. Not thread-safe. */
final class DetailsBatch {
    private final List<DetailsRange> ranges = new ArrayList<>();
    private final int capacityBytes;
    private byte[] array = new byte[0];
    private int length;

    DetailsBatch(int capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    void clear() {
        ranges.clear();
        length = 0;
    }

    /** Adds the segment's details if they fit. */
    boolean tryAdd(Checkpoint checkpoint, int segmentIndex) {
        if (checkpoint.getDetailsBytes(segmentIndex) > capacityBytes - length) {
            return false;
        }
        for (DetailsVersion version : checkpoint.listDetails(segmentIndex)) {
            ranges.add(new DetailsRange(segmentIndex, version.part(), 0, version.length(), length));
            length += version.length();
        }
        return true;
    }

    void read(CheckpointReader reader) {
        if (array.length < length) {
            array = new byte[capacityBytes];
        }
        reader.readDetails(ranges, array);
    }

    /** Returns the added details, by segment and part. */
    List<DetailsRange> getRanges() {
        return ranges;
    }

    byte[] getArray() {
        return array;
    }

    int getLength() {
        return length;
    }
}
