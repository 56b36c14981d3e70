package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import java.util.ArrayList;
import java.util.List;

/** The durable state of a {@link TestReplica}. A new instance is an empty disk. */
final class TestDisk {
    byte[] metadata = {};
    boolean isCopy;
    boolean isDamaged;
    LogPoint checkpoint = LogPoint.ORIGIN;

    private final List<LogEntry> entries = new ArrayList<>();
    private long logBaseIndex;
    private long logBaseTerm;
    private long recordedCommitIndex;
    private SkipPoint gapMarker = SkipPoint.NONE;

    /** Returns a block-level image, which a replica cannot tell from the original. */
    TestDisk createImage() {
        TestDisk image = new TestDisk();
        image.metadata = metadata;
        image.isCopy = isCopy;
        image.isDamaged = isDamaged;
        image.checkpoint = checkpoint;
        image.entries.addAll(entries);
        image.logBaseIndex = logBaseIndex;
        image.logBaseTerm = logBaseTerm;
        image.recordedCommitIndex = recordedCommitIndex;
        image.gapMarker = gapMarker;
        return image;
    }

    /** Returns a file-level copy. */
    TestDisk createCopy() {
        TestDisk copy = createImage();
        copy.isCopy = true;
        return copy;
    }

    void writeMetadata(byte[] bytes) {
        metadata = bytes;
        isCopy = false;
        isDamaged = false;
    }

    void append(LogEntry entry, long commitIndex) {
        assertThat(entry.index()).isBetween(Math.max(logBaseIndex, recordedCommitIndex) + 1, getLastIndex() + 1);
        entries.subList((int) (entry.index() - logBaseIndex - 1), entries.size())
                .clear();
        entries.add(entry);
        recordedCommitIndex = Math.max(recordedCommitIndex, commitIndex);
    }

    void resetLog(long index, long term) {
        entries.clear();
        logBaseIndex = index;
        logBaseTerm = term;
        recordedCommitIndex = 0;
        gapMarker = SkipPoint.NONE;
    }

    void skipLog(SkipPoint point) {
        resetLog(point.index(), point.term());
        gapMarker = point;
    }

    void closeGap() {
        assertThat(hasGap()).as("a gap is open at its close").isFalse();
        gapMarker = SkipPoint.NONE;
    }

    boolean hasGap() {
        return gapMarker.index() > checkpoint.index();
    }

    /** Returns whether the checkpoint and the log together hold everything through {@code point}. */
    boolean holdsPrefix(SkipPoint point) {
        return checkpoint.index() >= point.index() || (!hasGap() && contains(point.index(), point.term()));
    }

    private boolean contains(long index, long term) {
        return index >= logBaseIndex
                && index <= getLastIndex()
                && term
                        == (index == logBaseIndex
                                ? logBaseTerm
                                : getEntry(index).term());
    }

    /** Drops the second half of the log, as corruption of synced data does. */
    void damageLog() {
        entries.subList(entries.size() / 2, entries.size()).clear();
        recordedCommitIndex = Math.min(recordedCommitIndex, getLastIndex());
        isDamaged = true;
    }

    long getLastIndex() {
        return logBaseIndex + entries.size();
    }

    LogEntry getEntry(long index) {
        return entries.get((int) (index - logBaseIndex - 1));
    }

    RestartState createRestartState() {
        SkipPoint gapEnd = hasGap() ? gapMarker : SkipPoint.NONE;
        LogPoint base = hasGap() ? new LogPoint(gapEnd.index(), gapEnd.term(), gapEnd.logTime(), 0) : checkpoint;
        if (recordedCommitIndex > base.index()) {
            base = toPoint(getEntry(recordedCommitIndex));
        }
        if (!contains(base.index(), base.term())) {
            resetLog(base.index(), base.term()); // As storage does.
        }
        List<LogEntry> tail = List.copyOf(entries.subList((int) (base.index() - logBaseIndex), entries.size()));
        return new RestartState(metadata, isCopy, isDamaged, base.index(), base.term(), base.logTime(), tail, gapEnd);
    }

    static LogPoint toPoint(LogEntry entry) {
        return new LogPoint(entry.index(), entry.term(), entry.logTime(), 0);
    }
}
