package io.cinnabar.verification.simulation.check;

import org.jspecify.annotations.Nullable;

/** An event that must occur over a set of seeds, or else the set did not test what it claims to. */
public enum Counter {
    STEPS,
    COMMITS,
    ELECTIONS,
    CHECKPOINTS,
    DIGESTS,
    REPLIES,
    READS,
    EVENTS_READ,
    RETRIES,
    LATE_RETRIES_OF_ENDED_BOOKINGS,
    LATE_RETRIES_OF_MOVED_BOOKINGS,
    LATE_KEYED_RETRIES,
    LATE_TIMED_RETRIES,
    EXPIRED_IDS,
    FOLLOWED_REFERENCES,
    ERASED_DETAILS,
    REPLACED_DEFINITIONS,
    RELOADED_DEPARTURES,
    DEPARTURE_LISTS,
    DEDUPLICATED_COMMANDS,
    SEATS_SOLD,
    REPLAY_RECOVERIES,
    TRANSFER_RECOVERIES,
    REPLIES_BEFORE_DETAILS,
    READS_WAITING_FOR_DETAILS,
    TRANSFERS_WITH_OMITTED_DETAILS,

    SKIPS,
    REPEATED_SKIPS,
    SKIPS_AFTER_DATA_LOSS,
    SKIPS_UNDONE_BY_CRASH,
    CONCURRENT_GAPS,
    LEADERS_WITH_GAP,
    RESTARTS_WITH_GAP,
    DATA_LOSSES_BESIDE_GAP,
    ROLLBACKS_BESIDE_GAP,
    CLOSED_GAPS,
    REPAIRS,
    PURGES,
    READS_OF_READERS(Feature.READERS),
    READER_FAULTS(Feature.READERS),
    MEMBERSHIP_CHANGES(Feature.MEMBERSHIP_CHANGES),
    JOINT_ELECTIONS(Feature.MEMBERSHIP_CHANGES),
    JOINT_PHASES_BESIDE_GAP(Feature.MEMBERSHIP_CHANGES),
    LOST_MESSAGES,
    DELAYED_MESSAGES,
    DUPLICATED_MESSAGES,
    PARTITIONS,
    ONE_WAY_PARTITIONS,
    SITE_PARTITIONS,
    SITE_LOSSES,
    CONNECTION_RESETS,
    PAUSES,
    EXECUTOR_STALLS,
    CRASHES,
    CRASHES_IN_WRITE,
    POWER_LOSSES,
    CLUSTER_POWER_LOSSES,
    DRAINS,
    LEADERSHIP_TRANSFERS,
    IO_ERRORS,
    FULL_DISKS,
    TIGHT_DISK_REJOINS,
    BIT_FLIPS,
    READ_ERRORS,
    READ_OUTAGES,
    ERASURES,
    DIRECTORY_RESTORES,
    IN_PLACE_RESTORES,
    BLOCK_ROLLBACKS,
    DIVERGENCES,
    CLOCK_JUMPS;

    private final @Nullable Feature requiredFeature;

    Counter() {
        this(null);
    }

    Counter(@Nullable Feature requiredFeature) {
        this.requiredFeature = requiredFeature;
    }

    boolean canOccur(boolean hasUpgrade) {
        return requiredFeature == null || requiredFeature.isEnabledForAnySeed(hasUpgrade);
    }
}
