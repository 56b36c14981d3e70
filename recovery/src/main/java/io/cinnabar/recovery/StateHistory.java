package io.cinnabar.recovery;

import io.cinnabar.storage.LogPoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The last point of each recent term that one state has passed. Ids of details are log positions, which a history after
 * a forced vote assigns again, so replicas compare these before they rely on an id. Confined to the core thread.
 */
public final class StateHistory {
    private static final int MAX_TERM_COUNT = 16;

    private final ArrayDeque<LogPoint> earlierTermEnds = new ArrayDeque<>();
    private volatile LogPoint lastPoint;

    public StateHistory(LogPoint firstPoint) {
        lastPoint = firstPoint;
    }

    /** Returns whether the log with these {@link #listTermEnds} is known to contain {@code point}. */
    public static boolean containsPoint(List<LogPoint> termEnds, LogPoint point) {
        return termEnds.stream().anyMatch(end -> end.term() == point.term() && point.canPrecede(end));
    }

    /** Receives the point after each dispatched entry. */
    public void recordPoint(LogPoint point) {
        if (point.term() != lastPoint.term()) {
            earlierTermEnds.addLast(lastPoint);
            if (earlierTermEnds.size() == MAX_TERM_COUNT) {
                earlierTermEnds.removeFirst();
            }
        }
        lastPoint = point;
    }

    /** Returns the point after the last dispatched entry. Thread-safe. */
    public LogPoint getLastPoint() {
        return lastPoint;
    }

    public List<LogPoint> listTermEnds() {
        List<LogPoint> termEnds = new ArrayList<>(earlierTermEnds);
        termEnds.add(lastPoint);
        return termEnds;
    }

    /** Returns whether a committed {@code point} is known to be of the same log, before or after this state. */
    public boolean isSameLog(LogPoint point) {
        return point.term() == lastPoint.term() || containsPoint(listTermEnds(), point);
    }
}
