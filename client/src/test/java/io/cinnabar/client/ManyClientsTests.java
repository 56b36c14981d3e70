package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.RouterFixture.SentFrame;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a client behaves as one of many. Replica 1 leads. */
final class ManyClientsTests {
    private static final int[] NORMAL_MILLIS = {4, 6, 6};

    private final RouterFixture fixture = new RouterFixture();

    @Test
    void clientsKeepToOneFollowerEachAndShareThemEvenly() {
        Map<Integer, Integer> clientCountsByReplicaId = new HashMap<>();
        for (int seed = 0; seed < 200; seed++) {
            RouterFixture client = new RouterFixture(seed);
            client.announceLoad(200);
            clientCountsByReplicaId.merge(findUsualReplicaId(client, NORMAL_MILLIS), 1, Integer::sum);
        }
        assertThat(clientCountsByReplicaId).containsOnlyKeys(2, 3);
        assertThat(clientCountsByReplicaId.get(2)).isBetween(80, 120);
    }

    @Test
    void clientReturnsToTheLeaderOnceTheOthersHaveLeft() {
        fixture.announceLoad(200);
        assertThat(findUsualReplicaId(fixture, NORMAL_MILLIS)).isNotEqualTo(1);
        fixture.announceLoad(4);
        fixture.passMillis(5000);
        assertThat(findUsualReplicaId(fixture, NORMAL_MILLIS)).isEqualTo(1);
    }

    @Test
    void clientLeavesASlowFollower() {
        fixture.announceLoad(200);
        assertThat(findUsualReplicaId(fixture, 4, 6, 30)).isEqualTo(2);
        assertThat(findUsualReplicaId(fixture, 4, 30, 6)).isEqualTo(3);
    }

    @Test
    void leaderIsTheLastResort() {
        fixture.announceLoad(200);
        exchangeRequest(fixture, NORMAL_MILLIS);
        fixture.submit(true);
        fixture.refuse(fixture.takeRequest(), Refusal.RECOVERING);
        fixture.refuse(fixture.takeRequest(), Refusal.RECOVERING);
        assertThat(fixture.takeRequest().endpoint().replicaId).isEqualTo(1);
    }

    @Test
    void overloadDoesNotSpillOverToTheLeader() {
        fixture.announceLoad(200);
        exchangeRequest(fixture, NORMAL_MILLIS);
        fixture.submit(true);
        fixture.refuse(fixture.takeRequest(), Refusal.OVERLOADED);
        fixture.refuse(fixture.takeRequest(), Refusal.OVERLOADED);
        assertThat(fixture.requests).isEmpty();
    }

    @Test
    void refusedFrameIsSentFewTimesAndSucceedsOnceThereIsRoom() {
        CompletableFuture<String> future = fixture.submit(true);
        int attemptCount = 0;
        for (int millis = 0; millis < 6000; millis++) {
            for (; !fixture.requests.isEmpty(); attemptCount++) {
                fixture.refuse(fixture.takeRequest(), Refusal.OVERLOADED);
            }
            fixture.passMillis(1);
            fixture.recoverEndpoints();
        }
        assertThat(attemptCount).isBetween(8, 13);

        fixture.passMillis(2000);
        fixture.recoverEndpoints();
        fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        assertThat(future).isCompletedWithValue(RouterFixture.RESULT);
    }

    @Test
    void frameIntervalFollowsLastingLatencyButNotOneStall() {
        fixture.announceLoad(96);
        findUsualReplicaId(fixture, NORMAL_MILLIS);
        exchangeRequest(fixture, 100, 100, 100);
        assertThat(fixture.getLingerMillis(0)).isEqualTo(8);
        exchangeRequest(fixture, 100, 100, 100);
        assertThat(fixture.getLingerMillis(0)).isEqualTo(134);
        assertThat(fixture.getLingerMillis(100)).isEqualTo(34);
        fixture.announceLoad(4);
        exchangeRequest(fixture, 100, 100, 100);
        assertThat(fixture.getLingerMillis(0)).isZero();
    }

    @Test
    void eachUnansweredAttemptDoublesTheWaitForTheNext() {
        fixture.submit(true);
        fixture.passMillis(899);
        assertThat(fixture.requests).hasSize(2);
        fixture.passMillis(1);
        assertThat(fixture.requests).hasSize(3);
    }

    /** Returns the replica that gets at least 95% of the requests once the client has adapted. */
    private static int findUsualReplicaId(RouterFixture client, int... latencyMillis) {
        IntStream.range(0, 300).forEach(index -> exchangeRequest(client, latencyMillis));
        Map<Integer, Long> counts = IntStream.range(0, 200)
                .mapToObj(index -> exchangeRequest(client, latencyMillis))
                .collect(Collectors.groupingBy(replicaId -> replicaId, Collectors.counting()));
        counts.values().removeIf(count -> count < 190);
        assertThat(counts).hasSize(1);
        return counts.keySet().iterator().next();
    }

    /** Answers one command after its replica's element of {@code latencyMillis}, and returns that replica's id. */
    private static int exchangeRequest(RouterFixture client, int... latencyMillis) {
        client.submit(true);
        SentFrame request = client.takeRequest();
        client.passMillis(latencyMillis[request.endpoint().index]);
        client.answer(request, ResultCode.EXECUTED);
        return request.endpoint().replicaId;
    }
}
