package io.cinnabar.engine;

import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A random, skewed sequence of entries, reads and snapshots, with the outcomes of running it on one thread. */
final class Script {
    sealed interface Step {}

    record Entry(LogEntry entry, byte[] expectedResults) implements Step {}

    record Reads(byte[] envelopes, int count, byte[] expectedResults) implements Step {}

    record OpenSnapshot(long expectedDigest, Map<Long, Long> expectedTagsById) implements Step {}

    final List<Step> steps = new ArrayList<>();
    final StateCopy initialState;
    final LogPoint initialPoint;
    final LogPoint finalPoint;
    final long finalStateBytes;

    private final SplittableRandom random;
    private final int partitionCount;
    private final int keyCount;
    private final int multiKeyPercent;
    private final int maxBatchLength;
    private LogPoint point = LogPoint.ORIGIN;

    Script(long seed, int stepCount, int maxBatchLength) {
        this.random = new SplittableRandom(seed);
        this.partitionCount = 2 << random.nextInt(8);
        this.keyCount = 4 << random.nextInt(8);
        this.multiKeyPercent = random.nextInt(60);
        this.maxBatchLength = maxBatchLength;
        try (SynchronousEngine oracle = new SynchronousEngine(new ChaoticMachine())) {
            for (int count = random.nextInt(20); count > 0; count--) {
                createCommands(oracle);
            }
            try (Snapshot snapshot = oracle.openSnapshot()) {
                initialState = new StateCopy(snapshot, oracle.getDetails());
            }
            initialPoint = point;
            while (steps.size() < stepCount) {
                steps.add(createStep(oracle));
            }
            steps.add(createSnapshot(oracle));
            finalPoint = point;
            finalStateBytes = oracle.getMemoryUsage().getStateBytes();
        }
    }

    static LogEntry createEntry(long index, byte[]... commands) {
        CommandBatch.Builder builder = new CommandBatch.Builder();
        for (byte[] command : commands) {
            builder.add(command, 0, command.length, 1);
        }
        return new LogEntry(index, 1, index, EntryType.COMMANDS, builder.build(0, index));
    }

    private Step createStep(SynchronousEngine oracle) {
        int choice = random.nextInt(100);
        if (choice < 65) {
            return createCommands(oracle);
        }
        if (choice < 80) {
            return createReads(oracle);
        }
        if (choice < 84) {
            return createSnapshot(oracle);
        }
        long index = advancePoint(0);
        if (choice < 88) {
            return new Entry(new LogEntry(index, 1, index, EntryType.TIME, new byte[0]), null);
        }
        int partitionNumber = Partition.getNumber(drawKey());
        oracle.sweep(partitionNumber, index);
        return new Entry(new LogEntry(index, 1, index, EntryType.SWEEP, SweepEntry.encode(partitionNumber)), null);
    }

    private static OpenSnapshot createSnapshot(SynchronousEngine oracle) {
        try (Snapshot snapshot = oracle.openSnapshot()) {
            return new OpenSnapshot(snapshot.getDigest(), new StateCopy(snapshot, oracle.getDetails()).getTagsById());
        }
    }

    private Entry createCommands(SynchronousEngine oracle) {
        byte[][] commands = new byte[random.nextInt(maxBatchLength + 1)][];
        long index = advancePoint(commands.length);
        ByteWriter results = new ByteWriter();
        for (int commandIndex = 0; commandIndex < commands.length; commandIndex++) {
            commands[commandIndex] = ChaoticMachine.encodeCommand(random.nextLong(), drawKeys());
            ByteWriter result = new ByteWriter();
            oracle.executeCommand(commands[commandIndex], 0, index, result);
            results.writeSizedBytes(result.toByteArray());
        }
        return new Entry(createEntry(index, commands), results.toByteArray());
    }

    private Reads createReads(SynchronousEngine oracle) {
        int count = random.nextInt(maxBatchLength + 1);
        ByteWriter envelopes = new ByteWriter();
        ByteWriter results = new ByteWriter();
        int scanIndex = random.nextInt(4 * maxBatchLength);
        for (int index = 0; index < count; index++) {
            byte[] read =
                    index == scanIndex ? ChaoticMachine.encodeScan(drawKey()) : ChaoticMachine.encodeRead(drawKeys());
            ByteWriter result = new ByteWriter();
            oracle.executeRead(read, 0, point.logTime(), result);
            envelopes.writeBytes(read);
            results.writeSizedBytes(result.toByteArray());
        }
        return new Reads(envelopes.toByteArray(), count, results.toByteArray());
    }

    private long advancePoint(int commandCount) {
        long index = point.index() + 1;
        point = new LogPoint(index, 1, index, point.position() + commandCount);
        return index;
    }

    private long[] drawKeys() {
        int count = random.nextInt(100) < multiKeyPercent ? 2 + random.nextInt(3) : 1;
        return IntStream.range(0, count)
                .mapToLong(ignored -> drawKey())
                .distinct()
                .toArray();
    }

    /** The popularity falls with the rank, and the ranks move as the log grows. */
    private long drawKey() {
        long number = ((long) Math.pow(keyCount, random.nextDouble()) + point.index() / 50) % keyCount;
        return (number / partitionCount - 2) * Partition.COUNT + number % partitionCount;
    }
}
