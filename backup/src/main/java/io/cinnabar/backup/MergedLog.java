package io.cinnabar.backup;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.log.EntryRun;
import io.cinnabar.storage.log.LogFragment;
import io.cinnabar.storage.log.ScannedLog;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The entries of one {@link LogHistory}, each from any log that has it. The order of the logs has no effect. */
public final class MergedLog {
    private final List<ScannedLog> logs;
    private final LogHistory history;
    private final List<FragmentReader> readers;

    /** @param checkpoints the points of the checkpoints beside the logs */
    public MergedLog(List<ScannedLog> logs, List<LogPoint> checkpoints) {
        this.logs = logs;
        List<LogFragment> fragments =
                logs.stream().flatMap(log -> log.getFragments().stream()).toList();
        history = new LogHistory(fragments, checkpoints);
        readers = fragments.stream()
                .map(fragment -> new FragmentReader(fragment, history))
                .toList();
    }

    /** Returns the last entry that is known to be committed. */
    public long getCommitIndex() {
        return history.getCommitIndex();
    }

    /**
     * Reads and compares all copies of an entry, with blocking I/O, and returns null if there is none.
     *
     * @throws io.cinnabar.storage.file.StorageException if they differ
     */
    public @Nullable LogEntry readEntry(long index) {
        LogEntry entry = null;
        for (FragmentReader reader : readers) {
            LogEntry copy = reader.readEntry(index);
            if (entry == null) {
                entry = copy;
            } else if (copy != null && !hasEqualContent(entry, copy)) {
                throw LogHistory.createConflictError(
                        "two entries with index=%d and term=%d differ".formatted(index, entry.term()));
            }
        }
        return entry;
    }

    /**
     * Passes the entries after {@code startIndex} to {@code consumer}, until it returns false. Call it once.
     *
     * <p>If an entry is missing, those that may have followed its predecessor end the replay, like any uncommitted
     * entries. Nothing is replayed after them: a command would get other seats on a state that it never ran on.
     *
     * @return a description of the entries that were lost, or null
     */
    public @Nullable String replayEntries(long startIndex, Predicate<LogEntry> consumer) {
        String loss = null;
        long limitIndex = Long.MAX_VALUE;
        for (long index = startIndex; index + 1 < limitIndex; ) {
            LogEntry entry = readEntry(index + 1);
            if (entry == null) {
                loss = loss == null ? describeLossAfter(index) : loss;
                if (history.findNextTermStart(index) >= limitIndex) {
                    break;
                }
                limitIndex = history.findNextTermStart(index);
                history.addMostRecentEntryBefore(limitIndex);
            } else if (consumer.test(entry)) {
                index++;
            } else {
                break;
            }
        }
        return loss;
    }

    private @Nullable String describeLossAfter(long index) {
        long lastIndex = history.getLastIndex();
        if (index < lastIndex) {
            long nextIndex = logs.stream()
                    .flatMap(ScannedLog::streamRuns)
                    .filter(run -> run.getFirstIndex() > index && history.isIncluded(run))
                    .mapToLong(EntryRun::getFirstIndex)
                    .min()
                    .orElse(lastIndex + 1);
            return "no directory has a usable copy of the entries with index=%d..%d, so the log from there through index=%d is lost"
                    .formatted(index + 1, nextIndex - 1, lastIndex);
        }
        return logs.stream()
                .filter(log -> log.isEndDamaged() && mayHaveLostEntriesAfter(log, index))
                .map(log -> "any entries after index=%d are lost: %s".formatted(index, log.getDamage()))
                .min(String::compareTo)
                .orElse(null);
    }

    /** A directory without a log counts like a lost disk, unless no other has one. */
    private boolean mayHaveLostEntriesAfter(ScannedLog log, long index) {
        return log.getLastMissingIndex() > index || logs.stream().allMatch(ScannedLog::isEndDamaged);
    }

    private static boolean hasEqualContent(LogEntry entry, LogEntry other) {
        return entry.logTime() == other.logTime()
                && entry.type() == other.type()
                && Arrays.equals(entry.payload(), other.payload());
    }

    /** Reads one fragment's part of the history, and keeps the last run in memory. */
    private static final class FragmentReader {
        private final NavigableMap<Long, EntryRun> runsByIndex = new TreeMap<>();
        private final LogHistory history;
        private List<LogEntry> entries = List.of();

        FragmentReader(LogFragment fragment, LogHistory history) {
            this.history = history;
            fragment.getRuns().forEach(run -> runsByIndex.put(run.getFirstIndex(), run));
        }

        @Nullable
        LogEntry readEntry(long index) {
            Map.Entry<Long, EntryRun> floor = runsByIndex.floorEntry(index);
            if (floor == null || index > history.getLastIncludedIndex(floor.getValue())) {
                return null;
            }
            long firstIndex = floor.getKey();
            if (entries.isEmpty() || entries.getFirst().index() != firstIndex) {
                entries = floor.getValue().readEntries();
            }
            return entries.get((int) (index - firstIndex));
        }
    }
}
