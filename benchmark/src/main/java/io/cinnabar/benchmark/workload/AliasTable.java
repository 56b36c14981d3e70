package io.cinnabar.benchmark.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws an index with a probability proportional to its weight, in constant time (Vose's alias method). */
final class AliasTable {
    private static final double THRESHOLD_SCALE = 0x1p31;

    /** The alias in the low half; in the high half, the 31-bit threshold under which the index itself is drawn. */
    private final long[] entries;

    AliasTable(double[] weights) {
        int count = weights.length;
        double mean = Arrays.stream(weights).average().orElseThrow();
        double[] scaled = Arrays.stream(weights).map(weight -> weight / mean).toArray();
        entries = new long[count];
        Arrays.setAll(entries, index -> index);

        // Indexes below the mean are stacked from the front of the array, the others from its back.
        int[] stacks = new int[count];
        int smallEnd = 0;
        int largeStart = count;
        for (int index = 0; index < count; index++) {
            stacks[scaled[index] < 1 ? smallEnd++ : --largeStart] = index;
        }
        while (smallEnd > 0 && largeStart < count) {
            int small = stacks[--smallEnd];
            int large = stacks[largeStart];
            entries[small] = ((long) (scaled[small] * THRESHOLD_SCALE) << Integer.SIZE) | large;
            scaled[large] -= 1 - scaled[small];
            if (scaled[large] < 1) {
                largeStart++;
                stacks[smallEnd++] = large;
            }
        }
    }

    int drawIndex(SplittableRandom random) {
        long bits = random.nextLong();
        int index = (int) (((bits >>> Integer.SIZE) * entries.length) >>> Integer.SIZE);
        long entry = entries[index];
        // A mispredicted branch on the entry would keep the cache misses of consecutive draws from overlapping.
        int indexMask = (int) (((bits & Integer.MAX_VALUE) - (entry >>> Integer.SIZE)) >> Integer.SIZE);
        return (index & indexMask) | ((int) entry & ~indexMask);
    }
}
