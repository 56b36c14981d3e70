package io.cinnabar.engine.image;

import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The hash of an image is the sum of the hashes of its lines, so it follows a change at the cost of the changed lines.
 * A line of zeros adds nothing. The values are part of the stored formats.
 */
final class LineHash {
    private static final long LINE_FACTOR = 0x9E3779B97F4A7C15L;
    private static final long FIRST_SEED = 0xA0761D6478BD642FL;
    private static final long SECOND_SEED = 0xE7037ED1A0B428DBL;

    private LineHash() {}

    /** Hashes line number {@code line}, whose bytes are at {@code position} of {@code array}, or at that address. */
    static long hashLine(int line, byte @Nullable [] array, long position) {
        long seed = (line + 1) * LINE_FACTOR;
        long hash = 0;
        long union = 0;
        for (int offset = 0; offset < Image.LINE_BYTES; offset += 2 * Long.BYTES) {
            long first = UnsafeApi.getLong(array, position + offset);
            long second = UnsafeApi.getLong(array, position + offset + Long.BYTES);
            union |= first | second;
            hash += multiplyAndFold(first ^ (seed + offset * FIRST_SEED), second ^ (SECOND_SEED * (offset + 1)));
        }
        return union == 0 ? 0 : multiplyAndFold(hash ^ FIRST_SEED, seed ^ SECOND_SEED);
    }

    private static long multiplyAndFold(long first, long second) {
        return Math.unsignedMultiplyHigh(first, second) ^ (first * second);
    }
}
