package io.cinnabar.engine;

/** Learns which pending segments requests are waiting for. It must install every pending segment in the end. */
@FunctionalInterface
public interface SegmentSource {
    /**
     * For a pending segment, it is called on core during a dispatch, so it must not call back into dispatch. A key is
     * reported once, and once more if a read follows a command or sweep. Its installation may already be under way or
     * just finished.
     */
    void demand(long key, boolean isRead);
}
