package io.cinnabar.engine;

/** What one command, read or sweep may access. Valid only during that call. */
public interface ExecutionContext {
    /** Returns the log time in milliseconds since the epoch: the only clock of a state machine. */
    long getLogTime();

    /** Returns the segment of the envelope's key at {@code keyIndex}. */
    SegmentAccess getSegment(int keyIndex);
}
