package io.cinnabar.engine.segment;

import io.cinnabar.protocol.ByteWriter;
import java.util.List;

/** What a snapshot reads: a live segment or a past version of one. The caller holds the segment's monitor. */
public sealed interface SegmentState permits Segment, SegmentVersion {
    boolean isEmpty();

    /** The state must not be empty, here and in the other methods on the head. */
    int getHeadLength();

    /** Appends a byte range of the head. */
    void copyHead(int headOffset, int byteCount, ByteWriter target);

    /** Returns the hash of the head, which is cached until the next write. */
    long getHash(ByteWriter scratch);

    /** Returns the length of the part's details, or 0 if it has none. */
    int getDetailsLength(int part);

    /** Returns the non-empty details by ascending part, each with a reference that the caller must release. */
    List<Details> retainDetails();
}
