package io.cinnabar.replica.payload;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.Site;
import io.cinnabar.cluster.Topology;
import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PayloadResolverTests implements PeerTransport {
    private static final int LEADER_ID = 1;
    private static final int FOLLOWER_ID = 3;
    private static final int MAX_CACHE_BYTES = 3 * CommandBatch.HEADER_BYTES;

    private final List<byte[]> deliveredPayloads = new ArrayList<>();
    private final List<Long> fetchedIndexes = new ArrayList<>();
    private final PayloadResolver leader = new PayloadResolver(
            MAX_CACHE_BYTES,
            this,
            new PayloadDistributor(new Topology(LEADER_ID, 3, Site.NONE), this, () -> 0),
            (_, _) -> {});
    private final PayloadResolver follower = new PayloadResolver(
            MAX_CACHE_BYTES,
            this,
            new PayloadDistributor(new Topology(FOLLOWER_ID, 3, Site.NONE), this, () -> 0),
            (request, _) -> request.entries().forEach(entry -> deliveredPayloads.add(entry.payload())));

    @Test
    void leaderSendsReferencesForSharedPayloadsAlsoAfterTheirDispatch() {
        leader.addSharedPayload(createPayload(1));
        leader.addSharedPayload(createPayload(2));
        leader.onDispatched(createRequest(2).entries().getFirst());

        assertThat(getSentLength(1)).isLessThan(CommandBatch.HEADER_BYTES);
        assertThat(getSentLength(2)).isLessThan(CommandBatch.HEADER_BYTES);
        assertThat(getSentLength(3)).isEqualTo(CommandBatch.HEADER_BYTES);
    }

    @Test
    void leaderSendsAPayloadThatTheFollowerIsAboutToDrop() {
        leader.addSharedPayload(createPayload(1));
        leader.tick(PayloadRecipients.MAX_AGE_NANOS + 1, 0);

        assertThat(getSentLength(1)).isEqualTo(CommandBatch.HEADER_BYTES);
    }

    @Test
    void leaderSendsThePayloadsThatWereSharedWithoutTheFollower() {
        leader.addSharedPayload(createPayload(1));
        leader.getRecipients().onPeerConnected(FOLLOWER_ID);
        assertThat(getSentLength(1)).isEqualTo(CommandBatch.HEADER_BYTES);

        leader.getRecipients().setRecipient(FOLLOWER_ID, false);
        leader.tick(PayloadRecipients.RESUME_DELAY_NANOS, 0);
        leader.addSharedPayload(createPayload(2));
        leader.getRecipients().setRecipient(FOLLOWER_ID, true);
        leader.addSharedPayload(createPayload(3));
        leader.tick(2 * PayloadRecipients.RESUME_DELAY_NANOS, 0);
        leader.addSharedPayload(createPayload(4));
        leader.getRecipients().setRecipient(FOLLOWER_ID, true);

        assertThat(getSentLength(2)).isEqualTo(CommandBatch.HEADER_BYTES);
        assertThat(getSentLength(3)).isEqualTo(CommandBatch.HEADER_BYTES);
        assertThat(getSentLength(4)).isLessThan(CommandBatch.HEADER_BYTES);
    }

    @Test
    void leaderSendsAPayloadThatItsOwnCacheHasEvicted() {
        List.of(1, 2, 3, 4).forEach(index -> leader.addSharedPayload(createPayload(index)));

        assertThat(getSentLength(1)).isEqualTo(CommandBatch.HEADER_BYTES);
        assertThat(getSentLength(2)).isLessThan(CommandBatch.HEADER_BYTES);
    }

    @Test
    void cacheEvictsItsOldestPayloadAtTheByteLimit() {
        List.of(1, 2, 3, 4).forEach(index -> follower.addSharedPayload(createPayload(index)));
        receiveReference(2);
        receiveReference(1);

        assertThat(deliveredPayloads).containsExactly(createPayload(2));
    }

    @Test
    void requestsWaitInOrderForALatePayload() {
        follower.addPayload(createPayload(2));
        receiveReference(1);
        receiveReference(2);
        assertThat(deliveredPayloads).isEmpty();

        follower.addPayload(createPayload(1));

        assertThat(deliveredPayloads).containsExactly(createPayload(1), createPayload(2));
        assertThat(fetchedIndexes).isEmpty();
    }

    @Test
    void missingPayloadIsFetchedOnceAndItsRequestIsDroppedAtTheTimeout() {
        receiveReference(1);
        follower.tick(PayloadResolver.FETCH_DELAY_NANOS, 0);
        follower.receive(LEADER_ID, createRequest(2));
        assertThat(fetchedIndexes).isEmpty();

        follower.tick(PayloadResolver.FETCH_DELAY_NANOS + 1, 0);
        follower.tick(PayloadResolver.TIMEOUT_NANOS, 0);
        assertThat(fetchedIndexes).containsExactly(1L);
        assertThat(deliveredPayloads).isEmpty();

        follower.tick(PayloadResolver.TIMEOUT_NANOS + 1, 0);
        assertThat(deliveredPayloads).containsExactly(createPayload(2));
    }

    @Test
    void fetchWaitsForTheCommitLatencyOfACongestedNetwork() {
        long latencyNanos = 5 * PayloadResolver.FETCH_DELAY_NANOS;
        receiveReference(1);
        follower.tick(latencyNanos, latencyNanos);
        assertThat(fetchedIndexes).isEmpty();
        follower.tick(latencyNanos + 1, latencyNanos);
        assertThat(fetchedIndexes).containsExactly(1L);
    }

    @Test
    void fetchWaitsLongerWhileRecentPayloadsArrivedLate() {
        long delayNanos = PayloadResolver.FETCH_DELAY_NANOS;
        receiveReference(1);
        follower.tick(delayNanos, 0);
        follower.addPayload(createPayload(1));

        receiveReference(2);
        follower.tick(delayNanos * 5 / 2, 0);
        assertThat(fetchedIndexes).isEmpty();
        follower.tick(3 * delayNanos, 0);
        assertThat(fetchedIndexes).containsExactly(2L);
    }

    @Test
    void requestOfADisconnectedLeaderIsNeverDelivered() {
        receiveReference(1);
        follower.onPeerDisconnected(LEADER_ID);
        follower.addPayload(createPayload(1));

        assertThat(deliveredPayloads).isEmpty();
    }

    @Test
    void newLeaderDoesNotWaitBehindTheOldOne() {
        receiveReference(1);
        follower.receive(LEADER_ID + 1, createRequest(2));

        assertThat(deliveredPayloads).containsExactly(createPayload(2));
    }

    @Override
    public void sendControl(int peerId, byte[] message) {
        fetchedIndexes.add(Bytes.getLong(message, 1));
    }

    @Override
    public void sendBulk(int peerId, int streamIndex, byte[] message) {
        throw new AssertionError("unexpected bulk message");
    }

    private int getSentLength(int index) {
        return leader.insertReferences(FOLLOWER_ID, createRequest(index))
                .entries()
                .getFirst()
                .payload()
                .length;
    }

    private void receiveReference(int index) {
        leader.addSharedPayload(createPayload(index));
        follower.receive(LEADER_ID, leader.insertReferences(FOLLOWER_ID, createRequest(index)));
    }

    private static AppendRequest createRequest(int index) {
        LogEntry entry = new LogEntry(index, 1, 0, EntryType.COMMANDS, createPayload(index));
        return new AppendRequest(1, 1, index - 1L, 1, 0, 0, 0, 0, SkipPoint.NONE, List.of(entry));
    }

    private static byte[] createPayload(int sequence) {
        return new CommandBatch.Builder().build(7, sequence);
    }
}
