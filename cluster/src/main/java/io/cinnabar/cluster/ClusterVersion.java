package io.cinnabar.cluster;

import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.VersionRange;
import java.util.function.IntConsumer;

/**
 * The format version that a replica writes: its entries' rules, its messages and its files. It only rises. A replica
 * announces it ahead of every message, and a peer stores it before it handles that message, or refuses the connection if
 * its release lacks it. So no replica holds anything of a version above its own; see journal/rolling-upgrades.md.
 * Thread-safe.
 */
public final class ClusterVersion {
    private final IntConsumer store;
    private volatile VersionRange range;

    /**
     * @param range from the stored version to the last one of the release
     * @param store durably makes releases without the version refuse the data directory
     */
    public ClusterVersion(VersionRange range, IntConsumer store) {
        this.range = range;
        this.store = store;
    }

    /** Returns the version of a process that has no data directory. */
    public static ClusterVersion createUnstored() {
        return new ClusterVersion(SoftwareVersion.FORMAT_VERSIONS, _ -> {});
    }

    public int getCurrent() {
        return range.min();
    }

    /** Returns the current version and the last one of the release, as the same object until the former rises. */
    public VersionRange getRange() {
        return range;
    }

    /**
     * Adopts {@code version} if it is above the current one, which blocks for one synced write.
     *
     * @throws IllegalStateException if the release lacks {@code version}
     */
    public void raiseTo(int version) {
        if (version > getCurrent()) {
            storeVersion(version);
        }
    }

    private synchronized void storeVersion(int version) {
        if (version > range.max()) {
            throw new IllegalStateException(
                    "data of formatVersion=%d needs a later release: this one supports versions=%s"
                            .formatted(version, range));
        }
        if (version > getCurrent()) {
            store.accept(version);
            range = new VersionRange(version, range.max());
        }
    }
}
