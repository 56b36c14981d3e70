package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.RouterFixture.SentFrame;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.wire.ReaderIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReaderRoutingTests {
    private final RouterFixture fixture = new RouterFixture();

    @Test
    void clientConnectsToReadersOnlyAfterItsFirstRead() {
        fixture.announceReaders(1, 2);
        completeRequest(true, 1);
        assertThat(fixture.listDialledReaders()).isEmpty();

        assertThat(completeRequest(false, 1).isReader()).isFalse();

        assertThat(fixture.listDialledReaders()).hasSize(2);
    }

    @Test
    void readsAreSpreadOverReadersAndCommandsStayOnVoters() {
        connectReaders(1, 2, 3, 4);
        Map<Integer, Integer> countsById = new HashMap<>();

        for (int index = 0; index < 400; index++) {
            countsById.merge(completeRequest(false, 1).replicaId, 1, Integer::sum);
            assertThat(completeRequest(true, 1).isReader()).isFalse();
        }

        assertThat(fixture.listDialledReaders()).hasSize(4).allMatch(reader -> countsById.get(reader.replicaId) > 90);
    }

    @Test
    void refusedReadMovesToAVoterWithoutPausingCommands() {
        connectReaders(1);
        SentFrame read = sendReadToReader();

        fixture.refuse(read, Refusal.OVERLOADED);
        fixture.submit(true);

        assertThat(fixture.requests)
                .hasSize(2)
                .noneMatch(request -> request.endpoint().isReader());
    }

    @Test
    void slowReaderGetsFewReads() {
        connectReaders(1);
        int readerCount = 0;

        for (int index = 0; index < 200; index++) {
            fixture.submit(false);
            SentFrame request = fixture.takeRequest();
            readerCount += request.endpoint().isReader() ? 1 : 0;
            fixture.passMillis(request.endpoint().isReader() ? 20 : 1);
            fixture.answer(request, ResultCode.EXECUTED);
            fixture.requests.clear();
        }

        assertThat(readerCount).isBetween(1, 5);
    }

    @Test
    void endpointsOfRemovedReadersAreReused() {
        for (int number = 1; number <= 2 * Membership.MAX_ENDPOINT_COUNT; number++) {
            List<Endpoint> former = fixture.listDialledReaders().stream()
                    .filter(Endpoint::isConnected)
                    .toList();
            connectReaders(number);
            former.forEach(fixture::closeConnection);
            fixture.passMillis(10);

            SentFrame read = sendReadToReader();
            assertThat(read.endpoint().replicaId).isEqualTo(ReaderIds.toMemberId(number));
            fixture.answer(read, ResultCode.EXECUTED);
        }
    }

    private void connectReaders(int... numbers) {
        fixture.announceReaders(numbers);
        completeRequest(false, 1);
        fixture.recoverEndpoints();
    }

    /** A voter that is due to be measured takes a read first. */
    private SentFrame sendReadToReader() {
        for (int attempt = 0; attempt < 5; attempt++) {
            fixture.submit(false);
            SentFrame request = fixture.takeRequest();
            if (request.endpoint().isReader()) {
                return request;
            }
            fixture.passMillis(1);
            fixture.answer(request, ResultCode.EXECUTED);
        }
        throw new AssertionError("no read went to a reader");
    }

    private Endpoint completeRequest(boolean isCommand, long latencyMillis) {
        fixture.submit(isCommand);
        SentFrame request = fixture.takeRequest();
        fixture.passMillis(latencyMillis);
        fixture.answer(request, ResultCode.EXECUTED);
        return request.endpoint();
    }
}
