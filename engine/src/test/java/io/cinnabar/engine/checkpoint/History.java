package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.checkpoint.RecordListMachine.Action;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A random log over skewed keys, with the digest of its sequential execution after each entry. */
final class History {
    private static final int KEY_COUNT = 60;
    private static final int COMMANDS_PER_ENTRY = 12;

    private final List<LogEntry> entries = new ArrayList<>();
    private final List<Long> digests = new ArrayList<>(List.of(0L));

    History(int entryCount, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        CommandBatch.Builder builder = new CommandBatch.Builder();
        try (SynchronousEngine oracle = new SynchronousEngine(new RecordListMachine())) {
            for (long index = 1; index <= entryCount; index++) {
                for (int commandIndex = 0; commandIndex < COMMANDS_PER_ENTRY; commandIndex++) {
                    byte[] command = createCommand(random);
                    builder.add(command, 0, command.length, 1);
                    oracle.executeCommand(command, 0, index, index, commandIndex, new ByteWriter());
                }
                entries.add(new LogEntry(index, 1, index, EntryType.COMMANDS, builder.build(1, index)));
                digests.add(oracle.computeDigest());
            }
        }
    }

    LogEntry getEntry(long index) {
        return entries.get((int) index - 1);
    }

    long getDigest(long index) {
        return digests.get((int) index);
    }

    private static byte[] createCommand(SplittableRandom random) {
        long number = random.nextInt(1 + random.nextInt(KEY_COUNT));
        long[] keys =
                random.nextInt(5) == 0 ? new long[] {toKey(number), toKey(number + 1)} : new long[] {toKey(number)};
        int percentile = random.nextInt(100);
        Action action =
                percentile < 92 ? Action.APPEND : percentile < 98 ? Action.KEEP_SECOND_HALF : Action.CLEAR_SEGMENT;
        // The long records span extents, and make some segments larger than a batch.
        int recordLength = random.nextInt(random.nextInt(40) == 0 ? 20_000 : 200);
        ByteWriter writer = new ByteWriter();
        RecordListMachine.writeCommand(writer, keys, action, recordLength, random.nextLong());
        return writer.toByteArray();
    }

    private static long toKey(long number) {
        return number * 0x9e3779b97f4a7c15L;
    }
}
