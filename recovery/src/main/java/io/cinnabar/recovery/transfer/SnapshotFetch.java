package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.storage.file.StorageException;

/** A fetch from the snapshot of one session. A failure to verify or store its bytes ends the session. */
abstract class SnapshotFetch implements Fetch {
    private final Session session;

    /** What the fetches of one snapshot share. Called on the core thread. */
    interface Session {
        long getSnapshotIndex();

        boolean isHeldBy(Source source);

        boolean isEnded();

        boolean isDetailsSource(Source source);

        void recordCompletedFetch();

        /** Reports progress, and counts the bytes that differed from the local checkpoint. */
        void recordChangedBytes(long byteCount);

        void fail(RuntimeException cause);
    }

    /** Background work, which returns what follows it on the core thread. */
    @FunctionalInterface
    interface Task {
        Runnable run();
    }

    SnapshotFetch(Session session) {
        this.session = session;
    }

    /** Is {@link Fetch#process}, but may also throw for damage or a full disk. */
    abstract Runnable consume(ByteReader body);

    @Override
    public final boolean canUse(Source source) {
        return session.isHeldBy(source);
    }

    @Override
    public final boolean isCancelled() {
        return session.isEnded();
    }

    @Override
    public final Runnable process(ByteReader body) {
        Runnable completion = runGuarded(session, () -> consume(body));
        return () -> {
            session.recordCompletedFetch();
            completion.run();
        };
    }

    /** Runs {@code task}, and returns what follows it on the core thread: its completion, or the session's failure. */
    static Runnable runGuarded(Session session, Task task) {
        try {
            return task.run();
        } catch (DamagedStateException | StorageException e) {
            return () -> session.fail(e);
        }
    }

    /** Is {@link #runGuarded} on a background thread. */
    static void submitTask(RecoveryContext context, Session session, Task task) {
        context.background().execute(() -> context.core().execute(runGuarded(session, task)));
    }
}
