package io.cinnabar.backup;

import io.cinnabar.protocol.admin.StateDigest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A replica's recent checkpoints, pinned until a majority reports the digest of one. Its latest alone does not suffice:
 * slower peers finish each checkpoint after it has been replaced, and leave some out.
 */
final class CheckpointCandidates<T extends CheckpointCandidates.Candidate> implements AutoCloseable {
    /** As many as the digests that a status has. */
    private static final int MAX_COUNT = 8;

    interface Candidate extends AutoCloseable {
        StateDigest getDigest();

        @Override
        void close();
    }

    private final Deque<T> candidates = new ArrayDeque<>();

    /** Returns the index of the latest candidate, or 0. */
    long getLastIndex() {
        return candidates.isEmpty() ? 0 : candidates.getLast().getDigest().index();
    }

    /** Takes ownership of {@code candidate}. */
    void add(T candidate) {
        candidates.addLast(candidate);
        if (candidates.size() > MAX_COUNT) {
            candidates.removeFirst().close();
        }
    }

    /**
     * Returns the oldest candidate whose digest a majority reports, or null.
     *
     * @param digestsByReplica has an element for every replica, which is empty if it did not answer
     * @throws IllegalStateException if a majority reports another digest at a candidate's index
     */
    @Nullable
    T findAgreed(List<List<StateDigest>> digestsByReplica) {
        for (T candidate : candidates) {
            StateDigest own = candidate.getDigest();
            if (isMajority(digestsByReplica, own::equals)) {
                return candidate;
            }
            if (isMajority(digestsByReplica, other -> other.index() == own.index() && !other.equals(own))) {
                throw new IllegalStateException(
                        "no majority of the replicas reports the digest of the checkpoint at index=%d"
                                .formatted(own.index()));
            }
        }
        return null;
    }

    /** Unpins all candidates except {@code kept}. */
    void closeOthers(@Nullable T kept) {
        candidates.stream().filter(candidate -> !candidate.equals(kept)).forEach(Candidate::close);
        candidates.removeIf(candidate -> !candidate.equals(kept));
    }

    @Override
    public void close() {
        closeOthers(null);
    }

    private static boolean isMajority(List<List<StateDigest>> digestsByReplica, Predicate<StateDigest> condition) {
        return digestsByReplica.stream()
                        .filter(digests -> digests.stream().anyMatch(condition))
                        .count()
                > digestsByReplica.size() / 2;
    }
}
