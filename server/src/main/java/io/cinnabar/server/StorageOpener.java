package io.cinnabar.server;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.server.config.ServerConfiguration;
import io.cinnabar.server.runtime.FullDiskRetry;
import io.cinnabar.server.runtime.SpaceReclaimer;
import io.cinnabar.server.runtime.UnreadableFileRepair;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.GuardedFileSystem;
import io.cinnabar.storage.file.RuntimeDirectory;
import io.cinnabar.storage.file.UnreadableFileException;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens the data directory of a voter or a reader: guarded against other programs, and despite a full disk or a bad sector. */
final class StorageOpener implements AutoCloseable {
    private final SpaceReclaimer reclaimer = new SpaceReclaimer();
    private final CompletableFuture<ReplicaStorage> opening = new CompletableFuture<>();
    private final FileSystem fileSystem;
    private final Supplier<ReplicaStorage> opener;
    private final Executor background;

    /** @param runtimeDirectory is null for a reader, which acknowledges nothing and so keeps no sync record */
    StorageOpener(
            ServerConfiguration configuration,
            DirectoryIdentity identity,
            @Nullable RuntimeDirectory runtimeDirectory,
            Supplier<StateMachine> stateMachines,
            Executor background) {
        this.background = background;
        fileSystem = new GuardedFileSystem(
                new DiskFileSystem(configuration.dataDirectory(), reclaimer::tryReclaim),
                runtimeDirectory,
                CheckpointStore::isDataFile);
        opener = () -> FullDiskRetry.callUntilSpace(
                () -> ReplicaStorage.open(fileSystem, identity, configuration.settings(), stateMachines, background));
    }

    FileSystem getFileSystem() {
        return fileSystem;
    }

    SpaceReclaimer getReclaimer() {
        return reclaimer;
    }

    /** Works in the background, since the disk and the network stack each take about a tenth of a second to start. */
    void startOpening() {
        opening.completeAsync(opener, background);
    }

    /** @param waitForPeers see {@link UnreadableFileRepair#reopenStorage}; is null if no peer has the data */
    ReplicaStorage waitForStorage(@Nullable BooleanSupplier waitForPeers) {
        try {
            return opening.join();
        } catch (CompletionException e) {
            if (waitForPeers != null && e.getCause() instanceof UnreadableFileException failure) {
                opening.obtrudeValue(UnreadableFileRepair.reopenStorage(fileSystem, opener, failure, waitForPeers));
                return opening.join();
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Closes the storage once it is open, after a start that failed before a replica took it over. */
    @Override
    public void close() {
        opening.thenAccept(ReplicaStorage::close);
    }
}
