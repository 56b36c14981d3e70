package io.cinnabar.benchmark.workload;

import java.util.ArrayList;
import java.util.List;

/** Collects evidence that the system under test gave a wrong answer. Thread-safe. */
public final class Violations {
    private static final int MAX_MESSAGE_COUNT = 20;

    private final List<String> messages = new ArrayList<>();
    private long count;

    public synchronized void add(String message) {
        if (count++ < MAX_MESSAGE_COUNT) {
            messages.add(message);
        }
    }

    public synchronized long getCount() {
        return count;
    }

    /** Returns the first few violations. */
    public synchronized List<String> getMessages() {
        return List.copyOf(messages);
    }
}
