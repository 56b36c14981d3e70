package io.cinnabar.api.connection;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.ArchiveRead;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.InvalidRequest;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.replica.maintenance.MemoryPressure;
import io.cinnabar.replica.request.RequestHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps out of the log whatever could not execute, is not permitted or finds no memory. One instance per thread. */
public final class RequestValidator {
    public static final String RETAIL_VERSION_MESSAGE = "role=RETAIL needs `cinnabar upgrade finalize`";

    private static final int MAX_MESSAGE_LENGTH = 256;

    private final StateMachine stateMachine;
    private final RequestHandler handler;

    public RequestValidator(StateMachine stateMachine, RequestHandler handler) {
        this.stateMachine = stateMachine;
        this.handler = handler;
    }

    /**
     * Returns the number of envelopes in a frame's payload.
     *
     * @throws MalformedMessageException if their lengths do not add up, or there are none or too many
     */
    public static int countEnvelopes(byte[] envelopes, boolean isCommand) {
        int count = 0;
        for (int offset = 0; offset < envelopes.length; count++) {
            int remaining = envelopes.length - offset;
            int length = remaining < Integer.BYTES ? 0 : Envelope.getLength(envelopes, offset);
            if (length < Integer.BYTES || length > remaining) {
                throw new MalformedMessageException("envelope length=%d at offset=%d does not fit in remaining=%d"
                        .formatted(length, offset, remaining));
            }
            offset += length;
        }
        int maxCount = isCommand ? Frame.MAX_COMMAND_COUNT : Frame.MAX_READ_COUNT;
        if (count < 1 || count > maxCount) {
            throw new MalformedMessageException("envelope count=%d is outside 1..%d".formatted(count, maxCount));
        }
        return count;
    }

    /** Checks each envelope of a payload that {@link #countEnvelopes} accepts. An empty list means all are valid. */
    public List<InvalidRequest> findInvalidRequests(byte[] envelopes, boolean isCommand, Role role, String callerName) {
        List<InvalidRequest> invalidRequests = List.of();
        for (int index = 0, offset = 0; offset < envelopes.length; index++) {
            InvalidRequest invalid = checkRequest(envelopes, offset, index, isCommand, role);
            if (invalid == null && isCommand) {
                invalid = stateMachine.isInternal(envelopes, offset)
                        ? new InvalidRequest(index, Refusal.FORBIDDEN, "only a replica may submit this command")
                        : checkMemory(envelopes, offset, index, callerName);
            }
            if (invalid != null) {
                invalidRequests = invalidRequests.isEmpty() ? new ArrayList<>() : invalidRequests;
                invalidRequests.add(invalid);
            }
            offset += Envelope.getLength(envelopes, offset);
        }
        return invalidRequests;
    }

    /** Checks an envelope that this replica has encoded for a caller whose role it has checked. Returns null if it is valid. */
    public @Nullable InvalidRequest checkOwnRequest(byte[] envelope, boolean isCommand, String callerName) {
        InvalidRequest invalid = checkRequest(envelope, 0, 0, isCommand, Role.ADMIN);
        return invalid == null && isCommand ? checkMemory(envelope, 0, 0, callerName) : invalid;
    }

    /** Returns whether a full disk would refuse a valid command, and with it its whole batch. */
    public boolean lacksDiskSpace(byte[] envelope) {
        return handler.isDiskFull() && stateMachine.canGrowState(envelope, 0);
    }

    /** Returns whether the log records callers, without which a retailer would act as any seller. */
    public boolean servesRetailers() {
        return handler.getClusterVersion() >= FormatVersion.V7;
    }

    /** Returns whether a valid read may return details. */
    public boolean readsDetails(byte[] envelope) {
        return stateMachine.readsDetails(envelope, 0);
    }

    /** Requires a valid read. */
    boolean isSnapshotScan(byte[] envelopes, int offset) {
        return !EventRead.isEventRead(envelopes, offset)
                && Envelope.getSegmentKey(envelopes, offset, 0) != ArchiveRead.SEGMENT_KEY
                && stateMachine.isSnapshotScan(envelopes, offset);
    }

    static InvalidRequest createForbidden(int index, Role role, Role requiredRole) {
        return new InvalidRequest(
                index, Refusal.FORBIDDEN, "requires role=%s, but role=%s".formatted(requiredRole, role));
    }

    /** Until an upgrade is finalized, a peer may run a release that cannot execute a new operation. */
    private void requireClusterVersion(byte[] envelopes, int offset, boolean isCommand) {
        int version = handler.getClusterVersion();
        if (version < FormatVersion.CURRENT && version < stateMachine.getSinceVersion(envelopes, offset, isCommand)) {
            throw new MalformedMessageException(
                    "cluster version=%d lacks the operation: run `cinnabar upgrade finalize`".formatted(version));
        }
    }

    private @Nullable InvalidRequest checkRequest(
            byte[] envelopes, int offset, int index, boolean isCommand, Role role) {
        try {
            Envelope.validate(envelopes, offset, envelopes.length, isCommand);
            if (!isCommand && Envelope.getSegmentKey(envelopes, offset, 0) == ArchiveRead.SEGMENT_KEY) {
                ArchiveRead.decodeFrame(envelopes, offset);
                return role == Role.ADMIN ? null : createForbidden(index, role, Role.ADMIN);
            }
            if (!isCommand && EventRead.isEventRead(envelopes, offset)) {
                EventRead.decodeEnvelope(envelopes, offset);
                return role.includes(Role.READ) ? null : createForbidden(index, role, Role.READ);
            }
            stateMachine.validate(envelopes, offset, isCommand);
            requireClusterVersion(envelopes, offset, isCommand);
        } catch (RuntimeException malformed) {
            // Whatever the exception's type, a request that validation cannot handle must not reach the log.
            String message = Objects.requireNonNullElse(malformed.getMessage(), malformed.toString());
            return new InvalidRequest(
                    index, Refusal.MALFORMED, message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
        }
        if (role == Role.RETAIL && !servesRetailers()) {
            return new InvalidRequest(index, Refusal.FORBIDDEN, RETAIL_VERSION_MESSAGE);
        }
        if (!isCommand && role == Role.RETAIL) {
            return RetailReads.isAllowed(envelopes, offset)
                    ? null
                    : createForbidden(
                            index, role, stateMachine.readsDetails(envelopes, offset) ? Role.DETAILS : Role.READ);
        }
        if (!isCommand) {
            return role.includes(Role.DETAILS) || !stateMachine.readsDetails(envelopes, offset)
                    ? null
                    : createForbidden(index, role, Role.DETAILS);
        }
        if (role != Role.ADMIN) {
            Role requiredRole = stateMachine.isAdministrative(envelopes, offset) ? Role.ADMIN : Role.SELL;
            if (!(role == Role.RETAIL ? Role.SELL : role).includes(requiredRole)) {
                return createForbidden(index, role, requiredRole);
            }
        }
        return null;
    }

    private @Nullable InvalidRequest checkMemory(byte[] envelopes, int offset, int index, String callerName) {
        MemoryPressure pressure = handler.getMemoryPressure(envelopes, offset);
        if (!pressure.admitsCommand(stateMachine, envelopes, offset)) {
            return new InvalidRequest(
                    index,
                    Refusal.MEMORY_FULL,
                    pressure == MemoryPressure.OPAQUE_IDS_FULL
                            ? "the memory for opaque ids is full; sell under a timed id or key, such as BookingId.createTimed() or Idempotency-Key: cinnabar-until-SECONDS-TEXT"
                            : "the state is at its memory limit; retire departures or raise state-memory-bytes");
        }
        return !CallerNames.isRetailer(callerName)
                        || handler.getRetailerPressure(callerName).admitsCommand(stateMachine, envelopes, offset)
                ? null
                : new InvalidRequest(
                        index,
                        Refusal.MEMORY_FULL,
                        "this retailer's results or opaque ids exceed its share of the memory until some expire; use timed keys with a short lifetime");
    }
}
