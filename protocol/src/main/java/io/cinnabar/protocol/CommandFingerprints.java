package io.cinnabar.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The fingerprint that is stored with a command's result. It is part of the state format, so it cannot change. */
public final class CommandFingerprints {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private CommandFingerprints() {}

    /** Covers the keys and the body, but not the deadline, which a retry through another front end may change. */
    public static int computeFingerprint(byte[] array, int offset) {
        int bodyOffset = Envelope.getCommandBodyOffset(array, offset);
        long hash = HASHER.hashBytesToLong(array, bodyOffset, offset + Envelope.getLength(array, offset) - bodyOffset);
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            hash = Hashes.hashId(
                    hash ^ Envelope.getSegmentKey(array, offset, keyIndex),
                    Envelope.getPartMask(array, offset, keyIndex));
        }
        return (int) hash;
    }
}
