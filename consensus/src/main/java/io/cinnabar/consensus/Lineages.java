package io.cinnabar.consensus;

import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.protocol.wire.Lineage.Point;
import io.cinnabar.protocol.wire.Lineage.TermStart;
import io.cinnabar.storage.LogEntry;

/** Derives a {@link Lineage} from log entries. */
public final class Lineages {
    private Lineages() {}

    /** Returns what {@code entry} says about its history, if its predecessor has {@code previousTerm}. */
    public static Lineage fromEntry(LogEntry entry, long previousTerm) {
        Point point = new Point(entry.index(), entry.term(), entry.logTime());
        return entry.term() == previousTerm
                ? Lineage.fromPoint(point)
                : Lineage.fromStart(new TermStart(point, previousTerm, ControlPayloads.readTermId(entry)));
    }
}
