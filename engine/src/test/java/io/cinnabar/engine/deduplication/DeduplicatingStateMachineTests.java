package io.cinnabar.engine.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.StubStateMachine;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DeduplicatingStateMachineTests {
    private static final long SEGMENT_KEY = 7;
    private static final int CAPACITY_BYTES = 64 * 1024;

    /** Replies with the number of executions so far, so a second execution shows in the reply. */
    private static final class ExecutionCounter extends StubStateMachine {
        private int executionCount;

        ExecutionCounter() {
            super(Envelope.FIRST_APPLICATION_PART, 0);
        }

        @Override
        public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            result.writeInt(++executionCount);
        }
    }

    private record Reply(ResultCode code, int executionNumber) {}

    private final SynchronousEngine engine = new SynchronousEngine(
            new DeduplicatingStateMachine(new ExecutionCounter(), ResultPolicy.DEFAULT, CAPACITY_BYTES));
    private long now = 1_800_000_000_000L;

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void answersRetryUntilDeadlineAndRefusesItAfterwards() {
        long deadline = now + 100;
        assertThat(submit(1, deadline, 0)).isEqualTo(createExecuted(1));
        now = deadline;
        assertThat(submit(1, deadline, 0)).isEqualTo(createExecuted(1));
        now++;
        assertThat(submit(1, deadline, 0).code()).isEqualTo(ResultCode.DEADLINE_EXCEEDED);
    }

    @Test
    void retryWithLaterDeadlineKeepsResultUntilThatDeadline() {
        long start = now;
        submit(1, start + 100, 0);
        assertThat(submit(1, start + 500, 0)).isEqualTo(createExecuted(1));
        now = start + 500;
        engine.sweepAll(now);
        assertThat(submit(1, start + 500, 0)).isEqualTo(createExecuted(1));
        assertThat(submit(1, start + 100, 0)).isEqualTo(createExecuted(1));
        now++;
        assertThat(submit(1, now + 100, 0)).isEqualTo(createExecuted(2));
    }

    @Test
    void refusalsChangeNothing() {
        submit(1, now + ResultCode.MAX_DEADLINE_MILLIS - 1, 0);
        long digest = engine.computeDigest();
        assertThat(submit(1, now + ResultCode.MAX_DEADLINE_MILLIS, 1).code()).isEqualTo(ResultCode.REQUEST_ID_REUSED);
        assertThat(submit(2, now + ResultCode.MAX_DEADLINE_MILLIS + 1, 0).code())
                .isEqualTo(ResultCode.DEADLINE_TOO_FAR);
        assertThat(submit(2, Long.MAX_VALUE, 0).code()).isEqualTo(ResultCode.DEADLINE_TOO_FAR);
        assertThat(submit(2, Long.MIN_VALUE, 0).code()).isEqualTo(ResultCode.DEADLINE_EXCEEDED);
        assertThat(engine.computeDigest()).isEqualTo(digest);
        assertThat(submit(2, now + ResultCode.MAX_DEADLINE_MILLIS, 0)).isEqualTo(createExecuted(2));
    }

    @Test
    void fullPartAnswersRetriesAndAcceptsAgainAfterDeadlines() {
        submit(0, now + ResultCode.MAX_DEADLINE_MILLIS, 0);
        long requestId = 0;
        Reply reply;
        do {
            requestId += Envelope.RESULT_PART_COUNT;
            reply = submit(requestId, now + 100, 0);
        } while (reply.code() == ResultCode.EXECUTED);
        assertThat(reply.code()).isEqualTo(ResultCode.RESULT_STORE_FULL);
        assertThat(engine.getMemoryUsage().mutableBytes())
                .isBetween(CAPACITY_BYTES * 15L / 16, CAPACITY_BYTES * 3L / 2);
        assertThat(submit(0, now + 100, 0)).isEqualTo(createExecuted(1));
        now += 1000;
        assertThat(submit(requestId, now + 100, 0).code()).isEqualTo(ResultCode.EXECUTED);
    }

    @Test
    void keepsEveryResultUnderMixedDeadlinesAndShrinksToNothing() {
        record Sent(long deadline, Reply reply) {}
        SplittableRandom random = new SplittableRandom(1);
        List<Sent> sent = new ArrayList<>();
        for (int requestId = 0; requestId < 100_000; requestId++, now++) {
            long deadline = now + (random.nextInt(20) == 0 ? 20_000 : 500);
            assertThat(submit(requestId, deadline, 0)).isEqualTo(createExecuted(requestId + 1));
            sent.add(new Sent(deadline, createExecuted(requestId + 1)));
            int retriedId = Math.max(0, requestId - random.nextInt(random.nextBoolean() ? 1000 : 40_000));
            Sent first = sent.get(retriedId);
            assertThat(submit(retriedId, first.deadline(), 0))
                    .isEqualTo(now <= first.deadline() ? first.reply() : new Reply(ResultCode.DEADLINE_EXCEEDED, 0));
        }
        engine.sweepAll(now + 20_000);
        assertThat(engine.getSegmentCount()).isZero();
    }

    private static Reply createExecuted(int executionNumber) {
        return new Reply(ResultCode.EXECUTED, executionNumber);
    }

    private Reply submit(long requestId, long deadline, int body) {
        ByteWriter request = new ByteWriter();
        int offset = Envelope.begin(request, 1);
        Envelope.writeKey(request, SEGMENT_KEY, 0);
        Envelope.writeCommandFields(request, offset, 0, requestId, deadline);
        Envelope.end(request.writeInt(body), offset);
        ByteWriter result = new ByteWriter();
        engine.executeCommand(request.getArray(), offset, now, result);
        ByteReader reader = new ByteReader(result.finish());
        ResultCode code = ResultCode.read(reader);
        Reply reply = new Reply(code, code == ResultCode.EXECUTED ? reader.readInt() : 0);
        reader.requireEnd();
        return reply;
    }
}
