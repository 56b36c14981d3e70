package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.api.connection.RequestValidator;
import io.cinnabar.api.http.Response;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.request.RequestHandler;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The cases of a retry that a real cluster cannot be made to produce at a chosen moment. */
class RetryTests {
    private static final long LOG_TIME = 1_000_000;
    private static final DepartureId DEPARTURE = new DepartureId("IC1", LocalDate.of(2040, 3, 1));

    private long logTime = LOG_TIME;
    private final List<RequestBatch> batches = new ArrayList<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final BatchingSubmitter submitter = new BatchingSubmitter(
            new RecordingHandler(),
            new RequestValidator(InventoryStateMachine.create(), new RecordingHandler()),
            tasks::add);

    @Test
    void aKeyIsRefusedOnlyWhileItsRequestIsInProgress() {
        IdempotencyKeys keys = new IdempotencyKeys(
                submitter::submit, () -> FormatVersion.CURRENT, _ -> CompletableFuture.completedFuture(false));
        UUID requestId = UUID.randomUUID();
        CompletableFuture<Response> first = new CompletableFuture<>();
        keys.runExclusively(requestId, () -> first);
        assertThatThrownBy(() -> keys.runExclusively(requestId, CompletableFuture::new))
                .hasMessageEndingWith("request-in-progress");
        first.completeExceptionally(new IllegalStateException());
        assertThat(keys.runExclusively(requestId, CompletableFuture::new)).isNotDone();
    }

    @Test
    void aKeyedCommandIsKeptForTenMinutesAndReportsAnUnknownOutcome() {
        CompletableFuture<?> result = submitter.submit(new Command.RetireDeparture(DEPARTURE), UUID.randomUUID());
        runTasks();
        long field = Envelope.getDeadline(batches.getFirst().envelopes(), 0);
        assertThat(Deadlines.getRetentionEnd(field) - LOG_TIME)
                .as("covers the deadline of a repeat after ten minutes")
                .isBetween(
                        Duration.ofMinutes(10).toMillis() + Deadlines.getDeadline(field) - LOG_TIME,
                        Duration.ofMinutes(11).toMillis());
        batches.getFirst().callback().onRefused(Refusal.OUTCOME_UNKNOWN);
        runTasks();
        assertThat(result.exceptionNow()).hasMessageEndingWith("outcome-unknown");
    }

    @Test
    void aDeadlineFromAnOutdatedLogTimeIsCorrected() {
        CompletableFuture<?> result = submitter.submit(new Command.RetireDeparture(DEPARTURE), null);
        runTasks();
        logTime += Duration.ofHours(1).toMillis();
        batches.getFirst().callback().onResults(target -> target.writeInt(1).writeEnum(ResultCode.DEADLINE_EXCEEDED));
        runTasks();
        assertThat(result).isNotDone();
        assertThat(Envelope.getDeadline(batches.getLast().envelopes(), 0)).isGreaterThan(logTime);
    }

    @Test
    void readsShareABatchAndASkippedOneIsSentAgain() {
        CompletableFuture<?> result = submitter.submit(new Query.GetDeparture(DEPARTURE), null);
        submitter.submit(new Query.GetDeparture(DEPARTURE), null);
        runTasks();
        batches.getFirst().callback().onResults(target -> target.writeInt(0).writeInt(0));
        runTasks();
        assertThat(batches).extracting(RequestBatch::count).containsExactly(2, 2);
        assertThat(result).isNotDone();
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private final class RecordingHandler implements RequestHandler {
        @Override
        public void submit(RequestBatch batch) {
            batches.add(batch);
        }

        @Override
        public void administer(AdminRequest request, Consumer<ReplicaStatus> callback) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isServing() {
            return true;
        }

        @Override
        public boolean isLogRateHigh() {
            return false;
        }

        @Override
        public boolean isLeader() {
            return false;
        }

        @Override
        public long getLogTime() {
            return logTime;
        }
    }
}
