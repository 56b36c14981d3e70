package io.cinnabar.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.reader.ReaderMessage.Heartbeat;
import io.cinnabar.replica.status.ReaderState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterViewTests {
    private static final int LEADER_ID = 1;
    private static final int FOLLOWER_ID = 2;

    /** Readers 1 to 3 have taken all subscriptions of the follower, and the leader offers none. */
    @Test
    void rejoiningReadersWithLowerIdsArePublishersAfterTheFollowers() {
        ReaderTable table = ReaderTable.EMPTY;
        Map<Integer, ReaderState> states = new HashMap<>();
        for (int number = 1; number <= 5; number++) {
            int readerId = ReaderIds.toMemberId(number);
            table = table.withReader(
                    new ReaderTable.Registration(new ReaderList.Reader(readerId, "host:" + number, ""), 0));
            states.put(readerId, new ReaderState(number == 4, number == 4, 0, FOLLOWER_ID, 0));
        }
        ClusterView view = new ClusterView(ReaderIds.toMemberId(4), "");
        for (int voterId : List.of(LEADER_ID, FOLLOWER_ID)) {
            view.recordHeartbeat(voterId, new Heartbeat(LEADER_ID, 1, "", List.of(), Map.of(), table, states), 0);
        }

        assertThat(view.listPublishers())
                .containsExactly(
                        FOLLOWER_ID,
                        ReaderIds.toMemberId(1),
                        ReaderIds.toMemberId(2),
                        ReaderIds.toMemberId(3),
                        LEADER_ID);
    }
}
