package io.cinnabar.replica;

import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.Site;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Everything through which a {@link Replica} meets the world; the simulator supplies deterministic versions.
 *
 * @param nanoClock monotonic nanoseconds
 * @param wallClock milliseconds since the epoch, which may jump
 * @param uptimeMillis how long the process had run before the replica was created
 * @param incarnation random for every start
 * @param version that of the data directory, which the transport shares
 */
public record ReplicaEnvironment(
        DirectoryIdentity identity,
        Site site,
        Supplier<StateMachine> stateMachines,
        FileSystem fileSystem,
        PeerTransport transport,
        ReplicaExecutors executors,
        LongSupplier nanoClock,
        LongSupplier wallClock,
        long uptimeMillis,
        long incarnation,
        ClusterVersion version,
        CurrentMembership membership) {

    /** Starts with the membership of the formatted cluster, until consensus has read the stored one. */
    public ReplicaEnvironment(
            DirectoryIdentity identity,
            Site site,
            Supplier<StateMachine> stateMachines,
            FileSystem fileSystem,
            PeerTransport transport,
            ReplicaExecutors executors,
            LongSupplier nanoClock,
            LongSupplier wallClock,
            long uptimeMillis,
            long incarnation,
            ClusterVersion version) {
        this(
                identity,
                site,
                stateMachines,
                fileSystem,
                transport,
                executors,
                nanoClock,
                wallClock,
                uptimeMillis,
                incarnation,
                version,
                CurrentMembership.createInitial(identity.replicaId(), identity.replicaCount()));
    }

    public ReplicaEnvironment withTransport(PeerTransport newTransport) {
        return new ReplicaEnvironment(
                identity,
                site,
                stateMachines,
                fileSystem,
                newTransport,
                executors,
                nanoClock,
                wallClock,
                uptimeMillis,
                incarnation,
                version,
                membership);
    }

    public int getReplicaId() {
        return identity.replicaId();
    }

    public long getNanos() {
        return nanoClock.getAsLong();
    }
}
