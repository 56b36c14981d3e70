package io.cinnabar.storage.log;

import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The intact entries of consecutive files, each of which continues the previous one. All were in one replica's log at
 * the same time, so every log that has one of them has the earlier ones too. Damage may leave indexes out.
 */
public final class LogFragment {
    private final List<EntryRun> runs = new ArrayList<>();
    private final long baseIndex;
    private final long baseTerm;
    private long commitIndex;

    LogFragment(LogFileHeader firstHeader) {
        baseIndex = firstHeader.isReset() ? firstHeader.firstIndex() - 1 : 0;
        baseTerm = firstHeader.isReset() ? firstHeader.resetTerm() : LogFileHeader.ORIGIN_TERM;
    }

    /** Returns the committed entry to which the log was reset or has skipped before the first file, or 0. */
    public long getBaseIndex() {
        return baseIndex;
    }

    public long getBaseTerm() {
        return baseTerm;
    }

    /** Returns the highest commit index that the files record. */
    public long getCommitIndex() {
        return commitIndex;
    }

    /** Returns the runs by ascending index. */
    public List<EntryRun> getRuns() {
        return Collections.unmodifiableList(runs);
    }

    /** Applies the truncation that the next file's header records. */
    void beginFile(LogFileHeader header) {
        runs.removeIf(run -> run.getFirstIndex() >= header.firstIndex());
        runs.forEach(run -> run.removeEntriesFrom(header.firstIndex()));
        commitIndex = Math.min(commitIndex, header.firstIndex() - 1);
    }

    void raiseCommitIndex(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    void addBatch(LogFile file, BatchLocation batch, int endSector, List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            if (runs.isEmpty() || !runs.getLast().canAppend(file, batch, entry)) {
                runs.add(new EntryRun(file, batch, entry));
            }
            runs.getLast().appendEntry(endSector);
        }
    }
}
