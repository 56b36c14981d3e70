package io.cinnabar.engine.snapshot;

import io.cinnabar.protocol.Hashes;

/** The digest of a state is a sum over its images. The empty state's is 0. */
public final class Digests {
    private Digests() {}

    /** Returns {@code digest} with one more image. The order is irrelevant. */
    public static long addImage(long digest, int partitionNumber, int length, long hash) {
        return length == 0 ? digest : digest + Hashes.hashId((long) partitionNumber << Integer.SIZE | length, hash);
    }
}
