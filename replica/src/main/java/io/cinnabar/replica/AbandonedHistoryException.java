package io.cinnabar.replica;

/** Stops a replica whose data is of a history that the cluster has abandoned. Its next start is without that data. */
public final class AbandonedHistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public AbandonedHistoryException(String message) {
        super(message);
    }
}
