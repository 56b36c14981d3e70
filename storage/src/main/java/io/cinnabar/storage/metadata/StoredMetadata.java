package io.cinnabar.storage.metadata;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * What one generation of a {@link MetadataFile} holds.
 *
 * @param content empty if the file is absent or damaged, and in a newly formatted directory
 * @param syncedEntry an entry that the log beside the file durably held
 */
record StoredMetadata(byte[] content, RunState runState, EntryId syncedEntry) {
    static final StoredMetadata NONE = new StoredMetadata(new byte[0], RunState.RUNNING, EntryId.ORIGIN);
    static final int VERSION = 3;

    /** Ordinals are stored, so constants may only be appended. */
    enum RunState {
        /** The replica may acknowledge entries after {@code syncedEntry} while this generation is current. */
        RUNNING,
        /** The replica acknowledges nothing before it has written the next generation. */
        STOPPED,
        /** Like {@link #STOPPED}, and the operator has accepted the loss of whatever the directory lacks. */
        FORCED
    }

    static StoredMetadata decode(ByteReader reader, int version) {
        long index = version >= 2 ? reader.readLong() : 0;
        long term = version >= 3 ? reader.readLong() : EntryId.ANY_TERM;
        RunState runState = version >= 3 ? reader.readEnum(RunState.values()) : RunState.RUNNING;
        return new StoredMetadata(reader.readBytes(reader.getRemaining()), runState, new EntryId(index, term));
    }

    ByteWriter encode(ByteWriter writer) {
        return writer.writeLong(syncedEntry.index())
                .writeLong(syncedEntry.term())
                .writeEnum(runState)
                .writeBytes(content);
    }
}
