package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.RouterFixture.SentFrame;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Where one of few clients sends its frames. Replica 1 leads. */
final class ReplicaChoiceTests {
    private static final int FRAME_COUNT = 1000;

    private final RouterFixture fixture = new RouterFixture();

    @Test
    void leaderIsUsedUnlessItIsMuchSlower() {
        fixture.announceLoad(1, false);

        assertThat(countLeaderFrames(8, 7, 7)).isGreaterThan(FRAME_COUNT - 10);
        assertThat(countLeaderFrames(16, 7, 7)).isLessThan(50);
    }

    @Test
    void requestsInFlightDoNotDivertFromTheLeader() {
        fixture.announceLoad(1, false);
        countLeaderFrames(5, 7, 7);

        for (int frame = 0; frame < 4; frame++) {
            for (int request = 0; request < 500; request++) {
                fixture.enqueue(true);
            }
            fixture.submit(true);
            assertThat(fixture.takeRequest().endpoint().replicaId).isEqualTo(1);
        }
    }

    @Test
    void backlogOfAStallIsSpreadOverAllReplicas() {
        fixture.announceLoad(1, false);
        countLeaderFrames(5, 7, 7);
        int[] frameCounts = new int[3];

        for (int millis = 0; millis < 180; millis++) {
            for (int request = 0; request < 50; request++) {
                fixture.enqueue(true);
            }
            fixture.submit(true);
            fixture.passMillis(1);
        }
        fixture.requests.forEach(frame -> frameCounts[frame.endpoint().replicaId - 1]++);

        // A replica admits a bounded backlog, and its refusal would make the client limit all its traffic.
        assertThat(frameCounts[0]).isLessThan(75);
    }

    @Test
    void leaderIsAvoidedWhileTheLogRateIsHigh() {
        fixture.announceLoad(1, true);
        assertThat(countLeaderFrames(5, 7, 7)).isLessThan(20);

        fixture.announceLoad(1, false);
        assertThat(countLeaderFrames(5, 7, 7)).isGreaterThan(FRAME_COUNT - 10);
    }

    @Test
    void avoidedLeaderIsUsedIfTheFollowersRefuse() {
        fixture.announceLoad(1, true);
        countLeaderFrames(5, 7, 7);

        fixture.submit(true);
        fixture.refuse(fixture.takeRequest(), Refusal.RECOVERING);
        fixture.refuse(fixture.takeRequest(), Refusal.RECOVERING);

        assertThat(fixture.takeRequest().endpoint().replicaId).isEqualTo(1);
    }

    @Test
    void unusedReplicaIsMeasuredWithOneRequest() {
        fixture.announceLoad(1, true);
        List<CompletableFuture<String>> futures = new ArrayList<>();
        int[] requestCounts = new int[3];
        for (int round = 0; round < FRAME_COUNT; round++) {
            for (int request = 0; request < 49; request++) {
                futures.add(fixture.enqueue(true));
            }
            futures.add(fixture.submit(true));
            for (int replicaId : new int[] {2, 1, 3}) {
                for (SentFrame frame : fixture.requests) {
                    if (frame.endpoint().replicaId == replicaId) {
                        fixture.passMillis(replicaId == 3 ? 100 : 7);
                        fixture.answer(frame, ResultCode.EXECUTED);
                        // The first measurement of each replica takes a whole frame.
                        requestCounts[replicaId - 1] += round < 3 ? 0 : frame.countRequests();
                    }
                }
            }
            fixture.requests.clear();
        }

        assertThat(requestCounts[0]).isBetween(5, 10);
        assertThat(requestCounts[2]).isBetween(5, 10);
        assertThat(futures).allMatch(future -> RouterFixture.RESULT.equals(future.getNow(null)));
    }

    @Test
    void occasionalRequestsGoToTheLeaderInOneFrame() {
        fixture.announceLoad(0, false);
        for (int round = 0; round < 5; round++) {
            fixture.enqueue(true);
            fixture.submit(true);
            SentFrame frame = fixture.takeRequest();
            assertThat(frame.endpoint().replicaId).isEqualTo(1);
            assertThat(frame.countRequests()).isEqualTo(2);
            fixture.passMillis(5);
            fixture.answer(frame, ResultCode.EXECUTED);
            fixture.passMillis(6000);
        }
    }

    private int countLeaderFrames(int... millisByReplicaIndex) {
        int leaderCount = 0;
        for (int index = 0; index < FRAME_COUNT; index++) {
            fixture.submit(true);
            SentFrame frame = fixture.takeRequest();
            fixture.passMillis(millisByReplicaIndex[frame.endpoint().replicaId - 1]);
            fixture.answer(frame, ResultCode.EXECUTED);
            leaderCount += frame.endpoint().replicaId == 1 ? 1 : 0;
        }
        return leaderCount;
    }
}
