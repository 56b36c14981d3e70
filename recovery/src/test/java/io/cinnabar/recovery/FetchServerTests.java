package io.cinnabar.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import io.cinnabar.recovery.message.DetailsResponse;
import io.cinnabar.recovery.message.FetchResponse;
import io.cinnabar.recovery.message.Message;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.SnapshotMarker;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogPoint;
import java.lang.management.ManagementFactory;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a source answers to single requests, which this test sends in the name of a stopped peer. */
final class FetchServerTests {
    private static final int PEER_ID = 3;
    private static final long SESSION_ID = 7;
    private static final int PARTITION_NUMBER = Partition.getNumber(TestCluster.getKey(0));

    private final TestCluster cluster = new TestCluster(1, 3, RouteChoice.TRANSFER);
    private final TestReplica source = cluster.get(2);
    private final List<byte[]> replies = new ArrayList<>();

    @BeforeEach
    void stopPeer() {
        cluster.get(PEER_ID).crash();
        cluster.commitLargeSegments(1);
        cluster.runFor(4000);
        cluster.messageFilter = message -> {
            replies.add(message);
            return message;
        };
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyRangeAroundTheEndsOfAnImageIsExactOrRefused(boolean isOverwritten) {
        Message.LeaseOffer offer = openLease();
        byte[] content = cluster.readExpectedImage(PARTITION_NUMBER);
        if (isOverwritten) {
            cluster.commitCommand(new long[] {TestCluster.getKey(0)}, 2 * content.length, 1);
        }
        int imageLineCount = content.length / Image.LINE_BYTES;
        for (int fromLine = 0; fromLine <= imageLineCount + 1; fromLine++) {
            assertThat(openLease().point()).isEqualTo(offer.point());
            for (int lineCount = 1; fromLine + lineCount <= imageLineCount; lineCount++) {
                ByteWriter expected = new ByteWriter();
                Varints.write(expected, fromLine);
                Varints.write(expected, lineCount);
                expected.writeBytes(content, fromLine * Image.LINE_BYTES, lineCount * Image.LINE_BYTES);
                assertThat(fetchBody(createQuery(offer, fromLine, lineCount))).isEqualTo(expected.finish());
            }
            assertRefused(createQuery(offer, fromLine, Math.max(1, imageLineCount - fromLine + 1)));
        }
        long index = offer.point().index();
        assertRefused(createQuery(offer, 0, Query.LinesQuery.MAX_LINE_COUNT));
        assertRefused(createQuery(offer, Image.MAX_LENGTH / Image.LINE_BYTES - 1, 1));
        assertRefused(new Query.LinesQuery(index, PARTITION_NUMBER, index + 1, 0, 1));
        assertRefused(new Query.LinesQuery(index + 1, PARTITION_NUMBER, ImageVersion.NO_BASE, 0, 1));
        assertRefused(new Query.LinesQuery(index, PARTITION_NUMBER ^ 1, ImageVersion.NO_BASE, 0, 1));
    }

    @Test
    void detailsAreServedWithoutALeaseAndAnUnexecutedIdIsNotReleased() {
        DetailsResponse response = DetailsResponse.decode(new ByteReader(fetchBody(
                new Query.DetailsQuery(source.getHistory().getLastPoint(), LongBuffer.wrap(new long[] {1, 1000})))));

        assertThat(response.records().listAbsentIds(new long[] {1, 1000})).containsExactly(1000);
        assertThat(response.releasedIds().array()).isEmpty();
    }

    @Test
    void detailsOfAnUnknownTermAreRefused() {
        assertRefused(new Query.DetailsQuery(new LogPoint(1, 2, 0, 1), LongBuffer.wrap(new long[] {1})));
    }

    /** A copy for each request would exhaust the heap of every source of a transfer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeImageIsHashedAndServedWithoutACopyOnTheHeap(boolean isOverwritten) {
        int imageBytes = 32 << 20;
        int lineCount = 4096;
        cluster.commitCommand(new long[] {TestCluster.getKey(0)}, imageBytes, 1);
        cluster.runFor(50);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        Message.LeaseOffer offer = openLease();
        if (isOverwritten) {
            cluster.commitCommand(new long[] {TestCluster.getKey(0)}, 2 * imageBytes, 1);
            cluster.runFor(50);
        }
        for (int fromLine : new int[] {0, imageBytes / Image.LINE_BYTES - lineCount}) {
            assertThat(fetchBody(createQuery(offer, fromLine, lineCount)).length)
                    .isGreaterThan(lineCount * Image.LINE_BYTES);
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(imageBytes / 4);
        assertThat(fetchBody(createQuery(offer, 0, Query.LinesQuery.MAX_LINE_COUNT)).length)
                .isLessThanOrEqualTo(Query.MAX_RESPONSE_BYTES);
    }

    @Test
    void replicaWithAGapNeitherOffersNorServesItsState() {
        for (boolean hasGap : new boolean[] {true, false}) {
            source.gapIndex = hasGap ? 1 : 0;
            Message.StatusResponse status = (Message.StatusResponse)
                    MessageCodec.decode(sendRequest(new Message.StatusRequest(1, 1, false, null)));
            assertThat(status.canServeSnapshot()).isEqualTo(!hasGap);
            assertThat(status.isCompleteCopy()).isEqualTo(!hasGap);

            cluster.commitEntry(EntryType.SNAPSHOT, new SnapshotMarker(PEER_ID, SESSION_ID + 1).encode());
            cluster.runFor(100);
            assertThat(source.recovery.isServingTransfer()).isEqualTo(!hasGap);
            assertThat(requestLease()).isInstanceOf(hasGap ? Message.LeaseDenial.class : Message.LeaseOffer.class);
        }
    }

    /** Renews the lease if it is open. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staleSourceOffersNeitherLogNorState(boolean isStale) {
        source.isStale = isStale;

        Message.StatusResponse status = (Message.StatusResponse) MessageCodec.decode(
                sendRequest(new Message.StatusRequest(1, 1, /* isCatchingUp= */ false, /* base= */ null)));

        assertThat(List.of(
                        status.commitIndex() > 0,
                        status.isCompleteCopy(),
                        status.canServeSnapshot(),
                        status.canServeDetails()))
                .containsOnly(!isStale);
    }

    private Message.LeaseOffer openLease() {
        return (Message.LeaseOffer) requestLease();
    }

    private Message requestLease() {
        return MessageCodec.decode(sendRequest(new Message.LeaseRenewal(
                SESSION_ID, new BitSet(), /* isOpenRequested= */ true, /* needsImageList= */ false)));
    }

    private static Query createQuery(Message.LeaseOffer offer, int fromLine, int lineCount) {
        return new Query.LinesQuery(offer.point().index(), PARTITION_NUMBER, ImageVersion.NO_BASE, fromLine, lineCount);
    }

    private byte[] fetchBody(Query query) {
        byte[] reply = sendRequest(new Message.FetchRequest(1, 0, query));
        assertThat(FetchResponse.isFetchResponse(reply))
                .as("%s is served", query)
                .isTrue();
        ByteReader body = new FetchResponse(reply).openBody();
        return body.readBytes(body.getRemaining());
    }

    private void assertRefused(Query query) {
        assertThat(sendRequest(new Message.FetchRequest(1, 0, query)))
                .as("the reply to %s", query)
                .isEqualTo(MessageCodec.encode(new Message.FetchRefusal(1)));
    }

    private byte[] sendRequest(Message request) {
        replies.clear();
        source.receive(PEER_ID, MessageCodec.encode(request));
        cluster.runUntil(() -> !replies.isEmpty());
        return replies.getFirst();
    }
}
