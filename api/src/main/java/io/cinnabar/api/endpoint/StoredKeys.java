package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Rejection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/** Tests and reserves request ids in the replicated state, without a command on the inventory. */
final class StoredKeys {
    /** Takes no effect, and is answered only from a stored result or a used booking id. */
    private record Lookup(KeyedCommand<?> command) implements Operation<Boolean> {
        @Override
        public boolean isCommand() {
            return true;
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            command.encode(writer, requestIdHigh, requestIdLow, Envelope.LOOKUP_ONLY);
        }

        @Override
        public Boolean decodeResult(ByteReader reader) {
            return true;
        }
    }

    private final OperationSubmitter submitter;

    StoredKeys(OperationSubmitter submitter) {
        this.submitter = submitter;
    }

    /** Returns whether {@code requestId} has a result, or was the id of a booking on one of {@code departures}. */
    CompletableFuture<Boolean> isUsed(UUID requestId, List<DepartureId> departures) {
        List<LineRequest> lines = departures.stream()
                .<LineRequest>map(departure -> new LineRequest.BestAvailable(departure, 0, 1, 0, 1))
                .toList();
        KeyedCommand<?> command = lines.isEmpty()
                ? createPlaceholder(0)
                : KeyedCommand.Request.forBooking(BookingId.from(requestId), 0, false)
                        .createExecution(new Command.Hold(BookingId.from(requestId), lines));
        return submitter.submit(new Lookup(command), requestId).exceptionallyCompose(failure -> {
            boolean isStored = ProblemException.hasType(failure, ProblemType.IDEMPOTENCY_KEY_REUSED);
            return isStored || isLookupMiss(failure)
                    ? CompletableFuture.completedFuture(isStored)
                    : CompletableFuture.failedFuture(failure);
        });
    }

    /** Returns whether {@code failure} of a lookup means that it found nothing. An expired key has no record in any scope. */
    static boolean isLookupMiss(Throwable failure) {
        return ProblemException.hasType(failure, ProblemType.DEADLINE_EXCEEDED)
                || ProblemException.hasType(failure, ProblemType.MEMORY_FULL)
                || ProblemException.hasType(failure, ProblemType.KEY_EXPIRED);
    }

    /** Binds {@code requestId} to {@code commands}, or fails with {@link ProblemType#IDEMPOTENCY_KEY_REUSED}. */
    CompletableFuture<?> reserveId(UUID requestId, List<? extends Command<?>> commands) {
        ByteWriter encoded = new ByteWriter();
        commands.forEach(command -> command.encode(encoded, 0, 0, 0));
        CRC32C checksum = new CRC32C();
        checksum.update(encoded.getArray(), 0, encoded.getLength());
        return submitter.submit(createPlaceholder((int) checksum.getValue()), requestId);
    }

    /** A rejection is the only result that a front end can store by itself. No caller sees this one. */
    static KeyedCommand<?> createPlaceholder(int fingerprint) {
        return KeyedCommand.Request.forDeparture(fingerprint, true)
                .createRejection(new Rejection(Rejection.Cause.DEPARTURE_NOT_FOUND, Rejection.NO_LINE, null, 0), "");
    }
}
