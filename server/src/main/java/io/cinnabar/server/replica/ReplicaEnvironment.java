package io.cinnabar.server.replica;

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
 */
public record ReplicaEnvironment(
        DirectoryIdentity identity,
        Supplier<StateMachine> stateMachines,
        FileSystem fileSystem,
        PeerTransport transport,
        ReplicaExecutors executors,
        LongSupplier nanoClock,
        LongSupplier wallClock,
        long uptimeMillis,
        long incarnation) {

    int getReplicaId() {
        return identity.replicaId();
    }

    int getReplicaCount() {
        return identity.replicaCount();
    }

    long getNanos() {
        return nanoClock.getAsLong();
    }
}
