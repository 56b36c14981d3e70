package io.cinnabar.client.admin;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.wire.ReaderIds;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Lists and removes the readers of a cluster. Every method blocks. */
public final class ReaderAdministrator {
    private static final long POLL_INTERVAL_MILLIS = 50;

    /** A paused replica accepts a request and never answers, which must not hide the answers of the others. */
    private static final long ANSWER_TIMEOUT_MILLIS = 2000;

    private final CinnabarClient client;

    public ReaderAdministrator(CinnabarClient client) {
        this.client = client;
    }

    /** Asks each reader that has ever started and is not removed. */
    public List<MemberStatus> getStatuses() {
        List<CompletableFuture<MemberStatus>> replies = client.getReaders().join().readers().stream()
                .map(reader -> sendRequest(reader.id(), reader.address(), AdminRequest.GET_STATUS))
                .toList();
        return replies.stream().map(CompletableFuture::join).toList();
    }

    /** Returns the first statuses of at least {@code minCount} readers that are all ready, or the last ones after {@code timeout}. */
    public List<MemberStatus> waitUntilReady(int minCount, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        List<MemberStatus> readers = getStatuses();
        while (!areReady(readers, minCount) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            readers = getStatuses();
        }
        return readers;
    }

    /** Is {@link #waitUntilReady} that throws at the timeout. */
    public List<MemberStatus> requireReady(int minCount, Duration timeout) {
        try {
            List<MemberStatus> readers = waitUntilReady(minCount, timeout);
            if (!areReady(readers, minCount)) {
                throw new IllegalStateException("expected %d ready readers within timeout=%s, but readers=%s"
                        .formatted(minCount, timeout, readers));
            }
            return readers;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the readers", e);
        }
    }

    public static boolean areReady(List<MemberStatus> readers, int minCount) {
        return readers.size() >= minCount
                && readers.stream().map(MemberStatus::status).allMatch(status -> status != null && status.isReady());
    }

    /**
     * Returns once a quorum of {@code voters}, without the learners among them, has stored the removal. The others learn of it from them.
     *
     * @throws IllegalStateException if too few voters confirm it; the call may be repeated
     */
    public void removeReader(int readerId, List<MemberStatus> voters) {
        AdminRequest request = new AdminRequest(AdminRequest.Action.REMOVE_READER, readerId);
        List<CompletableFuture<MemberStatus>> replies = voters.stream()
                .map(voter -> sendRequest(voter.replicaId(), voter.address(), request))
                .toList();
        List<Integer> silentIds = replies.stream()
                .map(CompletableFuture::join)
                .filter(reply -> reply.status() == null)
                .map(MemberStatus::replicaId)
                .toList();
        if (!ClusterAdministrator.isMajority(
                replies.stream().map(CompletableFuture::join).toList(), status -> true)) {
            throw new IllegalStateException(
                    "replicaIds=%s did not confirm the removal of %s, and the others are no majority: repeat the command. Errors: %s"
                            .formatted(
                                    silentIds,
                                    ReaderIds.formatName(readerId),
                                    replies.stream()
                                            .map(reply -> reply.join().error())
                                            .filter(Objects::nonNull)
                                            .distinct()
                                            .toList()));
        }
    }

    private CompletableFuture<MemberStatus> sendRequest(int memberId, String address, AdminRequest request) {
        return client.administer(memberId, request)
                .handle((status, failure) ->
                        new MemberStatus(memberId, address, status, failure == null ? null : failure.getMessage()))
                .completeOnTimeout(
                        new MemberStatus(memberId, address, null, "no answer"),
                        ANSWER_TIMEOUT_MILLIS,
                        TimeUnit.MILLISECONDS);
    }
}
