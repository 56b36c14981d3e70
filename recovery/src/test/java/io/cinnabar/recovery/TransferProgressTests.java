package io.cinnabar.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.Engine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import io.cinnabar.recovery.message.FetchResponse;
import io.cinnabar.recovery.message.Message.FetchRefusal;
import io.cinnabar.recovery.message.Message.FetchRequest;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.recovery.message.Query.DetailsQuery;
import io.cinnabar.recovery.message.Query.LogQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A transfer blocks neither on a hung source nor the local log. */
class TransferProgressTests {
    private final TestCluster cluster = new TestCluster(1, 3, RouteChoice.TRANSFER);
    private final TestReplica subject = cluster.get(3);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void logWithinTheLeaderTailResumesWhenCommitsStall() {
        verifyLeaderTailResumes(3000);
    }

    @Test
    @ExpectedToFail(
            value = "a long tail would delay the heartbeats on a slow link",
            withExceptions = AssertionError.class)
    void longLogWithinTheLeaderTailResumesWhenCommitsStall() {
        verifyLeaderTailResumes(6000);
    }

    @Test
    void longLeaderTailThatIsSmallerThanTheStateIsPulledWhenCommitsStall() {
        subject.crash();
        for (int count = 0; count < 9000; count++) {
            cluster.commitCommand(new long[] {TestCluster.getKey(count % 200)}, 32 << 10, 1);
            cluster.runFor(1);
        }
        startTransfer(100);
        cluster.leaderTailLength = 11_000;

        verifyLogCatchesUpBeforeTheState();
    }

    private void verifyLeaderTailResumes(int missedEntryCount) {
        subject.crash();
        for (int count = 0; count < missedEntryCount; count++) {
            cluster.commitCommand(TestCluster.getKey(count % 100));
            cluster.runFor(1);
        }
        startTransfer(2);
        cluster.leaderTailLength = missedEntryCount + 2000;

        verifyLogCatchesUpBeforeTheState();
    }

    @Test
    void shortLogIsPulledOnlyWhenCommitsStall() {
        subject.crash();
        cluster.commitLargeSegments(200);
        cluster.commandIntervalMillis = 100;
        startTransfer(10);
        cluster.runFor(5000);
        assertThat(subject.getLogView().lastIndex()).isZero();

        cluster.commandIntervalMillis = 0;

        verifyLogCatchesUpBeforeTheState();
    }

    @Test
    void peerThatOffersNoSnapshotIsNotAskedAgain() {
        cluster.commitCommands(300);
        cluster.runFor(100);
        cluster.hasLeader = false;
        cluster.peersWithoutLeases.add(1);

        subject.reportDamage(new IllegalStateException("injected"));
        cluster.runFor(7000);

        assertThat(subject.installCount).isEqualTo(1);
        cluster.verifyConvergence();
    }

    @Test
    void splitFetchesDoNotStarveTheLog() {
        subject.crash();
        for (int rank = 0; rank < TestCluster.KEY_COUNT; rank++) {
            cluster.commitCommand(new long[] {TestCluster.getKey(rank)}, Long.BYTES, 400);
            cluster.runFor(1);
        }
        DetailsRefuser refuser = new DetailsRefuser();
        cluster.messageFilter = refuser;
        startTransfer(10);
        cluster.runUntil(() -> refuser.remainingCount == 0);
        cluster.commandIntervalMillis = 3;
        cluster.runFor(1000);
        int earlierCount = refuser.logQueryCount;

        cluster.runFor(1000);

        assertThat(subject.installCount).isZero();
        assertThat(refuser.logQueryCount).isGreaterThan(earlierCount);
    }

    @Test
    void sourceThatDropsReferencedDetailsOnlyDelaysTheTransfer() {
        subject.crash();
        cluster.commitCommands(300);
        Map<Long, Long> firstIdsByRequestId = new HashMap<>();
        List<Long> droppedIds = new ArrayList<>();
        cluster.messageFilter = message -> {
            if (!FetchResponse.isFetchResponse(message)) {
                if (MessageCodec.decode(message) instanceof FetchRequest request
                        && request.query() instanceof DetailsQuery query) {
                    firstIdsByRequestId.put(request.requestId(), query.ids().get(0));
                }
                return message;
            }
            FetchResponse response = new FetchResponse(message);
            Long id = firstIdsByRequestId.get(response.getRequestId());
            if (id == null || !droppedIds.isEmpty()) {
                return message;
            }
            droppedIds.add(id);
            ByteWriter release = new ByteWriter();
            FetchResponse.begin(release, response.getRequestId(), response.getTerm(), response.getCommitIndex());
            Varints.write(release.writeInt(0).writeInt(1), id);
            cluster.get(1).getHistory().getLastPoint().encode(release);
            return FetchResponse.end(release);
        };
        startTransfer(1000);
        Engine firstEngine = subject.engine;

        cluster.verifyConvergence();

        assertThat(droppedIds).hasSize(1);
        assertThat(subject.engine).isNotSameAs(firstEngine);
        assertThat(subject.damageCount).isZero();
    }

    private void startTransfer(int linkBytesPerMillisecond) {
        cluster.runFor(1000);
        cluster.listRunning().forEach(replica -> replica.linkBytesPerMillisecond = linkBytesPerMillisecond);
        subject.start();
        cluster.runUntil(() -> subject.engine != null);
    }

    private void verifyLogCatchesUpBeforeTheState() {
        cluster.runUntil(() -> subject.getLogView().syncedIndex() == cluster.entries.size());
        assertThat(subject.installCount).isZero();
        cluster.verifyConvergence();
        assertThat(subject.installCount).isEqualTo(1);
    }

    /** Replaces the first responses that have several details by refusals, and counts the requests for entries. */
    private static final class DetailsRefuser implements UnaryOperator<byte[]> {
        private final Set<Long> requestIds = new HashSet<>();
        private int remainingCount = 20;
        private int logQueryCount;

        @Override
        public byte[] apply(byte[] message) {
            if (FetchResponse.isFetchResponse(message)) {
                long requestId = new FetchResponse(message).getRequestId();
                if (remainingCount > 0 && requestIds.remove(requestId)) {
                    remainingCount--;
                    return MessageCodec.encode(new FetchRefusal(requestId));
                }
            } else if (MessageCodec.decode(message) instanceof FetchRequest request) {
                logQueryCount += request.query() instanceof LogQuery ? 1 : 0;
                if (request.query() instanceof DetailsQuery query && query.ids().capacity() > 1) {
                    requestIds.add(request.requestId());
                }
            }
            return message;
        }
    }
}
