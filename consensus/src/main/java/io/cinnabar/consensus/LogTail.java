package io.cinnabar.consensus;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries in memory, {@code (baseIndex, lastIndex]}, and how far they are committed, written and synced. Only
 * entries that are both committed and synced are evicted. After a {@link #skip} the stored log has a gap: it starts
 * above the checkpoint.
 */
final class LogTail {
    /** The heap cost of an entry beside its payload, so that byte limits also bound the number of small entries. */
    private static final int ENTRY_OVERHEAD_BYTES = 80;

    enum MergeResult {
        UNCHANGED,
        EXTENDED,
        TRUNCATED
    }

    private static final class PendingWrite {
        final long sequence;
        long lastIndex;

        PendingWrite(long sequence, long lastIndex) {
            this.sequence = sequence;
            this.lastIndex = lastIndex;
        }
    }

    private final LogOutput output;
    private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();

    // Ring buffers addressed by log index. endOffsets is the running sum of entry bytes, and also covers baseIndex.
    private @Nullable LogEntry[] entries = new LogEntry[16];
    private long[] endOffsets = new long[entries.length];

    private long baseIndex;
    private long baseTerm;
    private long baseLogTime;
    private long lastIndex;
    private long commitIndex;
    private long writtenIndex;
    private long syncedIndex;
    private long writeSequence;
    private long syncedSequence;
    private boolean isResetPending;

    /** The highest known skip point among the committed entries. */
    private SkipPoint skipPoint = SkipPoint.NONE;

    private SkipPoint gapEnd;
    private boolean isGapMarked;

    /** The write that marks the gap. It does not exist yet while {@link #isResetPending}. */
    private long skipSequence;

    LogTail(RestartState state, LogOutput output) {
        this.output = output;
        reset(state.baseIndex(), state.baseTerm(), state.baseLogTime());
        isResetPending = false;
        skipPoint = state.gapEnd();
        gapEnd = state.gapEnd();
        isGapMarked = hasGap();
        state.tail().forEach(this::append);
        writtenIndex = lastIndex;
        syncedIndex = lastIndex;
    }

    long getBaseIndex() {
        return baseIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getCommitIndex() {
        return commitIndex;
    }

    long getSyncedIndex() {
        return syncedIndex;
    }

    long getLastTerm() {
        return getTerm(lastIndex);
    }

    long getLastLogTime() {
        return getLogTime(lastIndex);
    }

    long getLogTime(long index) {
        return index == baseIndex ? baseLogTime : getEntry(index).logTime();
    }

    long getTerm(long index) {
        return index == baseIndex ? baseTerm : getEntry(index).term();
    }

    boolean contains(long index, long term) {
        return index >= baseIndex && index <= lastIndex && getTerm(index) == term;
    }

    /** Returns the sign of this log's recency relative to another log's (Raft section 5.4.1). */
    int compareRecency(long otherLastIndex, long otherLastTerm) {
        int termOrder = Long.compare(getLastTerm(), otherLastTerm);
        return termOrder != 0 ? termOrder : Long.compare(lastIndex, otherLastIndex);
    }

    LogEntry getEntry(long index) {
        LogEntry entry = entries[getSlot(index)];
        if (entry == null || entry.index() != index) {
            throw new IllegalStateException("index=%d is outside (%d, %d]".formatted(index, baseIndex, lastIndex));
        }
        return entry;
    }

    /** Returns the entries from {@code firstIndex} on that fit in {@code maxBytes}, but at least one. */
    List<LogEntry> getEntries(long firstIndex, long maxBytes) {
        long endIndex = firstIndex;
        while (endIndex < lastIndex && getByteCount(firstIndex - 1, endIndex + 1) <= maxBytes) {
            endIndex++;
        }
        LogEntry[] range = new LogEntry[(int) (endIndex - firstIndex + 1)];
        for (int offset = 0; offset < range.length; offset++) {
            range[offset] = getEntry(firstIndex + offset);
        }
        return List.of(range);
    }

    /** Returns the bytes of the entries in {@code (afterIndex, throughIndex]}, a range within this tail. */
    long getByteCount(long afterIndex, long throughIndex) {
        return endOffsets[getSlot(throughIndex)] - endOffsets[getSlot(afterIndex)];
    }

    void append(LogEntry entry) {
        if (entry.index() != lastIndex + 1 || entry.term() < getLastTerm() || entry.logTime() < getLastLogTime()) {
            throw new IllegalStateException(
                    "entry index=%d term=%d logTime=%d cannot follow index=%d term=%d logTime=%d"
                            .formatted(
                                    entry.index(),
                                    entry.term(),
                                    entry.logTime(),
                                    lastIndex,
                                    getLastTerm(),
                                    getLastLogTime()));
        }
        if (entry.index() - baseIndex == entries.length) {
            grow();
        }
        int slot = getSlot(entry.index());
        entries[slot] = entry;
        endOffsets[slot] = endOffsets[getSlot(lastIndex)] + ENTRY_OVERHEAD_BYTES + entry.payload().length;
        lastIndex = entry.index();
    }

    /** Returns false if {@link #merge} would have to append an entry that precedes its predecessor in term or time. */
    boolean canMerge(List<LogEntry> newEntries) {
        LogEntry previous = null;
        for (LogEntry entry : newEntries) {
            if (previous == null && (entry.index() <= commitIndex || contains(entry.index(), entry.term()))) {
                continue;
            }
            long previousTerm = previous == null ? getTerm(entry.index() - 1) : previous.term();
            long previousLogTime = previous == null ? getLogTime(entry.index() - 1) : previous.logTime();
            if (entry.term() < previousTerm || entry.logTime() < previousLogTime) {
                return false;
            }
            previous = entry;
        }
        return true;
    }

    /** Appends those of {@code newEntries} that are missing, and truncates at a conflict (Raft section 5.3). */
    MergeResult merge(List<LogEntry> newEntries) {
        MergeResult result = MergeResult.UNCHANGED;
        for (LogEntry entry : newEntries) {
            if (entry.index() <= commitIndex || contains(entry.index(), entry.term())) {
                continue;
            }
            if (entry.index() <= lastIndex) {
                truncateAfter(entry.index() - 1);
                result = MergeResult.TRUNCATED;
            } else if (result == MergeResult.UNCHANGED) {
                result = MergeResult.EXTENDED;
            }
            append(entry);
        }
        return result;
    }

    void truncateAfter(long index) {
        for (; lastIndex > index; lastIndex--) {
            entries[getSlot(lastIndex)] = null;
        }
        writtenIndex = Math.min(writtenIndex, index);
        syncedIndex = Math.min(syncedIndex, index);
        // A write in progress says nothing about the entries that replace its own.
        for (PendingWrite write : pendingWrites) {
            write.lastIndex = Math.min(write.lastIndex, index);
        }
    }

    /** Continues after a durable checkpoint, which makes {@code index} both committed and synced. */
    void reset(long index, long term, long logTime) {
        truncateAfter(baseIndex);
        pendingWrites.clear();
        baseIndex = index;
        baseTerm = term;
        baseLogTime = logTime;
        lastIndex = index;
        commitIndex = index;
        writtenIndex = index;
        syncedIndex = index;
        isResetPending = true;
        gapEnd = SkipPoint.NONE;
        if (skipPoint.index() > index) {
            skipPoint = SkipPoint.NONE;
        }
    }

    /** Continues after {@code point} without a checkpoint. Nothing is synced while {@link #isSkipPending}. */
    void skip(SkipPoint point) {
        reset(point.index(), point.term(), point.logTime());
        skipPoint = point;
        gapEnd = point;
    }

    boolean isSkipPending() {
        return hasGap() && (isResetPending || syncedSequence < skipSequence);
    }

    boolean hasGap() {
        return gapEnd.index() > 0;
    }

    long getGapIndex() {
        return gapEnd.index();
    }

    void onCheckpointSynced(long checkpointIndex) {
        if (checkpointIndex >= gapEnd.index()) {
            gapEnd = SkipPoint.NONE;
        }
    }

    SkipPoint getSkipPoint() {
        return skipPoint;
    }

    boolean holdsPoint(SkipPoint point) {
        return point.index() <= commitIndex || contains(point.index(), point.term());
    }

    /** Commits through {@code point}, which this log holds, and remembers it. */
    void acceptSkipPoint(SkipPoint point) {
        commitThrough(point.index());
        if (point.index() > skipPoint.index()) {
            skipPoint = point;
        }
    }

    /** Makes the entry at {@code index} the skip point, unless it is evicted or a higher one is known. */
    void advanceSkipPoint(long index) {
        if (index > Math.max(skipPoint.index(), baseIndex)) {
            LogEntry entry = getEntry(index);
            acceptSkipPoint(new SkipPoint(index, entry.term(), entry.logTime()));
        }
    }

    void commitThrough(long index) {
        if (index > lastIndex) {
            throw new IllegalStateException("commitIndex=%d exceeds lastIndex=%d".formatted(index, lastIndex));
        }
        commitIndex = Math.max(commitIndex, index);
    }

    void flush() {
        if (isResetPending && hasGap()) {
            skipSequence = ++writeSequence;
            output.skipLog(skipSequence, gapEnd);
        } else if (isResetPending) {
            output.resetLog(++writeSequence, baseIndex, baseTerm);
        } else if (isGapMarked && !hasGap()) {
            output.closeLogGap();
        }
        isResetPending = false;
        isGapMarked = hasGap();
        if (writtenIndex < lastIndex) {
            List<LogEntry> unwritten = getEntries(writtenIndex + 1, Long.MAX_VALUE);
            writtenIndex = lastIndex;
            pendingWrites.add(new PendingWrite(++writeSequence, lastIndex));
            // Recording only synced entries as committed stays true whichever part of this write survives a crash.
            output.appendToLog(writeSequence, unwritten, getDurableCommitIndex());
        }
    }

    void onSynced(long sequence) {
        syncedSequence = sequence;
        while (!pendingWrites.isEmpty() && pendingWrites.getFirst().sequence <= sequence) {
            syncedIndex = Math.max(syncedIndex, pendingWrites.removeFirst().lastIndex);
        }
    }

    boolean isResetPending() {
        return isResetPending;
    }

    long getDurableCommitIndex() {
        return Math.min(commitIndex, syncedIndex);
    }

    /** Evicts entries up to {@code maxIndex} while more than {@code retainedBytes} are committed and synced. */
    void evict(long maxIndex, long retainedBytes) {
        long durableCommitIndex = getDurableCommitIndex();
        while (baseIndex < Math.min(maxIndex, durableCommitIndex)
                && getByteCount(baseIndex, durableCommitIndex) > retainedBytes) {
            LogEntry entry = getEntry(baseIndex + 1);
            entries[getSlot(entry.index())] = null;
            baseIndex = entry.index();
            baseTerm = entry.term();
            baseLogTime = entry.logTime();
        }
    }

    private int getSlot(long index) {
        return (int) index & (entries.length - 1);
    }

    private void grow() {
        @Nullable LogEntry[] newEntries = new LogEntry[2 * entries.length];
        long[] newEndOffsets = new long[newEntries.length];
        for (long index = baseIndex; index <= lastIndex; index++) {
            int newSlot = (int) index & (newEntries.length - 1);
            newEntries[newSlot] = entries[getSlot(index)];
            newEndOffsets[newSlot] = endOffsets[getSlot(index)];
        }
        entries = newEntries;
        endOffsets = newEndOffsets;
    }
}
