package io.cinnabar.engine.scheduler;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** A few longs, each with a pair of cache lines to itself, for values that different threads write. */
final class PaddedCounters {
    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int STRIDE = 128 / Long.BYTES;

    private final long[] words;

    PaddedCounters(int counterCount) {
        words = new long[(counterCount + 1) * STRIDE];
    }

    long getPlain(int counter) {
        return words[getIndex(counter)];
    }

    void setPlain(int counter, long value) {
        words[getIndex(counter)] = value;
    }

    long getVolatile(int counter) {
        return (long) WORD.getVolatile(words, getIndex(counter));
    }

    void setVolatile(int counter, long value) {
        WORD.setVolatile(words, getIndex(counter), value);
    }

    void setRelease(int counter, long value) {
        WORD.setRelease(words, getIndex(counter), value);
    }

    boolean compareAndSet(int counter, long expected, long value) {
        return WORD.compareAndSet(words, getIndex(counter), expected, value);
    }

    long getAndSet(int counter, long value) {
        return (long) WORD.getAndSet(words, getIndex(counter), value);
    }

    private static int getIndex(int counter) {
        return (counter + 1) * STRIDE - 1;
    }
}
