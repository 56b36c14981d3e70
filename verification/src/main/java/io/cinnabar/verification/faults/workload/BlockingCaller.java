package io.cinnabar.verification.faults.workload;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Makes one call at a time, and repeats it until it has a result. Confined to one thread, which need not be the session's. */
final class BlockingCaller {
    /** The most {@code STALE_REFERENCE} steps to follow; far more than a booking of the workload needs. */
    private static final int MAX_STEP_COUNT = 8;

    /** Has its result kept for one request timeout after its deadline, where the client would ask for over a minute. */
    private record ShortLivedCommand<T>(Operation<T> command) implements Operation<T> {
        @Override
        public boolean isCommand() {
            return true;
        }

        @Override
        public boolean canGrowState() {
            return command.canGrowState();
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            long field = Deadlines.pack(Deadlines.getDeadline(deadline), Session.REQUEST_TIMEOUT.toMillis());
            command.encode(writer, requestIdHigh, requestIdLow, field);
        }

        @Override
        public T decodeResult(ByteReader reader) {
            return command.decodeResult(reader);
        }
    }

    private final Session session;
    private final SplittableRandom random;

    BlockingCaller(Session session, SplittableRandom random) {
        this.session = session;
        this.random = random;
    }

    /** Executes the command exactly once. */
    <T> Result<T> execute(Command<T> command) {
        UUID requestId = createRequestId();
        return waitForResult(command, () -> session.client.submit(command, requestId, CommandRetrier.RETENTION));
    }

    /** Returns a call whose result is kept for less than two request timeouts, and which can be made again. */
    <T> Supplier<T> createShortLivedCall(Operation<T> command) {
        UUID requestId = createRequestId();
        Operation<T> shortLived = new ShortLivedCommand<>(command);
        return () -> waitForResult(
                command, () -> session.client.submit(shortLived, requestId, Session.REQUEST_TIMEOUT.dividedBy(2)));
    }

    /** Reads from a random replica. */
    <T> Result<T> read(Query<T> query) {
        return waitForResult(query, () -> session.client.submitTo(session.drawMemberId(random), query));
    }

    <T> Result<T> readFrom(int replicaId, Query<T> query) {
        return waitForResult(query, () -> session.client.submitTo(replicaId, query));
    }

    /** Makes {@code call} with {@code reference}, and again with the reference in each {@code STALE_REFERENCE}. */
    <T> Result<T> followReference(BookingReference reference, Function<BookingReference, Result<T>> call) {
        Result<T> result = call.apply(reference);
        for (int stepCount = 0; stepCount < MAX_STEP_COUNT && isStale(result); stepCount++) {
            session.findings.incrementCounter("references_followed");
            result = call.apply(Objects.requireNonNull(result.getRejection().currentReference()));
        }
        return result;
    }

    private static boolean isStale(Result<?> result) {
        return !result.isAccepted() && result.getRejection().cause() == Rejection.Cause.STALE_REFERENCE;
    }

    private UUID createRequestId() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    private <T> T waitForResult(Operation<T> operation, Supplier<CompletableFuture<T>> request) {
        return Polling.waitForResult(operation.getClass().getSimpleName() + " has a result", () -> {
            if (session.isClosed()) {
                throw new CancellationException("the session is closed");
            }
            return request.get();
        });
    }
}
