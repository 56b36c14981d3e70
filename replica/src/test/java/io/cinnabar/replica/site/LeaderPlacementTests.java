package io.cinnabar.replica.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.Site;
import io.cinnabar.cluster.Topology;
import io.cinnabar.cluster.Topology.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replica 1 is in the worst site, and replica 3 in the best. */
class LeaderPlacementTests {
    private final Topology topology = new Topology(1, 3, new Site("c", 2));
    private final List<Integer> targetIds = new ArrayList<>();
    private final LeaderPlacement placement = new LeaderPlacement(topology, targetIds::add);
    private int nowSeconds;

    @BeforeEach
    void describePeers() {
        topology.setSite(2, new Site("b", 1));
        topology.setSite(3, new Site("a", 0));
        topology.setStage(2, Stage.ELIGIBLE);
        topology.setStage(3, Stage.ELIGIBLE);
    }

    @Test
    void bestEligibleSiteGetsTheOffer() {
        waitForOffer();
        topology.setStage(3, Stage.COMPLETE);
        waitForOffer();

        assertThat(targetIds).containsExactly(3, 2);
    }

    @Test
    void delayDoublesWithEachReturnThatDoesNotLastAndIsResetByOneThatDoes() {
        for (int expectedSeconds : List.of(3, 6, 12, 24, 48, 96, 192, 192)) {
            assertThat(waitForOffer()).isEqualTo(expectedSeconds);
            followLeader(3, 5);
        }
        followLeader(3, 60);

        assertThat(waitForOffer()).isEqualTo(3);
    }

    @Test
    void offersThatFailBecomeRare() {
        assertThat(List.of(waitForOffer(), waitForOffer(), waitForOffer(), waitForOffer()))
                .containsExactly(3, 3, 6, 12);
    }

    @Test
    void peerOfTheSameRankGetsNoOffer() {
        topology.setSite(2, new Site("c", 2));
        topology.setStage(3, Stage.SILENT);

        followLeader(1, 600);

        assertThat(targetIds).isEmpty();
    }

    private int waitForOffer() {
        int startSeconds = nowSeconds;
        for (int offerCount = targetIds.size(); targetIds.size() == offerCount; ) {
            assertThat(nowSeconds - startSeconds).isLessThan(600);
            followLeader(1, 1);
        }
        return nowSeconds - startSeconds;
    }

    private void followLeader(int leaderId, int durationSeconds) {
        for (int second = 0; second < durationSeconds; second++) {
            placement.tick(TimeUnit.SECONDS.toNanos(++nowSeconds), leaderId);
        }
    }
}
