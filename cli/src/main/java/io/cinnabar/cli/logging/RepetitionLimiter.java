package io.cinnabar.cli.logging;

import java.util.HashMap;
import java.util.Map;

/** Admits a few events of each message template per interval, and counts the others. Thread-safe. */
final class RepetitionLimiter {
    static final int SUPPRESS = -1;

    private static final int MAX_EVENTS_PER_INTERVAL = 10;
    private static final long INTERVAL_MILLIS = 10_000;

    /** A library may build its messages by concatenation, so their number is not bounded by the code. */
    private static final int MAX_TEMPLATE_COUNT = 1024;

    private static final class Window {
        long startMillis;
        int admittedCount;
        long suppressedCount;
    }

    private final Map<String, Window> windowsByTemplate = new HashMap<>();

    /** Returns {@link #SUPPRESS}, or else the number of events suppressed since the template was last admitted. */
    synchronized long admitEvent(String template, long nowMillis) {
        if (windowsByTemplate.size() > MAX_TEMPLATE_COUNT) {
            windowsByTemplate.clear();
        }
        Window window = windowsByTemplate.computeIfAbsent(template, unused -> new Window());
        if (Math.abs(nowMillis - window.startMillis) >= INTERVAL_MILLIS) {
            window.startMillis = nowMillis;
            window.admittedCount = 0;
        }
        if (window.admittedCount == MAX_EVENTS_PER_INTERVAL) {
            window.suppressedCount++;
            return SUPPRESS;
        }
        window.admittedCount++;
        long suppressedCount = window.suppressedCount;
        window.suppressedCount = 0;
        return suppressedCount;
    }
}
