package io.cinnabar.consensus;

import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.wire.Lineage;
import java.security.SecureRandom;

/** The persistent state of a replica apart from its log, and the two ways to create it offline. */
public final class RaftMetadata {
    private static final int VERSION = 2;

    /** Replaces the version in the metadata of a reader, which has only a lineage. */
    private static final byte READER_TAG = -1;

    /** What is known about the disk. Ordinals are stored, so constants may only be appended. */
    enum DiskState {
        INTACT,
        /** A copy that no peer has shown to be outdated so far. */
        COPY,
        STALE,
        /** Declared usable by the operator, whatever the peers have witnessed. */
        FORCED,
        /** Stale, and the stored state is wrong although its checksums may be right, so it must be replaced. */
        DAMAGED;

        boolean isStale() {
            return this == STALE || this == DAMAGED;
        }
    }

    long term;
    int votedFor = Raft.NO_REPLICA;
    DiskState diskState;
    long counter;
    /** The highest counter received from each peer, by replica id. */
    final long[] witnessedCounters = new long[ReplicaSet.ID_LIMIT];

    /** The wall time of the last force or counter of this disk, or a later one that a peer has witnessed. */
    long counterMillis;

    /** The wall time that came with each of {@link #witnessedCounters}. */
    final long[] witnessedMillis = new long[ReplicaSet.ID_LIMIT];

    /** The random id of the last force of this disk. It is 0 without one. */
    long forceId;

    ForceRecords forceRecords = ForceRecords.NONE;

    Membership membership;

    /** Empty before cluster version 8. */
    Lineage lineage = Lineage.EMPTY;

    /** See {@link io.cinnabar.cluster.CurrentLineage#isPinned}. */
    boolean isLineagePinned;

    /** The number of replicas with which the cluster was formatted. */
    private final int formattedCount;

    private RaftMetadata(int formattedCount, DiskState diskState) {
        this.formattedCount = formattedCount;
        this.diskState = diskState;
        membership = Membership.createInitial(formattedCount);
    }

    /** Returns the metadata of a replica of a new cluster. It must never be written to a replica that has run. */
    public static byte[] createFormatted(int replicaCount) {
        return new RaftMetadata(replicaCount, DiskState.INTACT).encode();
    }

    /**
     * Returns {@code metadata} (empty for an empty disk) changed so that the replica votes although it is stale. This
     * is the operator's last resort when a majority of the disks is lost. It <b>loses every acknowledged command that
     * is on none of the replicas in the next election</b>, so force only as many replicas as a majority lacks.
     *
     * @param wallMillis the current time; the force ends if a peer has witnessed a later counter of the replica
     */
    public static byte[] forceVoting(byte[] metadata, int replicaCount, long wallMillis) {
        RaftMetadata forced = decode(metadata, replicaCount);
        forced.diskState = DiskState.FORCED;
        forced.isLineagePinned = false;
        if (forced.forceId != 0) {
            forced.forceRecords = forced.forceRecords.merge(ForceRecords.create(forced.forceId, ForceRecords.ENDED));
        }
        forced.forceId = new SecureRandom().nextLong();
        forced.counterMillis = Math.max(forced.counterMillis, wallMillis);
        return forced.encode();
    }

    /** Returns whether {@code metadata} is from {@link #forceVoting}, and its replica has not caught up since. */
    public static boolean isForced(byte[] metadata, int replicaCount) {
        return decode(metadata, replicaCount).diskState == DiskState.FORCED;
    }

    /** Returns whether {@code metadata} exists, and records that the disk may have lost data. */
    public static boolean isMarkedStale(byte[] metadata, int replicaCount) {
        return metadata.length > 0 && decode(metadata, replicaCount).diskState == DiskState.STALE;
    }

    /** Returns whether {@code metadata} is lost, or forbids a vote until the replica has caught up. */
    public static boolean isStale(byte[] metadata, int replicaCount) {
        return decode(metadata, replicaCount).diskState.isStale();
    }

    /** Returns the membership in {@code metadata}, which for an empty disk is the initial one. */
    public static Membership readMembership(byte[] metadata, int replicaCount) {
        return decode(metadata, replicaCount).membership;
    }

    /** Returns the metadata of a reader. */
    public static byte[] encodeLineage(Lineage lineage) {
        return lineage.encode(new ByteWriter().writeByte(READER_TAG)).finish();
    }

    /** Returns the lineage in the {@code metadata} of a voter or a reader. It can be ahead of that replica's log. */
    public static Lineage readLineage(byte[] metadata) {
        return metadata.length < 2
                ? Lineage.EMPTY
                : decode(metadata, metadata[0] == READER_TAG ? 1 : metadata[1]).lineage;
    }

    static RaftMetadata decode(byte[] bytes, int replicaCount) {
        RaftMetadata metadata = new RaftMetadata(replicaCount, DiskState.STALE);
        if (bytes.length == 0) {
            return metadata;
        }
        if (bytes[0] == READER_TAG) {
            metadata.lineage = Lineage.decode(new ByteReader(bytes, 1, bytes.length - 1));
            return metadata;
        }
        ByteReader reader = new ByteReader(bytes);
        int version = reader.readUnsignedByte();
        int storedReplicaCount = reader.readUnsignedByte();
        if (version != VERSION || storedReplicaCount != replicaCount) {
            throw new MalformedMessageException("Raft metadata has version=%d and replicaCount=%d, expected %d and %d"
                    .formatted(version, storedReplicaCount, VERSION, replicaCount));
        }
        metadata.term = reader.readLong();
        metadata.votedFor = reader.readUnsignedByte();
        metadata.diskState = reader.readEnum(DiskState.values());
        metadata.counter = reader.readLong();
        for (int replicaId = 1; replicaId <= replicaCount; replicaId++) {
            metadata.witnessedCounters[replicaId] = reader.readLong();
        }
        metadata.counterMillis = reader.readLong();
        for (int replicaId = 1; replicaId <= replicaCount; replicaId++) {
            metadata.witnessedMillis[replicaId] = reader.readLong();
        }
        metadata.forceId = reader.readLong();
        metadata.forceRecords = ForceRecords.decode(reader);
        if (reader.getRemaining() > 0) {
            metadata.membership = Membership.decode(reader);
            for (int replicaId : metadata.listAddedIds()) {
                metadata.witnessedCounters[replicaId] = reader.readLong();
                metadata.witnessedMillis[replicaId] = reader.readLong();
            }
        }
        if (reader.getRemaining() > 0) {
            metadata.lineage = Lineage.decode(reader);
            metadata.isLineagePinned = reader.readBoolean();
        }
        reader.requireEnd();
        return metadata;
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter()
                .writeByte(VERSION)
                .writeByte(formattedCount)
                .writeLong(term)
                .writeByte(votedFor)
                .writeEnum(diskState)
                .writeLong(counter);
        for (int replicaId = 1; replicaId <= formattedCount; replicaId++) {
            writer.writeLong(witnessedCounters[replicaId]);
        }
        writer.writeLong(counterMillis);
        for (int replicaId = 1; replicaId <= formattedCount; replicaId++) {
            writer.writeLong(witnessedMillis[replicaId]);
        }
        forceRecords.encode(writer.writeLong(forceId));
        boolean hasLineage = !lineage.starts().isEmpty();
        if (!membership.isInitial() || hasLineage) {
            membership.encode(writer);
            for (int replicaId : listAddedIds()) {
                writer.writeLong(witnessedCounters[replicaId]).writeLong(witnessedMillis[replicaId]);
            }
        }
        if (hasLineage) {
            lineage.encode(writer).writeBoolean(isLineagePinned);
        }
        return writer.finish();
    }

    private int[] listAddedIds() {
        return membership.getMembers().filter(id -> id > formattedCount).toArray();
    }
}
