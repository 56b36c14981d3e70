package io.cinnabar.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * The fingerprint that is stored with a command's result. It is part of the state format, so it cannot change. Its low 32
 * bits are the checksum. Its high 32 bits are the extension, or 0 if the sender or the stored format has none.
 */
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

    /** Returns an extension, which is never 0. */
    public static int computeExtension(ByteWriter content) {
        int hash = HASHER.hashBytesToInt(content.getArray(), 0, content.getLength());
        return hash == 0 ? 1 : hash;
    }

    public static long packFingerprint(int checksum, int extension) {
        return ((long) extension << Integer.SIZE) | Integer.toUnsignedLong(checksum);
    }

    public static int getExtension(long fingerprint) {
        return (int) (fingerprint >>> Integer.SIZE);
    }

    /** Compares the extensions only if both exist, so a retry matches across an upgrade of the cluster or its client. */
    public static boolean isSameRequest(long first, long second) {
        return (getExtension(first) == 0 || getExtension(second) == 0) ? (int) first == (int) second : first == second;
    }
}
