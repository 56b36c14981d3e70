package io.cinnabar.client.feed;

/** The feed cannot continue from a cursor. The consumer must start again from an export. */
public final class CursorException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Why the events are not there. */
    public enum Reason {
        /** Retention has dropped them, or no replica has them. */
        EXPIRED,
        /** The cursor is of another cluster, or after the point to which a restore or a forced vote went back. */
        OTHER_HISTORY
    }

    private final Reason reason;

    CursorException(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
