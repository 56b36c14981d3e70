package io.cinnabar.storage.log;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations that are not durable yet, and the indexes that the log has after them. Thread-safe. */
final class WriteQueue {
    /** The sequence of an operation that does not complete a call. */
    static final long NO_SEQUENCE = Long.MIN_VALUE;

    sealed interface Operation {
        long sequence();
    }

    record AppendEntry(long sequence, LogEntry entry, long commitIndex, PayloadLocation location)
            implements Operation {}

    /** A truncation or reset. Both begin a new file, so the entries of a file are never overwritten. */
    record BeginFile(long sequence, long firstIndex, long resetTerm, SkipPoint gapEnd) implements Operation {
        /** Returns the operation that keeps the entries below {@code firstIndex}, and any gap before them. */
        static BeginFile continueAt(long firstIndex) {
            return new BeginFile(NO_SEQUENCE, firstIndex, LogFileHeader.NO_RESET, SkipPoint.NONE);
        }
    }

    record CloseGap(long sequence) implements Operation {}

    /** An append without entries, which is durable when its predecessors are. */
    record Barrier(long sequence) implements Operation {}

    private final LogFileSet files;
    private final Deque<Operation> operations = new ArrayDeque<>();
    private final RecentPayloads recentPayloads = new RecentPayloads();
    private long lastSequence = NO_SEQUENCE;
    private long lastIndex;
    private long commitIndex;
    private volatile long queuedBytes;

    WriteQueue(LogFileSet files, long lastIndex, long commitIndex, @Nullable BeginFile repair) {
        this.files = files;
        this.lastIndex = lastIndex;
        this.commitIndex = commitIndex;
        if (repair != null) {
            operations.add(repair);
        }
    }

    synchronized void append(long sequence, List<LogEntry> entries, long newCommitIndex) {
        validateEntries(entries);
        advanceSequence(sequence);
        if (entries.isEmpty()) {
            operations.add(new Barrier(sequence));
        } else {
            if (entries.getFirst().index() <= lastIndex) {
                operations.add(BeginFile.continueAt(entries.getFirst().index()));
            }
            lastIndex = entries.getLast().index();
        }
        commitIndex = Math.clamp(newCommitIndex, commitIndex, lastIndex);
        long byteCount = queuedBytes;
        for (LogEntry entry : entries) {
            long index = entry.index();
            operations.add(new AppendEntry(
                    index == lastIndex ? sequence : NO_SEQUENCE,
                    entry,
                    Math.min(index, commitIndex),
                    recentPayloads.addEntry(entry)));
            byteCount += entry.getEncodedLength();
        }
        queuedBytes = byteCount;
    }

    synchronized void reset(long sequence, long index, long term, SkipPoint gapEnd) {
        if (index < 0 || term < 0) {
            throw new IllegalArgumentException("index=%d or term=%d is negative".formatted(index, term));
        }
        advanceSequence(sequence);
        operations.add(new BeginFile(sequence, index + 1, term, gapEnd));
        files.limitCheckpointIndex(index);
        lastIndex = index;
        commitIndex = index;
    }

    synchronized void closeGap() {
        operations.add(new CloseGap(NO_SEQUENCE));
    }

    synchronized void advanceCommitIndex(long newCommitIndex) {
        commitIndex = Math.clamp(newCommitIndex, commitIndex, lastIndex);
        publishCommitIndexIfEmpty();
    }

    RecentPayloads getRecentPayloads() {
        return recentPayloads;
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    synchronized @Nullable Operation peek() {
        return operations.peekFirst();
    }

    /** Returns the leading entries up to {@code maxBytes}, and at least one if the first operation is an entry. */
    synchronized List<AppendEntry> peekEntries(long maxBytes) {
        List<AppendEntry> entries = new ArrayList<>();
        long byteCount = 0;
        for (Operation operation : operations) {
            if (!(operation instanceof AppendEntry append)) {
                break;
            }
            byteCount += append.entry().getEncodedLength();
            if (byteCount > maxBytes && !entries.isEmpty()) {
                break;
            }
            entries.add(append);
        }
        return entries;
    }

    /** Removes operations that have become durable, and returns their highest sequence. */
    synchronized long complete(int operationCount) {
        long sequence = NO_SEQUENCE;
        long byteCount = queuedBytes;
        long syncedCommitIndex = files.getLastReadableIndex();
        for (int i = 0; i < operationCount; i++) {
            Operation operation = operations.removeFirst();
            sequence = Math.max(sequence, operation.sequence());
            if (operation instanceof AppendEntry append) {
                byteCount -= append.entry().getEncodedLength();
                syncedCommitIndex = Math.max(syncedCommitIndex, append.commitIndex());
            }
        }
        queuedBytes = byteCount;
        files.setLastReadableIndex(syncedCommitIndex);
        publishCommitIndexIfEmpty();
        return sequence;
    }

    /**
     * Prepares for a wait for disk space, in which only the files that a checkpoint or a reset makes obsolete can supply
     * it. Removes the operations that a queued reset would undo, and returns whether there were any.
     *
     * @param syncedIndex the last index in the files
     */
    synchronized boolean prepareWait(long syncedIndex) {
        long readableIndex = Math.min(commitIndex, syncedIndex);
        for (Operation operation : operations) {
            if (operation instanceof BeginFile begin) {
                if (begin.resetTerm() != LogFileHeader.NO_RESET) {
                    return removeBefore(begin);
                }
                readableIndex = Math.min(readableIndex, begin.firstIndex() - 1);
            }
        }
        files.setLastReadableIndex(Math.max(files.getLastReadableIndex(), readableIndex));
        return false;
    }

    private boolean removeBefore(BeginFile reset) {
        int formerCount = operations.size();
        long byteCount = queuedBytes;
        while (!operations.getFirst().equals(reset)) {
            if (operations.removeFirst() instanceof AppendEntry append) {
                byteCount -= append.entry().getEncodedLength();
            }
        }
        queuedBytes = byteCount;
        return operations.size() < formerCount;
    }

    /** While a truncation is queued, the files may hold other entries at the committed indexes. */
    private void publishCommitIndexIfEmpty() {
        if (operations.isEmpty()) {
            files.setLastReadableIndex(commitIndex);
        }
    }

    private void advanceSequence(long sequence) {
        if (sequence <= lastSequence) {
            throw new IllegalArgumentException(
                    "sequence=%d is not above lastSequence=%d".formatted(sequence, lastSequence));
        }
        lastSequence = sequence;
    }

    private void validateEntries(List<LogEntry> entries) {
        if (entries.isEmpty()) {
            return;
        }
        long expectedIndex = entries.getFirst().index();
        if (expectedIndex <= commitIndex || expectedIndex > lastIndex + 1) {
            throw new IllegalArgumentException("index=%d is not above commitIndex=%d and at most one above lastIndex=%d"
                    .formatted(expectedIndex, commitIndex, lastIndex));
        }
        for (LogEntry entry : entries) {
            if (entry.index() != expectedIndex++) {
                throw new IllegalArgumentException(
                        "expected index=%d, actual index=%d".formatted(expectedIndex - 1, entry.index()));
            }
            if (entry.payload().length > LogEntry.MAX_PAYLOAD_BYTES) {
                throw new IllegalArgumentException("payload length=%d at index=%d exceeds %d"
                        .formatted(entry.payload().length, entry.index(), LogEntry.MAX_PAYLOAD_BYTES));
            }
        }
    }
}
