package io.cinnabar.backup;

import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.UnlinkedFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One base of an archive at a time, and the entries that are replayed on it. Its files have erased details, and so no names. */
final class LoadedBase implements AutoCloseable {
    private static final BackupProgress NO_PROGRESS = (_, _) -> {};

    private record State(BackupHeader header, ScratchDetails details, BackupSource source) {}

    private final UnlinkedFileSystem files;
    private final Deque<Runnable> closeActions = new ArrayDeque<>();
    private @Nullable State state;

    LoadedBase(Path workDirectory) {
        files = new UnlinkedFileSystem(new DiskFileSystem(workDirectory));
    }

    /** Drops the present state first, also if it fails. */
    void loadBase(ArchiveDirectory.Base base) throws IOException {
        close();
        BackupHeader header = BackupReader.restore(base.file(), files, NO_PROGRESS);
        CheckpointStore store = CheckpointStore.open(files, StoreSettings.DEFAULT, Runnable::run);
        closeActions.push(store::close);
        Checkpoint checkpoint = store.acquire();
        closeActions.push(checkpoint::close);
        ScratchDetails details = new ScratchDetails(files);
        closeActions.push(details::close);
        BackupSource source = new BackupSource(new SingleCheckpoint(store, checkpoint), Long.MAX_VALUE, details);
        closeActions.push(source::close);
        state = new State(header, details, source);
    }

    boolean isAtIndex(long index) {
        return state != null && state.source().getPoint().index() == index;
    }

    BackupSource getSource() {
        return getState().source();
    }

    /** After it, a state with further entries cannot be written. */
    void discardLaterDetails() {
        getState().details().startDiscarding();
    }

    BackupHeader writeBackup(Path file, boolean hasUsedTls) throws IOException {
        BackupHeader header = getState().header();
        return BackupWriter.write(
                getSource(), header.clusterId(), header.isUnauthenticated() && !hasUsedTls, file, NO_PROGRESS);
    }

    @Override
    public void close() {
        state = null;
        while (!closeActions.isEmpty()) {
            closeActions.pop().run();
        }
        files.close();
    }

    private State getState() {
        return Objects.requireNonNull(state);
    }
}
