package io.cinnabar.consensus;

/**
 * Timeouts and memory limits of {@link Raft}.
 *
 * @param heartbeatMillis the interval of the leader's heartbeats; unanswered requests are resent twice as often
 * @param electionTimeoutMillis how long a follower waits for a silent leader; a leader waits twice as long for a quorum
 * @param graceMillis how long a restarted replica waits for the remaining peers once a majority has answered
 * @param counterMillis the interval at which the durable rollback counter advances
 * @param timeEntryMillis the interval of an idle leader's {@code TIME} entries
 * @param maxMessageBytes the entry bytes in one message, unless a single entry is larger
 * @param maxInFlightBytes the unacknowledged entry bytes per follower
 * @param maxPendingBytes the uncommitted or unsynced entry bytes above which new entries are refused
 * @param cacheBytes the bytes of committed entries that stay in memory although nothing is waiting for them
 * @param maxCacheBytes the bytes of committed entries that stay in memory for a slow follower or state machine
 */
public record RaftSettings(
        int heartbeatMillis,
        int electionTimeoutMillis,
        int graceMillis,
        int counterMillis,
        int timeEntryMillis,
        int maxMessageBytes,
        int maxInFlightBytes,
        int maxPendingBytes,
        int cacheBytes,
        int maxCacheBytes) {
    private static final int MIB = 1024 * 1024;

    public static final RaftSettings DEFAULT = new RaftSettings(
            /* heartbeatMillis= */ 50,
            /* electionTimeoutMillis= */ 500,
            /* graceMillis= */ 200,
            /* counterMillis= */ 200,
            /* timeEntryMillis= */ 100,
            /* maxMessageBytes= */ MIB,
            /* maxInFlightBytes= */ 8 * MIB,
            /* maxPendingBytes= */ 16 * MIB,
            /* cacheBytes= */ 8 * MIB,
            /* maxCacheBytes= */ 64 * MIB);

    public RaftSettings {
        if (heartbeatMillis < 2 || electionTimeoutMillis < 2 * heartbeatMillis) {
            throw new IllegalArgumentException("expected 2 <= heartbeatMillis=%d <= electionTimeoutMillis=%d / 2"
                    .formatted(heartbeatMillis, electionTimeoutMillis));
        }
        if (maxInFlightBytes < 1 || maxPendingBytes < 1 || cacheBytes > maxCacheBytes) {
            throw new IllegalArgumentException(
                    "expected maxInFlightBytes=%d > 0, maxPendingBytes=%d > 0 and cacheBytes=%d <= maxCacheBytes=%d"
                            .formatted(maxInFlightBytes, maxPendingBytes, cacheBytes, maxCacheBytes));
        }
    }

    /** Returns these settings with the byte limits in their default proportions to {@code newCacheBytes}. */
    public RaftSettings withMemoryScale(int newCacheBytes) {
        return new RaftSettings(
                heartbeatMillis,
                electionTimeoutMillis,
                graceMillis,
                counterMillis,
                timeEntryMillis,
                newCacheBytes / 8,
                newCacheBytes,
                2 * newCacheBytes,
                newCacheBytes,
                8 * newCacheBytes);
    }

    int getRetryMillis() {
        return heartbeatMillis / 2;
    }

    /** Returns how far the log time of a read's state may precede its arrival. An idle leader stays well within it. */
    int getMaxReadLagMillis() {
        return 2 * timeEntryMillis + heartbeatMillis;
    }
}
