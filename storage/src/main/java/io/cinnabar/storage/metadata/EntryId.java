package io.cinnabar.storage.metadata;

import io.cinnabar.storage.log.OpenedLog;

/** The index and the term of a log entry. */
record EntryId(long index, long term) {
    static final long ANY_TERM = 0;

    /** Every log holds it. */
    static final EntryId ORIGIN = new EntryId(0, ANY_TERM);

    static EntryId getLastEntry(OpenedLog log) {
        return new EntryId(
                log.getLastIndex(),
                log.tail().isEmpty()
                        ? log.committedTerm()
                        : log.tail().getLast().term());
    }

    boolean isHeldBy(OpenedLog log) {
        if (index <= log.committedIndex()) {
            return true;
        }
        return index <= log.getLastIndex()
                && (term == ANY_TERM
                        || log.tail()
                                        .get((int) (index - log.committedIndex() - 1))
                                        .term()
                                == term);
    }
}
