package io.cinnabar.protocol.events;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/** The answer to an {@link EventRead}. {@code block} is meaningful only if the status {@link #hasBlock has one}. */
public record EventReadResult(Status status, EventBlock block) {
    /** Sent by ordinal. */
    public enum Status {
        /** Further events may follow the block already. */
        MORE,
        /** The block ends after every command that was acknowledged before the read. */
        CURRENT,
        /** Retention has dropped what was asked for. */
        EXPIRED,
        /** The cursor is of another cluster, or of a history that a restore or a forced vote has replaced. */
        OTHER_HISTORY,
        /** The replica has not executed that far, or cannot reach a peer that may have the events. Repeat the read. */
        UNAVAILABLE,
        /** Only between replicas: the replica skipped those entries, and has not fetched their events. */
        MISSING
    }

    private static final Status[] STATUSES = Status.values();

    public static EventReadResult createFailure(Status status) {
        return new EventReadResult(status, EventBlock.createEmpty(EventCursor.ORIGIN));
    }

    public static EventReadResult read(ByteReader reader) {
        return new EventReadResult(reader.readEnum(STATUSES), EventBlock.read(reader));
    }

    public boolean hasBlock() {
        return status == Status.MORE || status == Status.CURRENT;
    }

    public ByteWriter write(ByteWriter writer) {
        return block.write(writer.writeEnum(status));
    }
}
