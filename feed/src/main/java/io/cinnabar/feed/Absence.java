package io.cinnabar.feed;

/** What it implies that a replica lacks the events before a cursor. Sent by ordinal. */
enum Absence {
    /** Nothing: the replica may have lost them, or has not stored the transfer that skipped them. */
    INCONCLUSIVE,

    /** The replica did not count toward a majority that has them. */
    GAP,

    /** As {@link #GAP}, and it has no older events either, as at the start of the feed after an upgrade or a restore. */
    BEFORE_OLDEST
}
