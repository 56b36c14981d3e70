package io.cinnabar.feed;

import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.events.EventReadResult.Status;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaRegistry;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the parts of one replica's feed share. Its state is confined to core. */
final class FeedContext {
    final ReplicaEnvironment environment;
    final FeedSettings settings;
    final EventFiles files;
    final AtomicLong droppedBytes = new AtomicLong();

    final LossMarker lossMarker = new LossMarker(this);
    final FeedStart start = new FeedStart(this);

    /** Is set when the feed is registered. */
    @SuppressWarnings("NullAway.Init")
    ReplicaRegistry replica;

    /** The index of the state from which the current engine has started. */
    long engineStartIndex;

    /** Whether a replay could emit the events of an {@link #isTransferUnstored unstored transfer}. */
    boolean canReplay;

    /** Is the replica's own once the feed is registered. */
    Executor core;

    /** The end of the executed events that the files have, or have had. Null until an engine has started. */
    @Nullable
    EventCursor writtenCursor;

    FeedContext(ReplicaEnvironment environment, FeedSettings settings) {
        this.environment = environment;
        this.settings = settings;
        core = environment.executors().core();
        files = new EventFiles(environment.fileSystem());
    }

    /** Runs {@code task} in the background, and then passes its result to {@code callback} on core. */
    <T> void runInBackground(Supplier<T> task, Consumer<T> callback) {
        environment.executors().background().execute(() -> {
            T result = task.get();
            core.execute(() -> callback.accept(result));
        });
    }

    boolean hasWritten(EventCursor cursor) {
        return writtenCursor != null && !writtenCursor.isBefore(cursor);
    }

    /** Returns whether the state has come from the peers, and is not the stored checkpoint yet. */
    boolean isTransferUnstored() {
        return engineStartIndex > replica.getCheckpointIndex();
    }

    /** Returns whether an unstored transfer has skipped the entry at {@code index}, or an earlier one. */
    boolean isInUnstoredTransfer(long index) {
        return isTransferUnstored() && index > replica.getCheckpointIndex();
    }

    /** Returns whether the disk has every event that it has had, apart from retention. */
    boolean isDiskIntact() {
        return !lossMarker.isSet() && !files.hasNewDamage() && replica.hasVotingRight();
    }

    /** Returns what it implies if the files lack the events before {@code cursor}. */
    Absence classifyAbsence(EventCursor cursor) {
        if (!isDiskIntact() || isInUnstoredTransfer(cursor.index())) {
            return Absence.INCONCLUSIVE;
        }
        return files.findFile(file -> file.getStart().isBefore(cursor)) == null ? Absence.BEFORE_OLDEST : Absence.GAP;
    }

    /** Returns whether the replicas that lack some events include a majority that has not lost them. */
    boolean isAbsentFromMajority(Absence local, PeerReads.Outcome outcome) {
        return isQuorum(local != Absence.INCONCLUSIVE, outcome::isConclusivelyAbsent)
                || (outcome.countFailures(Status.EXPIRED) > 0 && isQuorum(/* countsSelf= */ true, outcome::isAbsent));
    }

    boolean isAbsentFromAllPeers(PeerReads.Outcome outcome) {
        return environment.membership().get().getVoters().without(environment.getReplicaId()).stream()
                .allMatch(outcome::isAbsent);
    }

    boolean isQuorum(boolean countsSelf, IntPredicate isCountedPeer) {
        return environment
                .membership()
                .get()
                .isQuorum(id -> id == environment.getReplicaId() ? countsSelf : isCountedPeer.test(id));
    }
}
