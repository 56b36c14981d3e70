package io.cinnabar.protocol.inventory;

import java.util.Collection;
import java.util.Set;

/** Converts a caller's line numbers. */
public final class LineNumbers {
    private LineNumbers() {}

    /**
     * Returns an immutable copy. The range check comes first, because hashing many arbitrary numbers takes quadratic time.
     *
     * @throws IllegalArgumentException if no booking can have one of the numbers
     */
    public static Set<Integer> copyToSet(Collection<Integer> lineNumbers) {
        for (int lineNumber : lineNumbers) {
            Limits.checkRange("lineNumber", lineNumber, 0, Limits.MAX_LINES_PER_BOOKING - 1);
        }
        return Set.copyOf(lineNumbers);
    }
}
