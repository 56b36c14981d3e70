package io.cinnabar.recovery.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.DetailsVersion;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTests {
    static List<Message> listMessages() {
        var stored = new Query.StoredSegment(
                -5, 6, List.of(new DetailsVersion(7, 8, 9, 10)), ByteBuffer.wrap(new byte[] {11, 12}));
        return List.of(
                new Message.StatusRequest(-1, 2, true),
                new Message.StatusResponse(1, 2, 3, 4, 5, 6, 7, 8, true),
                new Message.FetchRequest(1, 2, new Query.LogQuery(3, 4, 5)),
                new Message.FetchRequest(1, 2, new Query.KeysQuery(3, Long.MIN_VALUE, 5)),
                new Message.FetchRequest(1, 2, new Query.SegmentsQuery(3, 4, List.of(stored), true)),
                new Message.FetchRequest(1, 2, new Query.RangeQuery(3, 4, Query.RangeQuery.HEAD, 6, 7)),
                new Message.FetchRequest(1, 2, new Query.SegmentsQuery(3, 4, List.of(stored), false)),
                new Message.FetchRequest(1, 2, new Query.DetailsQuery(3, List.of(new Query.DetailsChunk(4, 5, 6, 7)))),
                new Message.FetchRefusal(1),
                new Message.LeaseRenewal(1, 2, true),
                new Message.LeaseRelease(1),
                new Message.LeaseOffer(1, 2, new LogPoint(3, 4, 5, 6), true, 7),
                new Message.LeaseDenial(1));
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    void roundTripPreservesTheMessage(Message message) {
        assertThat(MessageCodec.decode(MessageCodec.encode(message))).isEqualTo(message);
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    void everyTruncationAndBitFlipIsRejected(Message message) {
        byte[] frame = MessageCodec.encode(message);
        for (int offset = 0; offset < frame.length; offset++) {
            byte[] truncated = Arrays.copyOf(frame, offset);
            byte[] flipped = frame.clone();
            flipped[offset] ^= (byte) (1 << offset % Byte.SIZE);
            assertThatThrownBy(() -> MessageCodec.decode(truncated)).isInstanceOf(MalformedMessageException.class);
            assertThatThrownBy(() -> MessageCodec.decode(flipped)).isInstanceOf(MalformedMessageException.class);
        }
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    void randomFieldsUnderAValidChecksumDecodeOrAreRejected(Message message) {
        Random random = new Random(1);
        byte[] frame = MessageCodec.encode(message);
        int rejectedCount = 0;
        for (int attempt = 0; attempt < 2000; attempt++) {
            byte[] content = Arrays.copyOf(frame, frame.length - Frame.CHECKSUM_BYTES);
            content[random.nextInt(content.length)] = (byte) random.nextInt();
            try {
                Message decoded = MessageCodec.decode(Frame.end(new ByteWriter().writeBytes(content)));
                assertThat(MessageCodec.decode(MessageCodec.encode(decoded))).isEqualTo(decoded);
            } catch (MalformedMessageException expected) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isPositive();
    }

    @Test
    void chunksThatExceedAResponseAreRejected() {
        var chunk = new Query.DetailsChunk(1, 2, 0, Query.MAX_RESPONSE_BYTES);
        byte[] frame =
                MessageCodec.encode(new Message.FetchRequest(1, 2, new Query.DetailsQuery(3, List.of(chunk, chunk))));

        assertThatThrownBy(() -> MessageCodec.decode(frame)).isInstanceOf(MalformedMessageException.class);
    }
}
