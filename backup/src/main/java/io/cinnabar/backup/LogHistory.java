package io.cinnabar.backup;

import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.EntryRun;
import io.cinnabar.storage.log.LogFragment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which entries of several logs belong to one history: the committed ones, the most recent one that does not
 * contradict them, and all that provably precede any of these. An index and a term identify an entry with all its
 * predecessors, and a term has one leader, so the last index of each term describes the whole set.
 */
final class LogHistory {
    private final List<LogFragment> fragments;
    private final List<EntryRun> runs;
    private final NavigableMap<Long, Long> firstIndexByTerm = new TreeMap<>();
    private NavigableMap<Long, Long> lastIndexByTerm = new TreeMap<>();
    private final long commitIndex;

    /** @throws StorageException if committed entries contradict each other */
    LogHistory(List<LogFragment> fragments, List<LogPoint> checkpoints) {
        this.fragments = fragments;
        runs = fragments.stream()
                .flatMap(fragment -> fragment.getRuns().stream())
                .toList();
        runs.forEach(run -> firstIndexByTerm.merge(run.getTerm(), run.getFirstIndex(), Math::min));
        addEntry(0, 0);
        checkpoints.forEach(point -> addEntry(point.index(), point.term()));
        fragments.forEach(this::addCommittedEntries);
        addPredecessors();
        String conflict = findConflict();
        if (conflict != null) {
            throw createConflictError(conflict);
        }
        commitIndex = getLastIndex();
        addMostRecentEntryBefore(Long.MAX_VALUE);
    }

    static StorageException createConflictError(String conflict) {
        return new StorageException(
                "the directories have different histories: %s. Omit the copies that date from before a forced vote or a rollback"
                        .formatted(conflict));
    }

    /** Returns the last entry that is known to be committed. */
    long getCommitIndex() {
        return commitIndex;
    }

    long getLastIndex() {
        return lastIndexByTerm.lastEntry().getValue();
    }

    /** Returns the run's last entry in this history, or an index before the run if it has none. */
    long getLastIncludedIndex(EntryRun run) {
        return Math.min(run.getLastIndex(), lastIndexByTerm.getOrDefault(run.getTerm(), 0L));
    }

    private void addCommittedEntries(LogFragment fragment) {
        addEntry(fragment.getBaseIndex(), fragment.getBaseTerm());
        addEntriesThrough(fragment, fragment.getCommitIndex());
    }

    /** Returns the first known entry of the next term that has none up to {@code index}, or {@code Long.MAX_VALUE}. */
    long findNextTermStart(long index) {
        return lastIndexByTerm.keySet().stream()
                .mapToLong(firstIndexByTerm::get)
                .filter(firstIndex -> firstIndex > index)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /**
     * Adds the most recent entry below {@code limitIndex} that contradicts nothing. A deposed leader's entry can have a
     * higher term than a committed one, as in figure 8 of the Raft paper.
     */
    void addMostRecentEntryBefore(long limitIndex) {
        NavigableMap<Long, Long> previous = lastIndexByTerm;
        Comparator<EntryRun> recency =
                Comparator.comparingLong(EntryRun::getTerm).thenComparingLong(EntryRun::getLastIndex);
        List<EntryRun> candidates = runs.stream()
                .filter(run -> run.getFirstIndex() < limitIndex)
                .sorted(recency.reversed())
                .toList();
        for (EntryRun candidate : candidates) {
            lastIndexByTerm = new TreeMap<>(previous);
            addEntry(Math.min(candidate.getLastIndex(), limitIndex - 1), candidate.getTerm());
            addPredecessors();
            if (findConflict() == null) {
                return;
            }
        }
        lastIndexByTerm = previous;
    }

    private void addPredecessors() {
        Map<Long, Long> previous;
        do {
            previous = Map.copyOf(lastIndexByTerm);
            for (LogFragment fragment : fragments) {
                fragment.getRuns().reversed().stream()
                        .filter(this::isIncluded)
                        .findFirst()
                        .ifPresent(run -> addEntriesThrough(fragment, run.getFirstIndex()));
            }
            runs.stream().filter(this::isIncluded).forEach(this::addEndOfPreviousTerm);
        } while (!lastIndexByTerm.equals(previous));
    }

    /** A leader's first entry records the membership. Between two successive terms of the history, no other can lie. */
    private void addEndOfPreviousTerm(EntryRun run) {
        if (run.getFirstType() == EntryType.MEMBERSHIP && lastIndexByTerm.containsKey(run.getTerm() - 1)) {
            addEntry(run.getFirstIndex() - 1, run.getTerm() - 1);
        }
    }

    boolean isIncluded(EntryRun run) {
        return getLastIncludedIndex(run) >= run.getFirstIndex();
    }

    private void addEntriesThrough(LogFragment fragment, long index) {
        for (EntryRun run : fragment.getRuns()) {
            if (run.getFirstIndex() <= index) {
                addEntry(Math.min(index, run.getLastIndex()), run.getTerm());
            }
        }
    }

    private void addEntry(long index, long term) {
        firstIndexByTerm.merge(term, index, Math::min);
        lastIndexByTerm.merge(term, index, Math::max);
    }

    private @Nullable String findConflict() {
        for (Map.Entry<Long, Long> first : firstIndexByTerm.entrySet()) {
            Map.Entry<Long, Long> previous = lastIndexByTerm.lowerEntry(first.getKey());
            if (lastIndexByTerm.containsKey(first.getKey())
                    && previous != null
                    && previous.getValue() >= first.getValue()) {
                return "term=%d reaches index=%d, but term=%d has index=%d"
                        .formatted(previous.getKey(), previous.getValue(), first.getKey(), first.getValue());
            }
        }
        return null;
    }
}
