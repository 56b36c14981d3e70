package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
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
        LogPoint base = checkpoint;
        if (recordedCommitIndex > checkpoint.index()) {
            base = toPoint(getEntry(recordedCommitIndex));
        }
        boolean isBaseInLog = base.index() >= logBaseIndex
                && base.index() <= getLastIndex()
                && base.term()
                        == (base.index() == logBaseIndex
                                ? logBaseTerm
                                : getEntry(base.index()).term());
        if (!isBaseInLog) {
            resetLog(base.index(), base.term()); // As storage does.
        }
        List<LogEntry> tail = List.copyOf(entries.subList((int) (base.index() - logBaseIndex), entries.size()));
        return new RestartState(metadata, isCopy, isDamaged, base.index(), base.term(), base.logTime(), tail);
    }

    static LogPoint toPoint(LogEntry entry) {
        return new LogPoint(entry.index(), entry.term(), entry.logTime(), 0);
    }
}
