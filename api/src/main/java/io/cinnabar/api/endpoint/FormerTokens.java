package io.cinnabar.api.endpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.replica.request.RequestHandler;
import io.cinnabar.transport.security.ServerSecurity;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Whether a cluster without TLS has the state of one with tokens, so that keys still belong to their names. From format version 8
 * the replicated state decides that, and the file that a restore leaves only sets it there. Thread-safe.
 */
final class FormerTokens {
    /** Selects the partition that has the flag, so it cannot change. It never has a stored result. */
    private static final UUID REQUEST_ID = new UUID(0x4B45_5953_544F_4B4EL, 0);

    private record FlagCommand(boolean setsFlag) implements Operation<Boolean> {
        @Override
        public boolean isCommand() {
            return true;
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = writer.getLength();
            StoredKeys.createPlaceholder(setsFlag ? 1 : 0).encode(writer, requestIdHigh, requestIdLow, deadline);
            writer.getArray()[Envelope.getCommandBodyOffset(writer.getArray(), offset) + KeyedCommand.MODE_OFFSET] =
                    KeyedCommand.FORMER_TOKENS;
        }

        @Override
        public Boolean decodeResult(ByteReader reader) {
            return reader.readBoolean();
        }
    }

    private final OperationSubmitter submitter;
    private final RequestHandler handler;
    private final boolean isTlsEnabled;
    private final AtomicBoolean needsPublication;
    private volatile boolean isSet;
    private volatile boolean wasRead;

    FormerTokens(OperationSubmitter submitter, RequestHandler handler, ServerSecurity security) {
        this.submitter = submitter;
        this.handler = handler;
        isTlsEnabled = security.isTlsEnabled();
        isSet = security.hasFormerTokens();
        needsPublication = new AtomicBoolean(isSet);
    }

    /** Stores the flag of this replica's file in the state. Call it periodically, on an event loop. */
    void publishFlag() {
        if (handler.isServing() && hasReplicatedFlag() && needsPublication.getAndSet(false)) {
            var _ = submitter
                    .submit(new FlagCommand(true), REQUEST_ID)
                    .whenComplete((isStored, failure) -> needsPublication.set(failure != null || !isStored));
        }
    }

    /** Another replica can set the flag later, so its absence is cached only for requests without a token, which it cannot rescope. */
    CompletableFuture<Boolean> readFlag(boolean hasToken) {
        if (isSet) {
            publishFlag();
        }
        if (isSet || isTlsEnabled || (wasRead && !hasToken)) {
            return completedFuture(isSet);
        }
        if (!hasReplicatedFlag()) {
            return completedFuture(false);
        }
        return submitter.submit(new FlagCommand(false), REQUEST_ID).thenApply(isStored -> {
            if (isStored) {
                isSet = true;
            }
            wasRead = true;
            return isStored;
        });
    }

    private boolean hasReplicatedFlag() {
        return handler.getClusterVersion() >= FormatVersion.V8;
    }
}
