package io.cinnabar.verification.simulation.check;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.Command;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request id with everything that happened to it. Every attempt sends the same envelope. */
public final class TrackedCommand {
    private record Execution(long index, byte[] result) {}

    private final Command<?> command;
    private final byte[] envelope;
    private final List<Execution> executions = new ArrayList<>(1);
    private byte @Nullable [] firstResult;

    /** The attempts that were not refused as not applied. */
    private int possibleAttemptCount;

    TrackedCommand(Command<?> command, byte[] envelope) {
        this.command = command;
        this.envelope = envelope;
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

    /** Records the oracle's result, and returns whether this execution is the one that took effect. */
    boolean recordExecution(long index, byte[] result) {
        executions.add(new Execution(index, result));
        checkRefusals();
        if (ResultCode.read(new ByteReader(result)) != ResultCode.EXECUTED) {
            return false;
        }
        if (firstResult == null) {
            firstResult = result;
            return true;
        }
        if (!Arrays.equals(firstResult, result)) {
            throw Invariant.APPLIED_ONCE.createViolation("command=%s has another result at index=%d", command, index);
        }
        return false;
    }

    private void checkRefusals() {
        if (possibleAttemptCount == 0 && !executions.isEmpty()) {
            throw Invariant.REFUSAL_IS_FINAL.createViolation(
                    "command=%s was refused as not applied, but is committed at index=%d",
                    command, executions.getFirst().index());
        }
    }
}
