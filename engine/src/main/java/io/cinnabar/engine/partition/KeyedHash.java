package io.cinnabar.engine.partition;

import io.cinnabar.protocol.Hashes;
import java.security.SecureRandom;

/**
 * Hashes values that clients choose with a random key of this process, so that a client cannot make them collide. No
 * reply or stored byte may depend on a result.
 */
public final class KeyedHash {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final long KEY_0 = RANDOM.nextLong();
    private static final long KEY_1 = RANDOM.nextLong();
    private static final long KEY_2 = RANDOM.nextLong();
    private static final long KEY_3 = RANDOM.nextLong();

    private KeyedHash() {}

    /** Pair-multiply-shift hashing, under which two ids collide with probability 2^-32, and a finalizer. */
    public static long hashId(long idHigh, long idLow) {
        return Hashes.mixBits(multiplyHalves(idHigh, KEY_0, KEY_1) + multiplyHalves(idLow, KEY_2, KEY_3));
    }

    /** A bijection, so the result can stand for {@code key} in a map. */
    public static long permuteKey(long key) {
        return Hashes.mixBits((key ^ KEY_0) * (KEY_1 | 1));
    }

    private static long multiplyHalves(long value, long firstKey, long secondKey) {
        return (firstKey + (value >>> Integer.SIZE)) * (secondKey + (value & 0xFFFF_FFFFL));
    }
}
