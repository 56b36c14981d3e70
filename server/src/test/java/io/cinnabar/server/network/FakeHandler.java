package io.cinnabar.server.network;

import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.request.RequestHandler;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Records each batch, and by default answers it at once. */
public final class FakeHandler implements RequestHandler {
    public static final long LOG_TIME = 1_000_000;

    public final Queue<RequestBatch> batches = new ConcurrentLinkedQueue<>();
    public final Queue<AdminRequest> adminRequests = new ConcurrentLinkedQueue<>();
    public volatile Consumer<RequestBatch> behavior = FakeHandler::answerBatch;
    public volatile boolean isServing = true;
    public volatile boolean isLogTimeOutdated;
    public volatile boolean answersAdminRequests = true;
    public volatile boolean isLeader;
    public volatile boolean isLogRateHigh;
    private final int replicaId;

    FakeHandler(int replicaId) {
        this.replicaId = replicaId;
    }

    public static void answerBatch(RequestBatch batch) {
        answerBatch(batch, 0);
    }

    public static void answerBatch(RequestBatch batch, int paddingBytes) {
        byte[] envelopes = batch.envelopes();
        batch.callback().onResults(target -> {
            for (int offset = 0; offset < envelopes.length; offset += Envelope.getLength(envelopes, offset)) {
                target.writeInt(1 + Long.BYTES + paddingBytes)
                        .writeEnum(ResultCode.EXECUTED)
                        .writeLong(Echo.getValue(envelopes, offset, batch.isCommand()))
                        .reserve(paddingBytes);
            }
        });
    }

    public int getRequestCount() {
        return batches.stream().mapToInt(RequestBatch::count).sum();
    }

    @Override
    public void submit(RequestBatch batch) {
        Consumer<RequestBatch> current = behavior;
        batches.add(batch);
        current.accept(batch);
    }

    @Override
    public void administer(AdminRequest request, Consumer<ReplicaStatus> callback) {
        boolean isAnswered = answersAdminRequests;
        adminRequests.add(request);
        if (!isAnswered) {
            return;
        }
        callback.accept(new ReplicaStatus(
                replicaId,
                ReplicaStatus.Role.FOLLOWER,
                1,
                0,
                isServing,
                true,
                0,
                0,
                0,
                0,
                LOG_TIME,
                0,
                false,
                0,
                0,
                0,
                0,
                List.of(),
                RecoveryStatus.NONE,
                ReplicaHealth.fromFlags(isServing, true, "1.0.0")));
    }

    @Override
    public boolean isServing() {
        return isServing;
    }

    @Override
    public boolean canAnnounceLogTime() {
        return isServing && !isLogTimeOutdated;
    }

    @Override
    public boolean isLogRateHigh() {
        return isLogRateHigh;
    }

    @Override
    public boolean isLeader() {
        return isLeader;
    }

    @Override
    public long getLogTime() {
        return LOG_TIME;
    }
}
