package io.cinnabar.verification.faults.workload;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.verification.faults.history.Promise;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Gives every command a known outcome, by repeating it under its request id. It also repeats some commands seconds after
 * their result, which must then be the same. Confined to the session's thread.
 */
final class CommandRetrier {
    /** After the retention a retry may execute again, so no attempt starts in its second half. */
    static final Duration RETENTION = Polling.PROGRESS_TIMEOUT.multipliedBy(2);

    private static final long RETRY_WINDOW_NANOS = Polling.PROGRESS_TIMEOUT.toNanos();
    private static final long REPEAT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int COMMANDS_PER_REPEAT = 20;

    private record Request(Command<Receipt> command, UUID id, long invocationNanos) {}

    private record Repeat(Request request, Result<Receipt> expectedResult) {}

    private final Session session;
    private final Deque<Repeat> repeats = new ArrayDeque<>();

    CommandRetrier(Session session) {
        this.session = session;
    }

    /** Calls {@code onOutcome} with the result, or with empty if the command was certainly not applied. */
    void submitCommand(Command<Receipt> command, Consumer<Optional<Result<?>>> onOutcome) {
        UUID requestId = new UUID(session.random.nextLong(), session.random.nextLong());
        sendAttempt(new Request(command, requestId, System.nanoTime()), true, onOutcome);
    }

    void sendDueRepeats() {
        while (!repeats.isEmpty() && getAgeNanos(repeats.getFirst().request) > REPEAT_DELAY_NANOS) {
            Repeat repeat = repeats.removeFirst();
            if (getAgeNanos(repeat.request) < RETRY_WINDOW_NANOS) {
                session.handleOutcome(sendRequest(repeat.request), result -> checkRepeat(repeat, result), _ -> {});
            }
        }
    }

    private void sendAttempt(Request request, boolean isFirstAttempt, Consumer<Optional<Result<?>>> onOutcome) {
        session.handleOutcome(
                sendRequest(request),
                result -> {
                    session.recordAcknowledgement(request.invocationNanos);
                    session.findings.incrementCounter(result.isAccepted() ? "commands_accepted" : "commands_rejected");
                    if (session.random.nextInt(COMMANDS_PER_REPEAT) == 0) {
                        repeats.add(new Repeat(request, result));
                    }
                    onOutcome.accept(Optional.of(result));
                },
                failure -> {
                    if (isFirstAttempt && !failure.isOutcomeUnknown()) {
                        session.findings.incrementCounter("commands_not_applied");
                        onOutcome.accept(Optional.empty());
                    } else if (getAgeNanos(request) < RETRY_WINDOW_NANOS) {
                        session.findings.incrementCounter("retries_of_unknown_outcome");
                        sendAttempt(request, false, onOutcome);
                    } else {
                        session.findings.reportViolation(
                                Promise.PROGRESS, "no result for %s: %s".formatted(request, failure.getMessage()));
                    }
                });
    }

    private void checkRepeat(Repeat repeat, Result<Receipt> result) {
        session.findings.incrementCounter("retries_after_result");
        if (!result.equals(repeat.expectedResult)) {
            session.findings.reportViolation(
                    Promise.RETRY_RETURNS_FIRST_RESULT, "%s returned %s".formatted(repeat, result));
        }
    }

    private CompletableFuture<Result<Receipt>> sendRequest(Request request) {
        return session.client.submit(request.command, request.id, RETENTION);
    }

    private static long getAgeNanos(Request request) {
        return System.nanoTime() - request.invocationNanos;
    }
}
