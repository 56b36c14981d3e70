package io.cinnabar.verification.simulation.check;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DescribedReceipt;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request id with everything that happened to it. Its attempts differ at most in their deadlines. */
public final class TrackedCommand {
    /** What a committed copy of the command did. */
    enum Effect {
        NONE,
        EXECUTED,
        DEDUPLICATED,
        /** It got the stored result of a keyed command after every earlier deadline. */
        DEDUPLICATED_LATE,
        /** The same under a timed request id, keyed or not. */
        DEDUPLICATED_TIMED,
        ID_EXPIRED
    }

    private record Execution(long index, byte[] result) {}

    private final Command<?> command;
    private final @Nullable KeyedCommand<DescribedReceipt> keyedCommand;
    private final long idHigh;
    private final long idLow;
    private final List<Execution> executions = new ArrayList<>(1);
    private byte[] envelope;
    private byte @Nullable [] storedResult;

    /** The latest deadline among the executions that returned {@link #storedResult}. */
    private @Nullable Boolean isRetail;

    private long latestDeadline;

    /** The attempts that were not refused as not applied. */
    private int possibleAttemptCount;

    /** {@code isKeyed} wraps a booking command as the front ends do when their caller has chosen the request id. */
    TrackedCommand(Command<?> command, boolean isKeyed, long idHigh, long idLow, long deadline) {
        this.command = command;
        this.idHigh = idHigh;
        this.idLow = idLow;
        keyedCommand = isKeyed
                ? KeyedCommand.Request.forBooking(((Command.BookingCommand) command).getBookingId(), 0, true)
                        .createExecution(command)
                : null;
        envelope = encodeEnvelope(deadline);
    }

    public long getDeadline() {
        return Envelope.getDeadline(envelope, 0);
    }

    /** Returns whether every attempt comes from the retailer, whose request ids are its own. The first call decides. */
    public boolean resolveIsRetail(boolean isRetailIfUnset) {
        if (isRetail == null) {
            isRetail = isRetailIfUnset;
        }
        return isRetail;
    }

    /** Gives later attempts a new deadline, as a caller does that retries long afterwards. */
    public void renewDeadline(long deadline) {
        envelope = encodeEnvelope(deadline);
    }

    /** Returns the command as it is sent. */
    public Operation<?> getOperation() {
        return keyedCommand == null ? command : keyedCommand;
    }

    /** Returns the result in a reply that {@link #getOperation} has decoded. */
    public static Result<?> unwrapResult(Object reply) {
        return reply instanceof KeyedCommand.Outcome<?> outcome ? outcome.result() : (Result<?>) reply;
    }

    public Command<?> getCommand() {
        return command;
    }

    public byte[] getEnvelope() {
        return envelope;
    }

    /** Returns the number of committed copies of the command. */
    public int getCommitCount() {
        return executions.size();
    }

    public void recordAttempt() {
        possibleAttemptCount++;
    }

    public void recordRefusal(Refusal refusal) {
        if (refusal.isNotApplied()) {
            possibleAttemptCount--;
            checkRefusals();
        }
    }

    /** Checks the reply to an attempt that began when {@code startIndex} was the last committed entry. */
    public void checkReply(int replicaId, long startIndex, byte[] reply) {
        for (Execution execution : executions) {
            if (execution.index() > startIndex && Arrays.equals(execution.result(), reply)) {
                return;
            }
        }
        throw Invariant.REPLY_MATCHES_ORACLE.createViolation(
                "replicaId=%d answered command=%s, sent after index=%d, with reply=%s; expected one of %s",
                replicaId,
                command,
                startIndex,
                HexFormat.of().formatHex(reply),
                executions.stream()
                        .map(execution ->
                                execution.index() + ":" + HexFormat.of().formatHex(execution.result()))
                        .toList());
    }

    /** Records the oracle's result for a copy with {@code deadline}. */
    Effect recordExecution(LogEntry entry, long deadline, byte[] result) {
        executions.add(new Execution(entry.index(), result));
        checkRefusals();
        ResultCode code = ResultCode.read(new ByteReader(result));
        checkExpiry(entry, code);
        if (code != ResultCode.EXECUTED) {
            return code == ResultCode.ID_EXPIRED ? Effect.ID_EXPIRED : Effect.NONE;
        }
        boolean isTimed = TimedIds.isTimed(idHigh);
        boolean isLate = entry.logTime() > latestDeadline;
        latestDeadline = Math.max(latestDeadline, deadline);
        // A simulation is far shorter than the retention of a keyed result.
        if (storedResult == null || (isLate && keyedCommand == null && !isTimed)) {
            if (hasExpiredId(entry.logTime())) {
                throw Invariant.APPLIED_ONCE.createViolation(
                        "command=%s was executed under an expired id at index=%d", command, entry.index());
            }
            Result<?> decoded = decodeResult(result);
            boolean isFinal = keyedCommand == null
                    || decoded.isAccepted()
                    || !decoded.getRejection().cause().isResolvedByCaller();
            storedResult = isFinal ? result : null;
            return Effect.EXECUTED;
        }
        if (!Arrays.equals(storedResult, result)) {
            throw Invariant.APPLIED_ONCE.createViolation(
                    "command=%s has another result at index=%d", command, entry.index());
        }
        if (!isLate) {
            return Effect.DEDUPLICATED;
        }
        return isTimed ? Effect.DEDUPLICATED_TIMED : Effect.DEDUPLICATED_LATE;
    }

    /** A result under a timed request id is returned until that id expires, and no id is refused before its expiry. */
    private void checkExpiry(LogEntry entry, ResultCode code) {
        boolean isResultRetained =
                storedResult != null && TimedIds.isTimed(idHigh) && !TimedIds.isExpired(idHigh, entry.logTime());
        if (isResultRetained
                ? code != ResultCode.EXECUTED
                : code == ResultCode.ID_EXPIRED && !hasExpiredId(entry.logTime())) {
            throw Invariant.APPLIED_ONCE.createViolation(
                    "command=%s has code=%s at index=%d, before its id expired", command, code, entry.index());
        }
    }

    private boolean hasExpiredId(long logTime) {
        return TimedIds.isExpired(idHigh, logTime)
                || (command instanceof Command.BookingCommand creation
                        && !(command instanceof Command.BookingUpdate)
                        && TimedIds.isExpired(creation.getBookingId().high(), logTime));
    }

    /** Decodes a result whose code is {@link ResultCode#EXECUTED}. */
    Result<?> decodeResult(byte[] result) {
        ByteReader reader = new ByteReader(result);
        ResultCode.read(reader);
        return unwrapResult(getOperation().decodeResult(reader));
    }

    private byte[] encodeEnvelope(long deadline) {
        ByteWriter writer = new ByteWriter();
        getOperation().encode(writer, idHigh, idLow, deadline);
        return writer.finish();
    }

    private void checkRefusals() {
        if (possibleAttemptCount == 0 && !executions.isEmpty()) {
            throw Invariant.REFUSAL_IS_FINAL.createViolation(
                    "command=%s was refused as not applied, but is committed at index=%d",
                    command, executions.getFirst().index());
        }
    }
}
