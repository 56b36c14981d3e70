package io.cinnabar.stress;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.Engine;
import io.cinnabar.engine.EngineExecutors;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.details.MemoryDetailsStore;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.List;

/** An engine of {@link DigitMachine}s with two workers, whose tasks the actors run. */
final class EngineFixture {
    static final long FIRST_KEY = 1;
    static final long SECOND_KEY = 2;

    /** The result of {@link #readNumber} if the engine stalls before it answers. */
    static final long STALLED = -1;

    final TaskQueue firstWorker = new TaskQueue();
    final TaskQueue secondWorker = new TaskQueue();
    final TaskQueue background = new TaskQueue();
    final Engine engine;
    private final TaskQueue core = new TaskQueue();

    /** Creates an engine that is not started. */
    EngineFixture(SchedulerKind scheduler, int workerCount) {
        engine = new Engine(
                DigitMachine::new,
                EngineSettings.TINY.withScheduler(scheduler, workerCount).withPacing(64, 0, 1),
                new EngineExecutors(core, List.of(firstWorker, secondWorker), background));
    }

    static EngineFixture startEmpty(SchedulerKind scheduler, int workerCount) {
        EngineFixture fixture = new EngineFixture(scheduler, workerCount);
        fixture.engine.start(LogPoint.ORIGIN, FormatVersion.CURRENT, new MemoryDetailsStore());
        return fixture;
    }

    static byte[] encodeCommand(int digit, long... keys) {
        ByteWriter writer = new ByteWriter();
        int offset = Envelope.begin(writer, keys.length);
        for (long key : keys) {
            Envelope.writeKey(writer, key, Envelope.ALL_PARTS);
        }
        Envelope.writeCommandFields(writer, offset, 0, 0, 0);
        Envelope.end(writer.writeByte(digit), offset);
        return writer.toByteArray();
    }

    static LogEntry createEntry(long index, byte[]... commands) {
        CommandBatch.Builder builder = new CommandBatch.Builder();
        for (byte[] command : commands) {
            builder.add(command, 0, command.length, 1);
        }
        return new LogEntry(index, 1, 0, EntryType.COMMANDS, builder.build(0, index));
    }

    void dispatch(LogEntry entry) {
        engine.dispatch(entry, null);
    }

    /** Returns a ready snapshot. */
    Snapshot openSnapshot() {
        Snapshot snapshot = engine.openSnapshot();
        runUntilIdle();
        return snapshot;
    }

    /** Runs every executor on the calling thread, until all are idle. */
    void runUntilIdle() {
        int taskCount;
        do {
            taskCount = firstWorker.runAll() + secondWorker.runAll() + background.runAll() + core.runAll();
        } while (taskCount > 0);
    }

    /** Completes the dispatched entries first, since the read would wake a worker that has missed its wake-up. */
    long readNumber(long key) {
        runUntilIdle();
        if (!engine.getAppliedPoint().equals(engine.getDispatchedPoint())) {
            return STALLED;
        }
        ByteWriter writer = new ByteWriter();
        int offset = Envelope.begin(writer, 1);
        Envelope.writeKey(writer, key, Envelope.ALL_PARTS);
        Envelope.end(writer, offset);
        long[] number = {STALLED};
        engine.dispatchReads(writer.toByteArray(), 0, 1, results -> number[0] = Bytes.getLong(results.getResult(0), 0));
        runUntilIdle();
        return number[0];
    }

    /** Closes the engine, and returns the native bytes that it did not free. */
    long closeAndGetLeakedBytes() {
        engine.close();
        runUntilIdle();
        return engine.getMemoryUsage().allocatedBytes();
    }
}
