package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.RouterFixture.SentFrame;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replica 1 leads, and only replica 3 is in the client's site. */
final class SitePreferenceTests {
    private final RouterFixture fixture = new RouterFixture(1, "site-3");

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void commandsAndReadsStayInTheClientsSite(int activeClientCount) {
        fixture.announceLoad(activeClientCount);
        Set<Integer> replicaIds = new HashSet<>();

        for (int frame = 0; frame < 1000; frame++) {
            fixture.submit(frame % 2 == 0);
            SentFrame request = fixture.takeRequest();
            replicaIds.add(request.endpoint().replicaId);
            fixture.passMillis(10);
            fixture.answer(request, ResultCode.EXECUTED);
        }

        assertThat(replicaIds).containsExactly(3);
    }

    @Test
    void refusedRequestLeavesTheSite() {
        fixture.submit(true);
        fixture.refuse(fixture.takeRequest(), Refusal.NO_LEADER);
        fixture.passMillis(1);

        assertThat(fixture.takeRequest().endpoint().replicaId).isNotEqualTo(3);
    }

    @Test
    void requestsLeaveASiteThatStalls() {
        fixture.submit(false);
        SentFrame first = fixture.takeRequest();
        fixture.passMillis(10);
        fixture.answer(first, ResultCode.EXECUTED);
        fixture.submit(false);
        fixture.takeRequest();

        fixture.passMillis(100);
        fixture.submit(false);

        assertThat(fixture.takeRequest().endpoint().replicaId).isNotEqualTo(3);
    }
}
