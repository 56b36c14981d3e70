package io.cinnabar.engine.memory;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import org.agrona.UnsafeApi;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.ZZ_Result;

/** Two threads allocate, fill and free neighbouring blocks of one arena, and runs of pages. */
@JCStressTest
@State
@Outcome(id = "true, true", expect = ACCEPTABLE, desc = "Each block kept its contents.")
@Outcome(expect = FORBIDDEN, desc = "Blocks overlap, or free-list words were written into one.")
public class NativeHeapStress {
    private static final NativeHeap HEAP = new NativeHeap();
    private static final long OWNER_KEY = 1;
    private static final int[] BYTE_COUNTS = {64, 192, 2 * Arena.MAX_BLOCK_BYTES, 1024};

    @Actor
    public void runFirst(ZZ_Result result) {
        result.r1 = exerciseHeap(1);
    }

    @Actor
    public void runSecond(ZZ_Result result) {
        result.r2 = exerciseHeap(2);
    }

    private static boolean exerciseHeap(long marker) {
        long[] addresses = new long[BYTE_COUNTS.length];
        for (int index = 0; index < addresses.length; index++) {
            addresses[index] = HEAP.allocate(OWNER_KEY, NativeHeap.Lifetime.LONG, BYTE_COUNTS[index]);
            UnsafeApi.putLong(addresses[index], marker);
            UnsafeApi.putLong(addresses[index] + BYTE_COUNTS[index] - Long.BYTES, marker);
        }
        HEAP.prefault(4 << 20);
        boolean isIntact = true;
        for (int index = 0; index < addresses.length; index++) {
            isIntact &= UnsafeApi.getLong(addresses[index]) == marker
                    && UnsafeApi.getLong(addresses[index] + BYTE_COUNTS[index] - Long.BYTES) == marker;
            HEAP.free(OWNER_KEY, NativeHeap.Lifetime.LONG, addresses[index], BYTE_COUNTS[index]);
        }
        return isIntact;
    }
}
