package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EncodingTests {
    static List<RaftMessage> listMessages() {
        LogEntry entry = new LogEntry(4, 9, 77, EntryType.COMMANDS, new byte[] {1, 2, 3});
        return List.of(
                new AppendRequest(9, 2, 3, 8, 1, 5, 6, 7, new SkipPoint(10, 11, 12), List.of(entry)),
                new RaftMessage.AppendResponse(1, 2, 3, 4, 5, VotingState.STALE, true, false, 6),
                new RaftMessage.VoteRequest(1, RaftMessage.VotePhase.VOTE, 2, 3, 4, 5),
                new RaftMessage.VoteResponse(1, 2, true, VotingState.CONFIRMED, 3, 4),
                new RaftMessage.LogSuffix(9, 2, 3, 8, List.of(entry)),
                new RaftMessage.TimeoutNow(1),
                new RaftMessage.PromotionConsent(1, 2),
                new RaftMessage.ReadIndexRequest(1, 2, 3),
                new RaftMessage.ReadIndexResponse(1, 2, 3, 4),
                new RaftMessage.ProbeRequest(1, 2, ForceRecords.NONE),
                new RaftMessage.ProbeResponse(1, 2, 3, 4, ForceRecords.create(5, new ForceRecords.Start(6, 7))),
                new RaftMessage.ClockRequest(1, 2, 3),
                new RaftMessage.ClockResponse(1, 2, 3, 4, 5, 6, ClockState.UNSYNCHRONIZED),
                new RaftMessage.CounterUpdate(
                        1,
                        2,
                        3,
                        ForceRecords.create(4, new ForceRecords.Start(5, 6))
                                .merge(ForceRecords.create(7, ForceRecords.ENDED))));
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    void decodesWhatItEncodes(RaftMessage message) {
        byte[] bytes = RaftMessageCodec.encode(message);

        assertThat(RaftMessageCodec.decode(bytes)).usingRecursiveComparison().isEqualTo(message);
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    void refusesTruncatedAndCorruptBytesWithATypedException(RaftMessage message) {
        byte[] bytes = RaftMessageCodec.encode(message);
        for (int length = 0; length < bytes.length; length++) {
            byte[] truncated = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> RaftMessageCodec.decode(truncated)).isInstanceOf(MalformedMessageException.class);
        }
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 1_000; count++) {
            byte[] corrupt = bytes.clone();
            corrupt[random.nextInt(corrupt.length)] = (byte) random.nextInt();
            Throwable failure = catchThrowable(() -> RaftMessageCodec.decode(corrupt));
            assertThat(failure == null || failure instanceof MalformedMessageException)
                    .as("failure=%s", failure)
                    .isTrue();
        }
    }

    @Test
    void refusesAnUnknownVersion() {
        byte[] bytes = RaftMessageCodec.encode(new RaftMessage.TimeoutNow(1));
        bytes[0] = 1;

        assertThatThrownBy(() -> RaftMessageCodec.decode(bytes)).hasMessageContaining("version=1");
    }

    @Test
    void refusesTheMetadataOfAnotherClusterSize() {
        assertThatThrownBy(() -> RaftMetadata.decode(RaftMetadata.createFormatted(3), 5))
                .hasMessageContaining("replicaCount=3");
    }
}
