package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.client.RouterFixture.SentFrame;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.InvalidRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Retry decisions, with a fake clock and network. */
final class RouterTests {
    private final RouterFixture fixture = new RouterFixture();

    @Test
    void refusedCommandMovesAtOnceWithTheSameBytes() {
        CompletableFuture<String> future = fixture.submit(true);
        SentFrame first = fixture.takeRequest();
        fixture.passMillis(100);
        fixture.refuse(first, Refusal.NO_LEADER);

        SentFrame second = fixture.takeRequest();
        assertThat(second.endpoint()).isNotSameAs(first.endpoint());
        assertThat(second.payload()).isEqualTo(first.payload());
        fixture.answer(second, ResultCode.EXECUTED);
        assertThat(future).isCompletedWithValue(RouterFixture.RESULT);
    }

    @Test
    void deadlineFollowsLogTimeWhileIdle() {
        fixture.passMillis(60_000);
        fixture.submit(true);
        assertThat(Envelope.getDeadline(fixture.takeRequest().payload(), 0)).isEqualTo(RouterFixture.LOG_TIME + 70_000);
    }

    @Test
    void silenceStartsASecondAttemptAndTheFirstMayStillAnswer() {
        CompletableFuture<String> future = fixture.submit(true);
        SentFrame first = fixture.takeRequest();
        fixture.passMillis(299);
        assertThat(fixture.requests).isEmpty();
        fixture.passMillis(1);
        SentFrame second = fixture.takeRequest();
        assertThat(second.endpoint()).isNotSameAs(first.endpoint());

        fixture.answer(first, ResultCode.EXECUTED);
        fixture.answer(second, ResultCode.DEADLINE_EXCEEDED);
        assertThat(future).isCompletedWithValue(RouterFixture.RESULT);
    }

    @Test
    void responseThatKeepsArrivingKeepsItsConnection() {
        CompletableFuture<String> future = fixture.submit(false);
        SentFrame first = fixture.takeRequest();
        fixture.passMillis(600);
        fixture.requests.clear();
        assertThat(first.endpoint().state).isEqualTo(Endpoint.State.PINGED);

        for (int step = 0; step < 40; step++) {
            fixture.receivePartialFrame(first.endpoint());
            fixture.passMillis(200);
        }

        assertThat(fixture.disconnected).doesNotContain(first.endpoint());
        fixture.answer(first, ResultCode.EXECUTED);
        assertThat(future).isCompletedWithValue(RouterFixture.RESULT);
    }

    @Test
    void largeRequestGetsLongerOnALaterConnection() {
        CompletableFuture<String> future = fixture.submitLargeCommand();
        Endpoint endpoint = fixture.takeRequest().endpoint();
        fixture.passMillis(2000);
        fixture.closeConnection(endpoint);
        fixture.passMillis(300);
        fixture.requests.clear();
        fixture.recoverEndpoints();

        fixture.passMillis(7500);

        assertThat(fixture.disconnected).doesNotContain(endpoint);
        SentFrame resent = fixture.requests.stream()
                .filter(request -> request.endpoint() == endpoint)
                .findFirst()
                .orElseThrow();
        fixture.answer(resent, ResultCode.EXECUTED);
        assertThat(future).isCompletedWithValue(RouterFixture.RESULT);
    }

    @Test
    void partialResponsePostponesTheSecondAttempt() {
        fixture.submit(false);
        SentFrame first = fixture.takeRequest();
        fixture.passMillis(200);

        fixture.receivePartialFrame(first.endpoint());

        fixture.passMillis(299);
        assertThat(fixture.requests).isEmpty();
        fixture.passMillis(1);
        assertThat(fixture.requests).hasSize(1);
    }

    @Test
    void attemptTimeoutGrowsWithLatency() {
        for (int index = 0; index < 30; index++) {
            fixture.submit(true);
            fixture.passMillis(250);
            fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        }
        fixture.submit(true);
        fixture.passMillis(450);
        assertThat(fixture.requests).hasSize(1);
    }

    @Test
    void silentReplicaGetsNoRequestsAndIsDisconnectedIfItIgnoresThePing() {
        fixture.submit(true);
        Endpoint silent = fixture.takeRequest().endpoint();
        fixture.passMillis(300);
        for (int index = 0; index < 60; index++) {
            SentFrame request = fixture.takeRequest();
            assertThat(request.endpoint()).isNotSameAs(silent);
            fixture.answer(request, ResultCode.EXECUTED);
            fixture.passMillis(100);
            fixture.submit(true);
        }
        assertThat(fixture.disconnected).containsExactly(silent);
    }

    @ParameterizedTest
    @EnumSource(
            value = ResultCode.class,
            mode = EnumSource.Mode.EXCLUDE,
            names = {"EXECUTED", "ID_EXPIRED"})
    void refusalByTheLogIsNotAppliedOnlyIfEveryEarlierAttemptWasRefused(ResultCode code) {
        CompletableFuture<String> certain = fixture.submit(true);
        fixture.refuse(fixture.takeRequest(), Refusal.OVERLOADED);
        fixture.answer(fixture.takeRequest(), code);
        assertFailure(certain, Reason.valueOf(code.name()), false);

        CompletableFuture<String> uncertain = fixture.submit(true);
        fixture.closeConnection(fixture.takeRequest().endpoint());
        fixture.answer(fixture.takeRequest(), code);
        assertFailure(uncertain, Reason.valueOf(code.name()), true);
    }

    @Test
    void anExpiredIdHasAnUnknownOutcomeOnItsFirstAttempt() {
        CompletableFuture<String> command = fixture.submit(true);
        fixture.answer(fixture.takeRequest(), ResultCode.ID_EXPIRED);
        assertFailure(command, Reason.ID_EXPIRED, true);
    }

    @ParameterizedTest
    @EnumSource(names = {"RECOVERING", "OUTCOME_UNKNOWN"})
    void timeoutIsUnknownOnlyForACommandThatMayBeInTheLog(Refusal firstRefusal) {
        CompletableFuture<String> command = fixture.submit(true);
        CompletableFuture<String> read = fixture.submit(false);
        List.of(fixture.takeRequest(), fixture.takeRequest()).forEach(request -> fixture.refuse(request, firstRefusal));
        while (!fixture.requests.isEmpty()) {
            fixture.refuse(fixture.takeRequest(), Refusal.NO_LEADER);
        }
        fixture.passMillis(10_000);
        assertFailure(command, Reason.TIMEOUT, firstRefusal == Refusal.OUTCOME_UNKNOWN);
        assertFailure(read, Reason.TIMEOUT, false);
    }

    @Test
    void remainderOfAnInvalidBatchKeepsItsDeadlineAndItsUnknownAttempt() {
        CompletableFuture<String> forbidden = fixture.enqueue(true);
        CompletableFuture<String> valid = fixture.submit(true);
        SentFrame first = fixture.takeRequest();
        fixture.closeConnection(first.endpoint());
        List<InvalidRequest> invalid = List.of(new InvalidRequest(0, Refusal.FORBIDDEN, "role"));
        fixture.respond(
                fixture.takeRequest(), FrameType.INVALID, new ByteWriter().writeList(invalid, InvalidRequest::encode));
        assertFailure(forbidden, Reason.FORBIDDEN, true);

        SentFrame remainder = fixture.takeRequest();
        assertThat(first.payload()).endsWith(remainder.payload()).hasSize(2 * remainder.payload().length);
        fixture.answer(remainder, ResultCode.RESULT_STORE_FULL);
        assertFailure(valid, Reason.RESULT_STORE_FULL, true);
    }

    @Test
    void resendsOnlyTheReadsThatTheReplicaSkipped() {
        CompletableFuture<String> skipped = fixture.enqueue(false);
        CompletableFuture<String> answered = fixture.submit(false);
        ByteWriter results = new ByteWriter()
                .writeLong(RouterFixture.LOG_TIME)
                .writeInt(0)
                .writeInt(1)
                .writeEnum(ResultCode.EXECUTED);
        fixture.respond(fixture.takeRequest(), FrameType.RESULTS, results);
        assertThat(answered).isCompleted();
        assertThat(skipped).isNotDone();

        SentFrame remainder = fixture.takeRequest();
        assertThat(remainder.countRequests()).isEqualTo(1);
        fixture.answer(remainder, ResultCode.EXECUTED);
        assertThat(skipped).isCompletedWithValue(RouterFixture.RESULT);
    }

    @Test
    void aSkippedReadRepeatsAllOfAnIndivisibleBatch() {
        CompletableFuture<List<String>> future = fixture.submitTogether(2, false);
        for (int attempt = 0; attempt < 2; attempt++) {
            ByteWriter results = new ByteWriter()
                    .writeLong(RouterFixture.LOG_TIME)
                    .writeInt(1)
                    .writeEnum(ResultCode.EXECUTED)
                    .writeInt(0);
            fixture.respond(fixture.takeRequest(), FrameType.RESULTS, results);
            assertThat(fixture.requests.element().countRequests()).isEqualTo(2);
        }
        assertThat(future).isNotDone();
        fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        assertThat(future).isCompletedWithValue(List.of(RouterFixture.RESULT, RouterFixture.RESULT));
    }

    @Test
    void aLatencyProbeDoesNotSplitAnIndivisibleBatch() {
        fixture.announceLoad(1);
        for (int index = 0; index < 5000; index++) {
            CompletableFuture<List<String>> future = fixture.submitTogether(4, false);
            SentFrame frame = fixture.takeRequest();
            assertThat(frame.countRequests()).isEqualTo(4);
            fixture.passMillis(5);
            fixture.answer(frame, ResultCode.EXECUTED);
            assertThat(future).isCompleted();
        }
    }

    @Test
    void anInvalidIndivisibleBatchIsNotSent() {
        assertFailure(fixture.submitTogether(0, false), Reason.MALFORMED, false);
        assertFailure(fixture.submitTogether(257, false), Reason.MALFORMED, false);
        assertFailure(fixture.submitTogether(1, true), Reason.MALFORMED, false);
        assertThat(fixture.requests).isEmpty();
    }

    @Test
    void malformedResponseLeavesTheRequestToBeRetried() {
        CompletableFuture<String> future = fixture.submit(true);
        SentFrame first = fixture.takeRequest();
        assertThatThrownBy(() -> fixture.respond(first, FrameType.REFUSED, new ByteWriter().writeByte(200)))
                .isInstanceOf(MalformedMessageException.class);
        fixture.closeConnection(first.endpoint());
        fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        assertThat(future).isCompletedWithValue(RouterFixture.RESULT);
    }

    @Test
    void keepsRequestsBeyondTheReplicasWindowsInTheClient() {
        int windowCount = 3 * Frame.MAX_IN_FLIGHT_COUNT;
        for (int index = 0; index < windowCount; index++) {
            fixture.enqueue(true);
        }
        fixture.submit(true);
        int frameCount = fixture.requests.size();
        assertThat(fixture.requests.stream().mapToInt(SentFrame::countRequests).sum())
                .isEqualTo(windowCount);
        fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        assertThat(fixture.requests).hasSize(frameCount);
    }

    @Test
    void lastingOverloadRefusesTheExcessAtOnceButNotALaterBurst() {
        for (int index = 0; index < 4 * Frame.MAX_IN_FLIGHT_COUNT; index++) {
            fixture.enqueue(true);
        }
        fixture.submit(true);
        for (int index = 0; index < 12; index++) {
            fixture.passMillis(100);
            fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        }
        assertFailure(fixture.submit(true), Reason.BACKPRESSURE, false);

        while (!fixture.requests.isEmpty()) {
            fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
            fixture.recoverEndpoints();
        }
        for (int index = 0; index < Frame.MAX_IN_FLIGHT_COUNT; index++) {
            assertThat(fixture.enqueue(true)).isNotDone();
        }
    }

    @Test
    void outageAfterAnOverloadFailsAcceptedRequestsOnlyAtTheirTimeout() {
        CompletableFuture<String> last = null;
        for (int index = 0; index < 4 * Frame.MAX_IN_FLIGHT_COUNT; index++) {
            last = fixture.enqueue(true);
        }
        fixture.submit(true);
        for (int index = 0; index < 12; index++) {
            fixture.passMillis(100);
            fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        }
        while (!fixture.requests.isEmpty()) {
            fixture.refuse(fixture.takeRequest(), Refusal.NO_LEADER);
        }

        fixture.passMillis(8799);
        fixture.submit(true); // Any event makes the router examine the waiting batches.
        assertThat(last).isNotDone();
        fixture.passMillis(1);
        assertFailure(last, Reason.TIMEOUT, false);
    }

    @Test
    void refusalsOfPinnedReadsDoNotDelayOtherRequests() {
        for (int index = 0; index < 3; index++) {
            fixture.submitPinnedRead(1);
            fixture.refuse(fixture.takeRequest(), Refusal.OVERLOADED);
        }

        fixture.submit(true);

        assertThat(fixture.requests).hasSize(1);
    }

    @Test
    void lateResultsOfSilentReplicasDoNotLowerTheLimit() {
        for (int index = 0; index < 12; index++) {
            fixture.submit(true);
        }
        fixture.passMillis(3000);
        for (int index = 0; index < BacklogLimit.MIN_COUNT; index++) {
            fixture.enqueue(true);
        }
        fixture.submit(true);
        for (int index = 0; index < 12; index++) {
            fixture.passMillis(100);
            fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        }

        assertThat(fixture.submit(true)).isNotDone();
    }

    @Test
    void readsThatSucceedWhileNoCommandCommitsDoNotLowerTheLimit() {
        for (int index = 0; index < 12; index++) {
            fixture.submit(false);
        }
        List<SentFrame> reads = List.copyOf(fixture.requests);
        for (int index = 0; index < 4 * Frame.MAX_IN_FLIGHT_COUNT; index++) {
            fixture.enqueue(true);
        }
        fixture.submit(true);
        for (SentFrame read : reads) {
            fixture.passMillis(100);
            fixture.answer(read, ResultCode.EXECUTED);
        }

        assertThat(fixture.submit(true)).isNotDone();
    }

    @Test
    void everyCommandEndsAndNoneThatMayBeAppliedIsReportedAsNotApplied() {
        Set<String> outcomes = new HashSet<>();
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            RouterFixture run = new RouterFixture();
            CompletableFuture<String> future = run.submit(true);
            List<SentFrame> unanswered = new ArrayList<>();
            boolean mayBeApplied = false;
            while (!future.isDone()) {
                run.recoverEndpoints();
                unanswered.addAll(run.requests);
                run.requests.clear();
                int action = random.nextInt(20);
                if (unanswered.isEmpty() || action < 4) {
                    run.passMillis(random.nextInt(action == 0 ? 4000 : 200));
                    continue;
                }
                SentFrame request = unanswered.remove(random.nextInt(unanswered.size()));
                // Some runs only refuse, since a long run almost surely contains any fault that it allows.
                action = seed % 4 == 0 ? 7 : action;
                mayBeApplied |= action == 4 || action == 5;
                switch (action) {
                    case 4 -> run.closeConnection(request.endpoint());
                    case 5 -> run.refuse(request, Refusal.OUTCOME_UNKNOWN);
                    case 6 -> run.answer(request, ResultCode.DEADLINE_EXCEEDED);
                    default -> run.refuse(request, Refusal.OVERLOADED);
                }
            }
            CinnabarException failure = getFailure(future);
            mayBeApplied |= !unanswered.isEmpty() || !run.requests.isEmpty();
            assertThat(failure.isOutcomeUnknown()).as("seed=%d", seed).isEqualTo(mayBeApplied);
            outcomes.add(failure.getReason() + " " + mayBeApplied);
        }
        assertThat(outcomes)
                .containsExactlyInAnyOrder(
                        "TIMEOUT true", "TIMEOUT false", "DEADLINE_EXCEEDED true", "DEADLINE_EXCEEDED false");
    }

    private static CinnabarException getFailure(CompletableFuture<?> future) {
        assertThat(future).isCompletedExceptionally();
        return (CinnabarException) future.handle((result, failure) -> failure).join();
    }

    private static void assertFailure(CompletableFuture<?> future, Reason expectedReason, boolean isOutcomeUnknown) {
        assertThat(getFailure(future).getReason()).isEqualTo(expectedReason);
        assertThat(getFailure(future).isOutcomeUnknown()).isEqualTo(isOutcomeUnknown);
    }
}
