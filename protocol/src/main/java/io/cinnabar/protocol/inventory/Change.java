package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;

/** What an accepted command did to a departure. */
public enum Change {
    UNCHANGED,
    CREATED,
    UPDATED,
    REMOVED;

    private static final Change[] VALUES = values();

    static Change read(ByteReader reader) {
        return reader.readEnum(VALUES);
    }
}
