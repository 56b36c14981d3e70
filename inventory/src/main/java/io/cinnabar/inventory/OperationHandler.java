package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/**
 * All that the state machine does for one {@link Opcode}. An instance has no state, and serves every thread.
 * {@link OperationHandlers} lists them.
 */
abstract class OperationHandler {
    /**
     * Reads the fields after the opcode into {@code request}. It precedes every other method, so it runs several times.
     *
     * @throws MalformedMessageException if a field is invalid by itself
     */
    abstract void parse(Request request, ByteReader reader);

    /**
     * Runs once, before the log. It must refuse whatever could fail in any state, above all a key that lacks a part that
     * execution may touch: an exception from {@link #execute} stops every replica.
     *
     * @throws MalformedMessageException if the request is refused
     */
    abstract void validate(Request request, RequestValidator validator);

    /** Appends the accepted result and returns null, or changes nothing and returns the cause of the rejection. */
    abstract @Nullable Cause execute(Operations operations, ExecutionContext context, ByteWriter result);

    /** Returns whether a result can have passengers' details. Only a query is asked. */
    abstract boolean readsDetails(Request request);

    /** Names the memory that request {@code index} will access. Worthwhile only for frequent, random accesses. */
    void prefetch(RequestPrefetcher prefetcher, RequestGroup group, int index) {}

    /** Returns the rejection that the command would get if it had been applied before, or null. It must change nothing. */
    @Nullable
    Cause findRepeatRejection(Operations operations, ExecutionContext context) {
        return null;
    }

    /** Selects how long the command's result is kept under a caller's key. */
    KeyRetention selectRetention(Request request, boolean isAccepted) {
        return KeyRetention.REPEATABLE;
    }

    /** Returns whether the accepted result is a booking's receipt. */
    boolean hasReceipt() {
        return false;
    }
}
