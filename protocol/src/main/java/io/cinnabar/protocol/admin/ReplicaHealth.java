package io.cinnabar.protocol.admin;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.VersionRange;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's verdict on itself. Probes, metrics and {@link ClusterHealth} present it, and add no conditions.
 *
 * @param isComplete whether it holds the whole state and the retained events, and keeps them on disk. A replica can vote or serve before that.
 * @param isDiskStalled whether a sync hangs. It may still sell, because the other replicas store the commands.
 * @param certificateExpiryMillis when its certificate or that of the authority expires, or {@link #NO_CERTIFICATE}
 * @param version its software version
 * @param residentBytes the resident set size of its process, or 0 if that is unknown
 * @param isStale whether it may not vote because its disk was empty, damaged, copied or rolled back
 * @param isAtMemoryLimit whether its own limit is reached. {@link SalesState#MEMORY_FULL} also follows from a peer's.
 * @param fullPartitionCount the partitions that refuse to grow because free blocks take the memory, here or on a peer
 * @param warnings sentences of its components on what needs an operator
 * @param formatVersions from its cluster version to the last version of its release
 * @param site the name of its site; empty if it has none
 * @param lacksOnlyEvents whether it is incomplete only because it is fetching events of the change feed
 * @param membership null for a reader, and for release 0.2.0
 */
public record ReplicaHealth(
        SalesState sales,
        boolean isComplete,
        boolean isDiskStalled,
        long certificateExpiryMillis,
        String version,
        long residentBytes,
        boolean isStale,
        boolean isAtMemoryLimit,
        int fullPartitionCount,
        List<String> warnings,
        VersionRange formatVersions,
        String site,
        boolean lacksOnlyEvents,
        @Nullable MembershipStatus membership) {
    public static final long NO_CERTIFICATE = Long.MAX_VALUE;

    private static final Duration CERTIFICATE_WARNING_PERIOD = Duration.ofDays(30);

    /** Returns whether an operator must be warned of {@code expiryTime}. */
    public static boolean isCertificateExpiring(Instant expiryTime, Instant now) {
        return expiryTime.isBefore(now.plus(CERTIFICATE_WARNING_PERIOD));
    }

    /** Returns the health of a replica that reports only these two flags. */
    public static ReplicaHealth fromFlags(boolean isServing, boolean isVoting, String version) {
        return new ReplicaHealth(
                isServing ? SalesState.RUNNING : SalesState.RECOVERING,
                isVoting,
                false,
                NO_CERTIFICATE,
                version,
                0,
                false,
                false,
                0,
                List.of(),
                SoftwareVersion.FORMAT_VERSIONS,
                "",
                false,
                null);
    }

    /** Returns null without TLS. */
    public @Nullable Instant getCertificateExpiryTime() {
        return certificateExpiryMillis == NO_CERTIFICATE ? null : Instant.ofEpochMilli(certificateExpiryMillis);
    }

    static ReplicaHealth decode(ByteReader reader) {
        SalesState sales = SalesState.decode(reader);
        boolean isComplete = reader.readBoolean();
        boolean isDiskStalled = reader.readBoolean();
        long certificateExpiryMillis = reader.readLong();
        String version = reader.readString();
        long residentBytes = reader.readLong();
        boolean isStale = reader.readBoolean();
        boolean isAtMemoryLimit = reader.readBoolean();
        int fullPartitionCount = reader.readInt();
        List<String> warnings = List.of();
        // The status of release 0.2.0 ends here.
        VersionRange formatVersions = new VersionRange(6, 6);
        String site = "";
        boolean lacksOnlyEvents = false;
        MembershipStatus membership = null;
        if (reader.getRemaining() > 0) {
            warnings = reader.readList(ByteReader::readString);
            sales = reader.readBoolean() ? SalesState.CLOCK_UNSYNCHRONIZED : sales;
            formatVersions = VersionRange.decode(reader);
            site = reader.readString();
            lacksOnlyEvents = reader.readBoolean();
            membership = reader.readBoolean() ? MembershipStatus.decode(reader) : null;
        }
        return new ReplicaHealth(
                sales,
                isComplete,
                isDiskStalled,
                certificateExpiryMillis,
                version,
                residentBytes,
                isStale,
                isAtMemoryLimit,
                fullPartitionCount,
                warnings,
                formatVersions,
                site,
                lacksOnlyEvents,
                membership);
    }

    void encode(ByteWriter writer) {
        sales.encode(writer);
        writer.writeBoolean(isComplete).writeBoolean(isDiskStalled);
        writer.writeLong(certificateExpiryMillis).writeString(version).writeLong(residentBytes);
        writer.writeBoolean(isStale).writeBoolean(isAtMemoryLimit).writeInt(fullPartitionCount);
        writer.writeList(warnings, (warning, output) -> output.writeString(warning));
        writer.writeBoolean(sales == SalesState.CLOCK_UNSYNCHRONIZED);
        formatVersions.encode(writer);
        writer.writeString(site).writeBoolean(lacksOnlyEvents).writeBoolean(membership != null);
        if (membership != null) {
            membership.encode(writer);
        }
    }
}
