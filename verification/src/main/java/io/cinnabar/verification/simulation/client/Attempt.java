package io.cinnabar.verification.simulation.client;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.Invariant;
import io.cinnabar.verification.simulation.check.TrackedCommand;
import io.cinnabar.verification.simulation.check.TrackedRead;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ReplicaChecker;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One batch sent to one replica. Its answer is checked against the oracle, even if no client waits for it any more. */
public final class Attempt implements RequestBatch.Callback {
    private static final long LATENCY_NANOS = EventQueue.MILLISECOND;

    private final SimulationContext context;
    private final int replicaId;
    private final SimulatedMachine machine;
    private final ReplicaChecker checker;
    private final int earlierRepairCount;
    private final long earlierFailedReadCount;
    private final boolean hadDamagedDetails;
    private final boolean wasFetchingDetails;
    private final List<TrackedCommand> commands;
    private final List<TrackedRead> reads;
    private final long startIndex;
    private final List<byte[]> results = new ArrayList<>();
    private Runnable answerListener = () -> {};

    private String tokenName;
    private boolean isAnswered;

    private Attempt(
            SimulationContext context,
            SimulatedMachine machine,
            List<TrackedCommand> commands,
            List<TrackedRead> reads) {
        this.context = context;
        this.commands = commands;
        this.reads = reads;
        replicaId = machine.getId();
        this.machine = machine;
        checker = machine.getChecker();
        earlierRepairCount = checker.getStartedRepairCount();
        earlierFailedReadCount = machine.getDisk().getFailedReadCount();
        hadDamagedDetails = checker.hasDamagedDetails();
        wasFetchingDetails = checker.isFetchingDetails();
        startIndex = context.oracle().getLastIndex();
        tokenName = startIndex % 4 == 0 ? "" : "shop-" + startIndex % 23;
    }

    public static Attempt sendCommands(
            SimulationContext context, SimulatedMachine machine, List<TrackedCommand> commands) {
        return sendCommands(context, machine, commands, null);
    }

    /** A null {@code tokenName} selects one of several sellers. */
    static Attempt sendCommands(
            SimulationContext context,
            SimulatedMachine machine,
            List<TrackedCommand> commands,
            @Nullable String tokenName) {
        commands.forEach(TrackedCommand::recordAttempt);
        Attempt attempt = new Attempt(context, machine, commands, List.of());
        if (tokenName != null) {
            attempt.tokenName = tokenName;
        }
        attempt.submit(
                machine, commands.stream().map(TrackedCommand::getEnvelope).toList());
        return attempt;
    }

    public static Attempt sendReads(
            SimulationContext context, SimulatedMachine machine, List<? extends Query<?>> queries) {
        List<TrackedRead> reads =
                queries.stream().map(context.oracle()::openRead).toList();
        Attempt attempt = new Attempt(context, machine, List.of(), reads);
        int startCount = machine.getStartCount();
        attempt.submit(machine, reads.stream().map(TrackedRead::getEnvelope).toList());
        attempt.closeReadsAfterExit(machine, startCount);
        return attempt;
    }

    /** Sets what runs when the answer reaches the client, which is in a later step. */
    public void setAnswerListener(Runnable listener) {
        answerListener = listener;
    }

    public boolean isAnswered() {
        return isAnswered;
    }

    public boolean hasResults() {
        return !results.isEmpty();
    }

    /** Decodes the result of the batch's operation {@code index}, or returns null if it was not executed. */
    public <T> @Nullable T decodeResult(int index, Operation<T> operation) {
        ByteReader reader = new ByteReader(results.get(index));
        return ResultCode.read(reader) == ResultCode.EXECUTED ? operation.decodeResult(reader) : null;
    }

    @Override
    public void onResults(RequestBatch.Results batchResults) {
        ByteWriter writer = new ByteWriter();
        batchResults.copyTo(writer);
        ByteReader reader = new ByteReader(writer.finish());
        for (TrackedCommand command : commands) {
            results.add(reader.readSizedBytes());
            command.checkReply(replicaId, startIndex, results.getLast());
        }
        for (TrackedRead read : reads) {
            results.add(reader.readSizedBytes());
            checkRead(read, results.getLast());
            context.counters().add(Counter.DEPARTURE_LISTS, read.isList() && results.getLast().length > 0 ? 1 : 0);
        }
        reader.requireEnd();
        context.counters().add(Counter.REPLIES, commands.size());
        context.counters().add(Counter.READS, reads.size());
        context.counters().add(Counter.REPLIES_BEFORE_DETAILS, checker.isFetchingDetails() ? results.size() : 0);
        finish();
    }

    @Override
    public void onRefused(Refusal cause) {

        commands.forEach(command -> command.recordRefusal(cause));
        finish();
    }

    private void checkRead(TrackedRead read, byte[] reply) {
        boolean hasFoundDamage = hadDamagedDetails
                || checker.getStartedRepairCount() > earlierRepairCount
                || machine.getDisk().getFailedReadCount() > earlierFailedReadCount;
        read.checkReply(replicaId, reply, hasFoundDamage || wasFetchingDetails || checker.isFetchingDetails());
        if (reply.length == 0 && !read.isList() && !hasFoundDamage && machine.isServing()) {
            checker.expectTransferFailure();
        }
    }

    private void submit(SimulatedMachine machine, List<byte[]> envelopes) {
        ByteWriter writer = new ByteWriter();
        envelopes.forEach(writer::writeBytes);

        if (!machine.submit(new RequestBatch(reads.isEmpty(), writer.finish(), envelopes.size(), tokenName, this))) {
            onRefused(Refusal.NO_LEADER);
        }
    }

    /** The oracle executes an open read after every entry, so one that can no longer be answered must be closed. */
    private void closeReadsAfterExit(SimulatedMachine machine, int startCount) {
        context.events().schedule(EventQueue.SECOND, () -> {
            if (!machine.isRunning() || machine.getStartCount() != startCount) {
                reads.forEach(context.oracle()::closeRead);
            } else if (!isAnswered) {
                closeReadsAfterExit(machine, startCount);
            }
        });
    }

    private void finish() {
        if (isAnswered) {
            throw Invariant.REPLY_MATCHES_ORACLE.createViolation("replicaId=%d answered a batch twice", replicaId);
        }
        isAnswered = true;
        reads.forEach(context.oracle()::closeRead);
        context.events().schedule(context.drawDelay(LATENCY_NANOS), () -> answerListener.run());
    }
}
