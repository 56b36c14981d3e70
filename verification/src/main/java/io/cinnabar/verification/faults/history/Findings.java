package io.cinnabar.verification.faults.history;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;

/** The violations and counters of one run. Thread-safe. */
public final class Findings {
    /** One cause usually has many symptoms, so only the first of each promise are kept. */
    private static final int MAX_VIOLATIONS_PER_PROMISE = 3;

    public record Violation(Promise promise, String description) {}

    private final List<Violation> violations = new CopyOnWriteArrayList<>();
    private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();

    public synchronized void reportViolation(Promise promise, String description) {
        if (violations.stream()
                        .filter(violation -> violation.promise() == promise)
                        .count()
                < MAX_VIOLATIONS_PER_PROMISE) {
            violations.add(new Violation(promise, description));
        }
    }

    public List<Violation> getViolations() {
        return List.copyOf(violations);
    }

    public void incrementCounter(String name) {
        counters.computeIfAbsent(name, _ -> new LongAdder()).increment();
    }

    public SortedMap<String, Long> getCounters() {
        SortedMap<String, Long> values = new TreeMap<>();
        counters.forEach((name, counter) -> values.put(name, counter.sum()));
        return values;
    }
}
