package io.cinnabar.protocol;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Hash functions that are part of the wire and state formats, and therefore never change. */
public final class Hashes {
    private Hashes() {}

    /** Returns the SplitMix64 finalizer of {@code value}: a bijection in which every bit affects every other. */
    public static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    public static byte[] computeSha256(byte[] content) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(content);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    /** Hashes a 128-bit id, which may be sequential in either half. */
    public static long hashId(long high, long low) {
        return mixBits(mixBits(high) + low);
    }
}
