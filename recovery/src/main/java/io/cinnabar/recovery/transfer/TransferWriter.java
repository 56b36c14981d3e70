package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.checkpoint.ImageWriter;
import io.cinnabar.engine.details.DetailsConsumer;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.image.VersionClosedException;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.StateHistory;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import java.util.function.LongPredicate;

/** Stores what a transfer has received: as saved progress, and in the end as the checkpoint. Thread-safe; all methods block. */
final class TransferWriter {
    private final RecoveryContext context;
    private final CheckpointWriter writer;
    private final FileDetailsStore details;
    private final StateHistory history;

    TransferWriter(RecoveryContext context, CheckpointWriter writer, FileDetailsStore details, StateHistory history) {
        this.context = context;
        this.writer = writer;
        this.details = details;
        this.history = history;
    }

    /** @param isStateVerified whether to include the details that the state has stored since the snapshot */
    synchronized void saveProgress(boolean isStateVerified) {
        if (isStateVerified) {
            details.addProgressTo(writer);
            // Read after the runs, each of which may lack what was released before it was written.
            writer.saveProgress(LogPoint.selectLater(
                    history.getLastPoint(), details.getOmittedDetails().getPoint()));
        } else {
            details.addTo(writer);
            // A state that may have diverged is no evidence of a release.
            if (details.getOmittedDetails().getPoint().index() == 0) {
                writer.saveProgress(writer.getPoint());
            }
        }
    }

    /** Deletes the stored checkpoint, so that only the saved progress of the verified state retains files. */
    void discardOldCheckpoint() {
        saveProgress(/* isStateVerified= */ true);
        context.store().discardBeforeProgress(writer);
    }

    /** Stores the snapshot, none of whose details was omitted. Returns false if the store has moved on. */
    boolean commitSnapshot(long digest) {
        details.finishReceiving();
        details.addTo(writer);
        return writer.commit(digest);
    }

    /**
     * Stores a later state, and closes both arguments. Returns false if the store has moved on.
     *
     * @param images those of the transferred snapshot
     * @param state has passed a {@linkplain #createOmissionVerifier verifier}
     */
    boolean commitLaterState(Checkpoint images, Snapshot state) {
        try (images;
                state;
                CheckpointWriter laterWriter =
                        context.store().createWriter(images, state.getPoint(), state.getFormatVersion())) {
            details.finishReceiving();
            return ImageWriter.writeChanges(context.store(), images, laterWriter, state, details);
        } catch (VersionClosedException e) {
            return false;
        } finally {
            writer.close();
        }
    }

    /**
     * Returns a consumer of the references of the state at {@code point}. It throws {@link DamagedStateException} for
     * omitted details, which a diverged source can cause.
     */
    DetailsConsumer createOmissionVerifier(LogPoint point) {
        LongPredicate isOmitted = details.getOmittedDetails().createIdFilter();
        return (id, _) -> {
            if (isOmitted.test(id)) {
                // The next start must not reuse the saved progress either.
                context.store().markSuspect();
                throw new DamagedStateException(
                        "the state at index=%d refers to the details with id=%d, which a source has dropped"
                                .formatted(point.index(), id));
            }
        };
    }
}
