package io.cinnabar.engine.deduplication;

import java.util.Map;

/**
 * Divides a pool of bytes among the stored results of retailers. Each may use as much as all of them together leave free, so
 * one gets half of the pool and each of three a quarter, and a retailer that uses little is never refused for the others.
 */
public final class RetailerBudget {
    public static final RetailerBudget UNLIMITED = new RetailerBudget(Long.MAX_VALUE, Map.of());

    /** A retailer gets at least this fraction of the pool, since the others may overshoot between two measurements. */
    private static final int MIN_SHARE_DIVISOR = 64;

    private final Map<Long, Long> bytesByNameHash;
    private final double shareBytes;

    public RetailerBudget(long poolBytes, Map<Long, Long> bytesByNameHash) {
        this.bytesByNameHash = bytesByNameHash;
        long usedBytes =
                bytesByNameHash.values().stream().mapToLong(Long::longValue).sum();
        shareBytes = (double) Math.max(1, Math.max(poolBytes - usedBytes, poolBytes / MIN_SHARE_DIVISOR));
    }

    /** The records of a retailer's opaque ids last for months, so they have a share apart from its results. */
    public static long getIdRecordAccount(long nameHash) {
        return ~nameHash;
    }

    /** Returns the used fraction of the share of the retailer with {@code nameHash}. */
    public double computeUtilization(long nameHash) {
        return bytesByNameHash.getOrDefault(nameHash, 0L) / shareBytes;
    }
}
