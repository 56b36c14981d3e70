package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/** What a {@link PeerHello} says about the sender's history. */
public record HistoryReport(Lineage lineage, State state) {
    /** Stands for the report of release 0.3, which sends none. It conflicts with no history. */
    public static final HistoryReport NONE = new HistoryReport(Lineage.EMPTY, State.STALE);

    /** Ordinals are sent, so constants may only be appended. */
    public enum State {
        /** The sender does not trust its disk, so it supplies no data, and no intact peer adopts its lineage. */
        STALE,
        TRUSTED,
        /** The sender votes for a live leader, and has committed an entry of that leader's term. */
        COMMITTING
    }

    static HistoryReport decode(ByteReader reader) {
        return new HistoryReport(Lineage.decode(reader), reader.readEnum(State.values()));
    }

    ByteWriter encode(ByteWriter writer, int maxTermCount) {
        return lineage.limitTerms(maxTermCount).encode(writer).writeEnum(state);
    }
}
