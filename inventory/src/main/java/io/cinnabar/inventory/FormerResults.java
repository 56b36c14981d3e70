package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.deduplication.IdOrigin;
import io.cinnabar.engine.deduplication.ResultStore;
import io.cinnabar.engine.deduplication.StoredResult;
import io.cinnabar.inventory.state.Rules;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.CommandFingerprints;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/**
 * Finds the result of a request that release 0.1 sent without a {@link KeyedCommand}, and so stored under its first
 * departure. Only entries up to format version 6 use it. Each method takes the wrapped command and its context.
 */
final class FormerResults {
    private static final Cause[] CAUSES = Cause.values();

    private final ResultStore results = new ResultStore();
    private final ReceiptDescriber describer;

    FormerResults(ReceiptDescriber describer) {
        this.describer = describer;
    }

    /** Ignores {@code DEFINITION_CHANGED}, which the front end could not resolve once that definition is restored. */
    @Nullable
    StoredResult findResult(byte[] array, int offset, ExecutionContext context) {
        StoredResult stored =
                results.findResult(context.getSharedSegment(0), array, offset, IdOrigin.UNKNOWN, context.getLogTime());
        if (stored == null) {
            return null;
        }
        ByteReader result = new ByteReader(stored.result());
        boolean isTransient = !result.readBoolean() && result.readEnum(CAUSES) == Cause.DEFINITION_CHANGED;
        return isTransient ? null : stored;
    }

    /** Returns whether the command is that of a probe, and carries the fingerprint that it has with its details. */
    static boolean carriesFingerprint(byte[] array, int offset, ExecutionContext context) {
        return Rules.forEntry(context).hasAcceptanceMarkers()
                && (Envelope.getDeadline(array, offset) & KeyedCommand.FORMER_FINGERPRINT_FLAG) != 0;
    }

    static boolean hasEqualFingerprint(byte[] array, int offset, ExecutionContext context, StoredResult stored) {
        int fingerprint = carriesFingerprint(array, offset, context)
                ? (int) Envelope.getDeadline(array, offset)
                : CommandFingerprints.computeFingerprint(array, offset);
        return stored.fingerprint() == fingerprint;
    }

    /**
     * Returns whether {@code stored} is a valid answer. Any seller can store a result with an equal 32-bit fingerprint, so
     * its shape is checked too, and no receipt confirms an erasure.
     */
    boolean canAnswer(byte[] array, int offset, ExecutionContext context, StoredResult stored) {
        if (!hasEqualFingerprint(array, offset, context, stored)) {
            return false;
        }
        ByteReader result = new ByteReader(stored.result());
        if (!result.readBoolean()) {
            return true;
        }
        if (!describer.wrap(array, offset, context)) {
            return result.getRemaining() == Byte.BYTES;
        }
        return !describer.getRequest().opcode.isAdministrative() && describer.canDescribe(result, context);
    }
}
