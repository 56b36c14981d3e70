package io.cinnabar.feed;

import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.replica.ReplicaEnvironment;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the parts of one replica's feed share. Its state is confined to core. */
final class FeedContext {
    final ReplicaEnvironment environment;
    final FeedSettings settings;
    final EventFiles files;
    final AtomicLong droppedBytes = new AtomicLong();

    /** Is the replica's own once the feed is registered. */
    Executor core;

    /** The end of the executed events that the files have, or have had. Null until an engine has started. */
    @Nullable
    EventCursor writtenCursor;

    /** The end of the current engine's last entry whose format records no events. The feed starts there at the earliest. */
    EventCursor unrecordedEnd = EventCursor.ORIGIN;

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

    boolean isMajority(int replicaCount) {
        return 2 * replicaCount > environment.getReplicaCount();
    }
}
