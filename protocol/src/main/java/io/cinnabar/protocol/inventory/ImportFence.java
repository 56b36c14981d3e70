package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * The cluster's record of accepted {@link Command.FencedImport} commands. Each changes it, and no value recurs.
 *
 * @param importId of the last such command
 * @param commandCount the number of such commands
 */
public record ImportFence(long importId, long commandCount) {
    /** The value before the first such command. */
    public static final ImportFence INITIAL = new ImportFence(0, 0);

    /** The segment that stores it. No departure can have this key. */
    public static final long SEGMENT_KEY = 0x496D_706F_7274_4665L;

    public static final int ENCODED_BYTES = 2 * Long.BYTES;

    public void write(ByteWriter writer) {
        writer.writeLong(importId).writeLong(commandCount);
    }

    public static ImportFence read(ByteReader reader) {
        return new ImportFence(reader.readLong(), reader.readLong());
    }
}
