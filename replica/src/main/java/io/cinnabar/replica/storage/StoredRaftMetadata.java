package io.cinnabar.replica.storage;

import io.cinnabar.storage.metadata.DataDirectory;
import java.util.Arrays;

/** Reads a directory's Raft metadata in the only encoding that consensus knows, version 2. */
public final class StoredRaftMetadata {
    private static final int REPLICA_COUNT_OFFSET = 1;
    private static final int DISK_STATE_OFFSET = 11;
    private static final byte STALE = 2;
    private static final byte FORCED = 3;

    private StoredRaftMetadata() {}

    public static byte[] readMetadata(DataDirectory directory) {
        return convertIfNeeded(directory.getMetadata());
    }

    static byte[] convertIfNeeded(byte[] stored) {
        return stored.length > DISK_STATE_OFFSET && stored[0] == 1 ? convertVersion1(stored) : stored;
    }

    /** Version 2 appends a time for the disk and for each replica, a force id and a count of forces, which may all be 0. */
    static byte[] convertVersion1(byte[] stored) {
        int addedBytes = (1 + stored[REPLICA_COUNT_OFFSET] + 1) * Long.BYTES + Integer.BYTES;
        byte[] converted = Arrays.copyOf(stored, stored.length + addedBytes);
        converted[0] = 2;
        if (converted[DISK_STATE_OFFSET] == FORCED) {
            // Without an id, no peer can tell whether that force was used.
            converted[DISK_STATE_OFFSET] = STALE;
        }
        return converted;
    }
}
