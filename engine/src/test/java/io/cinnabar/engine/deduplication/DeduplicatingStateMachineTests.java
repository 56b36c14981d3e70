package io.cinnabar.engine.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DeduplicatingStateMachineTests {
    private static final int CAPACITY_BYTES = 2 << 20;
    private static final int ADMINISTRATIVE_BODY = -1;

    /** Replies with the number of executions so far, so a second execution shows, and as many zeros as the body says. */
    private static final class ExecutionCounter implements StateMachine {
        private int executionCount;

        @Override
        public void validate(byte[] array, int offset, boolean isCommand) {}

        @Override
        public boolean isAdministrative(byte[] array, int offset) {
            return getBody(array, offset) == ADMINISTRATIVE_BODY;
        }

        @Override
        public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {}

        @Override
        public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            result.writeInt(++executionCount).writeBytes(new byte[Math.max(0, getBody(array, offset))]);
        }
    }

    private record Reply(ResultCode code, int executionNumber) {}

    private final SynchronousEngine engine = createEngine();
    private long key = 7;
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
    void extraRetentionKeepsTheResultButDoesNotDelayTheDeadline() {
        long field = Deadlines.pack(now + 100, 20_000);
        assertThat(submit(1, field, 0)).isEqualTo(createExecuted(1));
        now += 20_100;
        engine.sweepAll(now);
        assertThat(submit(2, field, 0).code()).isEqualTo(ResultCode.DEADLINE_EXCEEDED);
        assertThat(submit(1, now, 0)).isEqualTo(createExecuted(1));
        now++;
        assertThat(submit(1, now, 0)).isEqualTo(createExecuted(2));
        assertThat(submit(2, Deadlines.pack(now, Deadlines.MAX_EXTRA_RETENTION_MILLIS + 1), 0)
                        .code())
                .isEqualTo(ResultCode.DEADLINE_TOO_FAR);
    }

    @Test
    void lookupWithADeadlineExtendsTheRetentionAndExecutesNothing() {
        long lookup = Deadlines.toLookup(Deadlines.pack(now + 500, 1_000));
        assertThat(submit(1, lookup, 0).code()).isEqualTo(ResultCode.DEADLINE_EXCEEDED);
        submit(1, now + 100, 0);
        assertThat(submit(1, lookup, 0)).isEqualTo(createExecuted(1));
        now += 1_500;
        assertThat(submit(1, now, 0)).isEqualTo(createExecuted(1));
    }

    @Test
    void thirdFormatVersionReadsTheWholeFieldAsTheDeadline() {
        engine.setFormatVersion(FormatVersion.V3);
        assertThat(submit(1, Deadlines.pack(now, 1_000), 0).code()).isEqualTo(ResultCode.DEADLINE_TOO_FAR);
        assertThat(submit(1, Deadlines.toLookup(now), 0).code()).isEqualTo(ResultCode.DEADLINE_TOO_FAR);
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
    void fullStoreAnswersRetriesAndAcceptsAgainAfterDeadlines() {
        submit(0, now + ResultCode.MAX_DEADLINE_MILLIS, 0);
        long requestId = 0;
        Reply reply;
        do {
            requestId++;
            reply = submit(requestId, now + 100, 0);
        } while (reply.code() == ResultCode.EXECUTED);
        assertThat(reply.code()).isEqualTo(ResultCode.RESULT_STORE_FULL);
        assertThat(engine.getMemoryUsage().mutableBytes())
                .isBetween(CAPACITY_BYTES * 15L / 16, CAPACITY_BYTES * 3L / 2);
        assertThat(submit(0, now + 100, 0)).isEqualTo(createExecuted(1));
        assertThat(submit(-1, now + 100, ADMINISTRATIVE_BODY).code()).isEqualTo(ResultCode.EXECUTED);
        now += 2000;
        assertThat(submit(requestId, now + 100, 0).code()).isEqualTo(ResultCode.EXECUTED);
    }

    @Test
    void keepsEveryResultUnderMixedDeadlinesAndShrinksToNothing() {
        record Sent(long deadline, Reply reply) {}
        SplittableRandom random = new SplittableRandom(1);
        List<Sent> sent = new ArrayList<>();
        engine.sweepAll(now);
        long emptyIndexBytes = engine.getMemoryUsage().indexBytes();
        for (int requestId = 0; requestId < 100_000; requestId++, now++) {
            long deadline = now + (random.nextInt(20) == 0 ? 20_000 : 500);
            assertThat(submit(requestId, deadline, 0)).isEqualTo(createExecuted(requestId + 1));
            sent.add(new Sent(deadline, createExecuted(requestId + 1)));
            int retriedId = Math.max(0, requestId - random.nextInt(random.nextBoolean() ? 1000 : 40_000));
            Sent first = sent.get(retriedId);
            assertThat(submit(retriedId, first.deadline(), 0))
                    .isEqualTo(now <= first.deadline() ? first.reply() : new Reply(ResultCode.DEADLINE_EXCEEDED, 0));
        }
        engine.sweepAll(now + 22_000);
        assertThat(engine.getMemoryUsage().mutableBytes()).isLessThan(1024);
        assertThat(engine.getMemoryUsage().indexBytes()).isLessThanOrEqualTo(emptyIndexBytes);
    }

    @Test
    void resultBelongsToTheRequestIdTogetherWithTheFirstKey() {
        assertThat(submit(1, now + 100, 0)).isEqualTo(createExecuted(1));
        key += Partition.COUNT;
        assertThat(submit(1, now + 100, 0)).isEqualTo(createExecuted(2));
    }

    @Test
    void lookupNeitherExecutesNorExtendsTheRetention() {
        assertThat(submit(1, Envelope.LOOKUP_ONLY, 0).code()).isEqualTo(ResultCode.DEADLINE_EXCEEDED);
        submit(1, now + 100, 0);
        assertThat(submit(1, Envelope.LOOKUP_ONLY, 0)).isEqualTo(createExecuted(1));
        now += 101;
        assertThat(submit(1, Envelope.LOOKUP_ONLY, 0).code()).isEqualTo(ResultCode.DEADLINE_EXCEEDED);
    }

    @Test
    void lookupsFreeExpiredResultsWithoutASweep() {
        for (int requestId = 0; requestId < 40_000; requestId++) {
            submit(requestId, now + 60_000, 0);
        }
        long fullBytes = engine.getMemoryUsage().mutableBytes();
        now += 62_000;

        submit(0, Envelope.LOOKUP_ONLY, 0);
        assertThat(engine.getMemoryUsage().mutableBytes()).isBetween(fullBytes - 8192, fullBytes - 1);
        for (int count = 0; count < 500; count++) {
            submit(0, Envelope.LOOKUP_ONLY, 0);
        }
        assertThat(engine.getMemoryUsage().mutableBytes()).isLessThan(4096);
    }

    /** Retries extend retentions, so records move, while the index grows, shrinks and is lost. */
    @Test
    void matchesAModelAndStoresTheSameBytesWithAnyIndex() {
        record Kept(long retentionEnd, Reply reply) {}
        Map<Integer, Kept> model = new HashMap<>();
        SplittableRandom random = new SplittableRandom(2);
        int executionCount = 0;
        try (SynchronousEngine reloading = createEngine()) {
            for (int step = 0; step < 200_000; step++) {
                now += step % 20_000 == 0 ? 40_000 : random.nextInt(3);
                int requestId = random.nextInt(1 + step % 20_000);
                int body = requestId % 2_000 == 0
                        ? DeduplicatingStateMachine.MAX_RESULT_LENGTH - Integer.BYTES
                        : requestId % 50;
                long deadline = now + random.nextInt(random.nextInt(10) == 0 ? 100_000 : 5_000);
                Kept kept = model.get(requestId);
                if (kept == null || kept.retentionEnd() < now) {
                    kept = new Kept(deadline, createExecuted(++executionCount));
                }
                model.put(requestId, new Kept(Math.max(deadline, kept.retentionEnd()), kept.reply()));
                assertThat(submit(engine, requestId, deadline, body)).isEqualTo(kept.reply());
                assertThat(submit(reloading, requestId, deadline, body)).isEqualTo(kept.reply());
                if (random.nextInt(3_000) == 0) {
                    engine.sweep(Partition.getNumber(key), now);
                    reloading.sweep(Partition.getNumber(key), now);
                }
                if (random.nextInt(5_000) == 0) {
                    try (Snapshot snapshot = engine.openSnapshot()) {
                        assertThat(reloading.computeDigest()).isEqualTo(snapshot.getDigest());
                        int number = Partition.getNumber(key);
                        reloading.getState().getPartition(number).load(snapshot.getVersion(number));
                    }
                }
            }
        }
    }

    @Test
    void listedResultsAnswerRetriesInAFreshImage() {
        submit(1, now + 100, 0);
        submit(2, now + 5_000, 3);
        now += 101;
        List<StoredResult> listed = new ArrayList<>();
        ResultStore.forEachResult(engine.getState().getSharedSegment(Partition.getNumber(key)), now, listed::add);

        assertThat(listed).hasSize(1);
        try (SynchronousEngine fresh = createEngine()) {
            new ResultStore()
                    .insert(fresh.getState().getSharedSegment(Partition.getNumber(key)), listed.getFirst(), now);
            assertThat(submit(fresh, 2, Envelope.LOOKUP_ONLY, 3)).isEqualTo(createExecuted(2));
        }
    }

    @Test
    void policyKeepsAResultForThirtyDaysAndSeesOnlyLongLivedBytes() {
        long retentionMillis = Duration.ofDays(30).toMillis();
        List<Integer> seenBytes = new ArrayList<>();
        ResultPolicy policy = new ResultPolicy() {
            @Override
            public long getRetentionEnd(byte[] array, int offset, long logTime, int longLivedBytes) {
                seenBytes.add(longLivedBytes);
                return getBody(array, offset) == 0 ? Envelope.getDeadline(array, offset) : logTime + retentionMillis;
            }
        };
        try (SynchronousEngine keyed =
                new SynchronousEngine(new DeduplicatingStateMachine(new ExecutionCounter(), policy))) {
            submit(keyed, 1, now, 0);
            submit(keyed, 2, now, 1);
            now += retentionMillis;
            keyed.sweepAll(now);
            assertThat(submit(keyed, 2, now, 1)).isEqualTo(createExecuted(2));
            submit(keyed, 3, now, 0);
            now += 2_000;
            assertThat(submit(keyed, 2, now, 1)).isEqualTo(createExecuted(4));
        }
        assertThat(seenBytes).containsExactly(0, 0, ResultRecords.HEADER_BYTES + Integer.BYTES + 1, 0);
    }

    @Test
    void aRetailerFillsOnlyItsShareOfAPartitionUntilItsResultsExpire() {
        engine.setCallerName(CallerNames.formatRetailer("greedy", 0).getBytes(StandardCharsets.US_ASCII));
        int storedCount = 0;
        while (submit(storedCount, now + 60_000, 1000).code() == ResultCode.EXECUTED) {
            storedCount++;
        }

        assertThat(storedCount * 1000).isBetween(CAPACITY_BYTES / 5, CAPACITY_BYTES / 4);
        assertThat(submit(0, now + 60_000, 1000)).isEqualTo(createExecuted(1));
        engine.setCallerName(CallerNames.formatRetailer("modest", 0).getBytes(StandardCharsets.US_ASCII));
        assertThat(submit(0, now + 60_000, 1000).code()).isEqualTo(ResultCode.EXECUTED);
        engine.sweepAll(now);
        assertThat(engine.getState().getRetailerUsage().getBytesByNameHash().values())
                .containsExactlyInAnyOrder(1040L, 1040L * storedCount);
        now += 120_000;
        engine.sweepAll(now);
        assertThat(engine.getState().getSharedSegment(Partition.getNumber(key)).getRoot())
                .isEqualTo(Image.NULL);
    }

    private static SynchronousEngine createEngine() {
        return new SynchronousEngine(
                new DeduplicatingStateMachine(new ExecutionCounter(), ResultPolicy.DEFAULT, CAPACITY_BYTES));
    }

    private static int getBody(byte[] array, int offset) {
        return Bytes.getInt(array, Envelope.getCommandBodyOffset(array, offset));
    }

    private static Reply createExecuted(int executionNumber) {
        return new Reply(ResultCode.EXECUTED, executionNumber);
    }

    private Reply submit(long requestId, long deadline, int body) {
        return submit(engine, requestId, deadline, body);
    }

    private Reply submit(SynchronousEngine target, long requestId, long deadline, int body) {
        ByteWriter request = new ByteWriter();
        int offset = Envelope.begin(request, 1);
        Envelope.writeKey(request, key, 0);
        Envelope.writeCommandFields(request, offset, 0, requestId, deadline);
        Envelope.end(request.writeInt(body), offset);
        ByteWriter result = new ByteWriter();
        target.executeCommand(request.getArray(), offset, now, result);
        ByteReader reader = new ByteReader(result.toByteArray());
        ResultCode code = ResultCode.read(reader);
        Reply reply = new Reply(code, code == ResultCode.EXECUTED ? reader.readInt() : 0);
        assertThat(result.getLength()).isEqualTo(code == ResultCode.EXECUTED ? 5 + Math.max(0, body) : 1);
        return reply;
    }
}
