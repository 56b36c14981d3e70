package io.cinnabar.reader;

/** Stops a reader whose data may contain entries that a forced vote has discarded. */
public final class AbandonedHistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    AbandonedHistoryException() {
        super("a vote was forced since this reader received its data: start it again, and it fetches the whole state");
    }
}
