package io.cinnabar.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.event.EntryEvents;
import io.cinnabar.engine.event.EventStore;
import io.cinnabar.engine.spill.SpillStore;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.events.EventBlockBuilder;
import io.cinnabar.protocol.events.EventBlockReader;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Small commands emit and release far more than the heap's share. Their items are numbered in log order, from 1. */
final class SpillTests {
    private static final EngineSettings SETTINGS = EngineSettings.TINY;
    private static final int ENTRY_COUNT = 40;
    private static final int BLOCK_BYTES = 4096;

    /** Each worker may exceed the limit by a chunk of events and one of releases, and each command by its first item. */
    private static final long MAX_HEAP_BYTES = SETTINGS.getMaxOutputHeapBytes() + 128 * 1024;

    private final MemoryFileSystem disk = new MemoryFileSystem(1);
    private final List<EntryEvents> appendedEvents = new ArrayList<>();
    private final List<Long> releasedIds = new ArrayList<>();
    private SpillStore spillStore;
    private long maxHeapBytes;

    @ParameterizedTest
    @CsvSource({"1, 2000000000", "2, 2000000000", "3, 2000000000", "4, 537500000", "5, 0"})
    void eventsAndReleasesTakeBoundedHeapAndKeepTheirOrder(int seed, long diskBytes) {
        disk.setCapacityBytes(diskBytes);
        TaskRunner.Seeded runner = new TaskRunner.Seeded(seed, SETTINGS.workerCount());
        Engine engine = startEngine(runner);

        long itemCount = dispatchEntries(engine, runner, new SplittableRandom(seed));
        runner.runAll();
        engine.close();

        assertThat(maxHeapBytes).isBetween(SETTINGS.getMaxOutputHeapBytes(), MAX_HEAP_BYTES);
        assertThat(spillStore.getSpilledBytes()).isGreaterThan(2 * MAX_HEAP_BYTES);
        assertThat(disk.listFiles()).isEmpty();
        assertThat(disk.getRefusedOperationCount()).isZero();
        List<Long> expected = LongStream.rangeClosed(1, itemCount).boxed().toList();
        assertThat(releasedIds.equals(expected)).isTrue();
        assertThat(readEvents().equals(expected)).isTrue();
        assertThat(spillStore.getSpilledBytes()).isZero();
        assertThat(spillStore.getHeapBytes()).isZero();
    }

    private Engine startEngine(TaskRunner.Seeded runner) {
        Engine engine = new Engine(BulkMachine::new, SETTINGS, runner.getExecutors(), disk);
        spillStore = engine.getSpillStore();
        engine.setEventStore(new EventStore() {
            @Override
            public void appendEntry(LogPoint point, EntryEvents events) {
                appendedEvents.add(events);
            }
        });
        engine.start(LogPoint.ORIGIN, FormatVersion.CURRENT, new DiscardingDetailsStore() {
            @Override
            public void release(long id, int garbageBytes, boolean isLastReference, long position) {
                releasedIds.add(id);
            }
        });
        return engine;
    }

    /** Returns the number of items. */
    private static long dispatchEntries(Engine engine, TaskRunner.Seeded runner, SplittableRandom random) {
        long itemCount = 0;
        for (int index = 1; index <= ENTRY_COUNT; index++) {
            byte[][] commands = new byte[1 + random.nextInt(12)][];
            for (int number = 0; number < commands.length; number++) {
                int count = random.nextInt(1 << random.nextInt(13));
                ByteWriter writer = new ByteWriter();
                Envelope.begin(writer, 1);
                Envelope.writeKey(writer, random.nextInt(8), Envelope.ALL_PARTS);
                Envelope.writeCommandFields(writer, 0, 0, 0, 0);
                Envelope.end(writer.writeLong(itemCount + 1).writeInt(count), 0);
                commands[number] = writer.finish();
                itemCount += count;
            }
            runner.runUntil(engine::hasCapacity);
            engine.dispatch(Script.createEntry(index, commands), null);
        }
        return itemCount;
    }

    private List<Long> readEvents() {
        List<Long> numbers = new ArrayList<>();
        EventBlockBuilder builder = new EventBlockBuilder(EventCursor.ORIGIN);
        for (EntryEvents events : appendedEvents) {
            builder.beginEntry(0);
            for (boolean isComplete = false; !isComplete; ) {
                isComplete = events.copyEvents(builder, BLOCK_BYTES);
                assertThat(builder.getLength()).isLessThan(2 * BLOCK_BYTES);
                for (EventBlockReader reader = builder.takeBlock().openReader(); reader.advance(); ) {
                    if (!reader.isEntryStart()) {
                        numbers.add(reader.isEvent() ? reader.openContent().readLong() : reader.getKey());
                    }
                }
            }
            events.close();
        }
        return numbers;
    }

    /** A command's body has the number of its first item, and their count. */
    private final class BulkMachine implements StateMachine {
        @Override
        public void validate(byte[] array, int offset, boolean isCommand) {}

        @Override
        public boolean isAdministrative(byte[] array, int offset) {
            return false;
        }

        @Override
        public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            ByteReader body = new ByteReader(array, Envelope.getCommandBodyOffset(array, offset), 12);
            long first = body.readLong();
            for (long number = first, end = first + body.readInt(); number < end; number++) {
                ByteWriter event = new ByteWriter().writeLong(number);
                if (number % 100 == 0) {
                    event.reserve(2000);
                    context.emitAttachment(number, event);
                } else {
                    context.emitEvent(event);
                }
                context.releaseDetails(number, 1, true);
                maxHeapBytes = Math.max(maxHeapBytes, spillStore.getHeapBytes());
            }
        }

        @Override
        public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {}
    }
}
