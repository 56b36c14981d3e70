package io.cinnabar.recovery.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.LogPoint;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTests {
    static List<Message> listMessages() {
        var images = new ImageList(List.of(new ImageList.Entry(8, 64, 9), new ImageList.Entry(255, 128, -1)));
        return List.of(
                new Message.StatusRequest(-1, 2, true, null),
                new Message.StatusRequest(-1, 2, true, new LogPoint(3, 4, 5, 6)),
                new Message.StatusResponse(1, 2, 3, 4, 5, 6, 7, false, true, false),
                new Message.FetchRequest(1, 2, new Query.LogQuery(3, 4, 5)),
                new Message.FetchRequest(1, 2, new Query.LinesQuery(3, 4, -1, 6, 7)),
                new Message.FetchRequest(
                        1,
                        2,
                        new Query.DetailsQuery(new LogPoint(3, 4, 5, 6), LongBuffer.wrap(new long[] {4, 5, 1L << 40}))),
                new Message.FetchRefusal(1),
                new Message.LeaseRenewal(1, BitSet.valueOf(new long[] {5, 0, 0, -1}), true, false),
                new Message.LeaseRelease(1),
                new Message.LeaseOffer(1, 2, new LogPoint(3, 4, 5, 6), 7, images, List.of(new LogPoint(1, 2, 3, 4)), 0),
                new Message.LeaseOffer(1, 2, new LogPoint(3, 4, 5, 6), 7, images, List.of(), 254),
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
    void rangeThatExceedsAResponseIsRejected() {
        var query = new Query.LinesQuery(3, 4, 0, 0, Query.LinesQuery.MAX_LINE_COUNT + 1);
        byte[] frame = MessageCodec.encode(new Message.FetchRequest(1, 2, query));
        assertThatThrownBy(() -> MessageCodec.decode(frame)).isInstanceOf(MalformedMessageException.class);
    }
}
