package io.cinnabar.replica;

import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.Topology;
import io.cinnabar.recovery.ReaderSource;
import io.cinnabar.recovery.Recovery;
import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.replica.state.StateApplier;
import io.cinnabar.replica.storage.ReplicaStorage;
import java.util.concurrent.Executor;

/** The recovery of a reader, whose peers are those of {@code topology}. Confined to the core thread. */
public final class ReaderRecovery {
    private final RecoveryDriver driver;

    public ReaderRecovery(
            ReplicaEnvironment environment,
            Topology topology,
            RecoverySettings settings,
            ReplicaStorage storage,
            ManagedLog log,
            StateApplier applier,
            Executor core,
            ReplicaObserver observer) {
        driver = new RecoveryDriver(environment, topology, settings, storage, log, applier, core, observer);
    }

    public Recovery getRecovery() {
        return driver.getRecovery();
    }

    public ReaderSource createReaderSource(PeerTransport transport) {
        return driver.createReaderSource(transport);
    }

    public void flush() {
        driver.flush();
    }
}
