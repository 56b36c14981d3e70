package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.BatchResults;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.Engine;
import io.cinnabar.engine.EngineExecutors;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.ForwardingStateMachine;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.engine.segment.SegmentTable;
import io.cinnabar.engine.snapshot.HashMode;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Inventory traffic on real worker threads. The test's thread is the engine's core executor. */
class ParallelExecutionTests {
    private static final int WORKER_COUNT = 4;
    private static final long TIMEOUT_SECONDS = 30;

    private final BlockingQueue<Runnable> coreTasks = new LinkedBlockingQueue<>();
    private final List<ExecutorService> workers = IntStream.range(0, WORKER_COUNT)
            .mapToObj(index -> Executors.newSingleThreadExecutor())
            .toList();

    /** Runs {@code hook} after a hold has executed, while it still has its parts. */
    private static final class HookedStateMachine extends ForwardingStateMachine {
        private final Runnable hook;

        HookedStateMachine(StateMachine delegate, Runnable hook) {
            super(delegate);
            this.hook = hook;
        }

        @Override
        public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            delegate.executeCommand(array, offset, context, result);
            if (!isAdministrative(array, offset)) {
                hook.run();
            }
        }
    }

    @AfterEach
    void stopWorkers() {
        workers.forEach(ExecutorService::shutdownNow);
    }

    @Test
    void holdsOnDifferentCoachesOfOneTrainOverlapInTime() throws InterruptedException {
        DepartureId train = InventoryTestBase.TRAIN_A;
        CountDownLatch bothExecuting = new CountDownLatch(2);
        AtomicBoolean overlapped = new AtomicBoolean(true);
        Runnable awaitOtherHold = () -> {
            bothExecuting.countDown();
            try {
                overlapped.compareAndSet(true, bothExecuting.await(TIMEOUT_SECONDS / 2, TimeUnit.SECONDS));
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        };
        List<Command.Hold> holds = IntStream.range(0, 2)
                .mapToObj(coachIndex -> new Command.Hold(
                        findIdInPart(Parts.FIRST_BOOKING_PART + coachIndex),
                        List.of(InventoryTestBase.requestSeat(train, coachIndex, 0))))
                .toList();
        Command<?> load = new Command.LoadDeparture(
                new DepartureDefinition(train, InventoryTestBase.STOPS, InventoryTestBase.COACHES));
        try (InventoryHarness encoder = new InventoryHarness();
                Engine engine = startEngine(
                        SchedulerKind.LATE,
                        () -> new HookedStateMachine(InventoryStateMachine.create(), awaitOtherHold))) {
            List<BatchResults> results = new ArrayList<>();
            engine.dispatch(createEntry(1, encoder.now, List.of(encoder.encode(load))), null);
            runCoreUntil(() -> engine.getAppliedPoint().index() == 1);
            engine.dispatch(
                    createEntry(
                            2, encoder.now, holds.stream().map(encoder::encode).toList()),
                    results::add);
            runCoreUntil(() -> !results.isEmpty());
            assertThat(overlapped).isTrue();
            for (int index = 0; index < holds.size(); index++) {
                assertThat(InventoryHarness.decode(
                                        holds.get(index), results.getFirst().getResult(index))
                                .isAccepted())
                        .isTrue();
            }
        }
    }

    @ParameterizedTest
    @EnumSource(SchedulerKind.class)
    void schedulerGivesTheRepliesAndDigestOfSerialExecution(SchedulerKind scheduler) throws InterruptedException {
        RandomTraffic traffic = new RandomTraffic(7);
        Map<Long, List<byte[]>> expectedResults = new HashMap<>();
        Map<Long, BatchResults> actualResults = new HashMap<>();
        try (InventoryHarness serial = new InventoryHarness();
                Engine engine = startEngine(scheduler, InventoryStateMachine::create)) {
            for (long entryIndex = 1; entryIndex <= 1000; entryIndex++, serial.now += 200) {
                long index = entryIndex;
                LogEntry entry = index % 4 == 0
                        ? sweepSerially(serial, index, RandomTraffic.DEPARTURES.get((int) (index / 4 % 4)))
                        : executeSerially(
                                serial,
                                index,
                                traffic,
                                expectedResults.computeIfAbsent(index, key -> new ArrayList<>()));
                runCoreUntil(engine::hasCapacity);
                engine.dispatch(entry, results -> actualResults.put(index, results));
            }
            try (Snapshot snapshot = engine.openSnapshot()) {
                runCoreUntil(() ->
                        engine.getAppliedPoint().index() == 1000 && actualResults.size() == expectedResults.size());
                long digest = 0;
                for (long key : snapshot.getKeys()) {
                    digest = SegmentHead.addToDigest(digest, key, snapshot.getHash(key, HashMode.FULL));
                }
                assertThat(digest).isEqualTo(serial.engine.computeDigest());
            }
        }
        expectedResults.forEach((index, expected) -> assertThat(
                        IntStream.range(0, expected.size()).mapToObj(actualResults.get(index)::getResult))
                .containsExactlyElementsOf(expected));
    }

    @ParameterizedTest
    @EnumSource(SchedulerKind.class)
    void listAmongOtherReadsSeesExactlyTheEarlierEntries(SchedulerKind scheduler) throws InterruptedException {
        RandomTraffic traffic = new RandomTraffic(8);
        Query<?> list = new Query.ListDepartures(DepartureFilter.ALL, DeparturePage.FIRST_CURSOR);
        List<Query<?>> queries = List.of(
                new Query.GetDeparture(RandomTraffic.DEPARTURES.getFirst()),
                list,
                list,
                new Query.GetDeparture(RandomTraffic.DEPARTURES.getLast()));
        Map<Long, List<?>> expectedResults = new HashMap<>();
        Map<Long, BatchResults> actualResults = new HashMap<>();
        try (InventoryHarness serial = new InventoryHarness();
                Engine engine = startEngine(scheduler, InventoryStateMachine::create)) {
            ByteWriter reads = new ByteWriter();
            queries.forEach(query -> query.encode(reads, 0, 0, 0));
            for (long entryIndex = 1; entryIndex <= 200; entryIndex++, serial.now += 200) {
                long index = entryIndex;
                LogEntry entry = executeSerially(serial, index, traffic, new ArrayList<>());
                expectedResults.put(index, queries.stream().map(serial::execute).toList());
                runCoreUntil(() -> engine.hasCapacity() && engine.hasReadCapacity());
                engine.dispatch(entry, null);
                engine.dispatchReads(reads.getArray(), 0, queries.size(), results -> actualResults.put(index, results));
            }
            runCoreUntil(() -> actualResults.size() == expectedResults.size());
        }
        actualResults.forEach((index, results) -> {
            assertThat(results.getResult(2))
                    .as("the second list of a batch is skipped")
                    .isEmpty();
            for (int queryIndex : List.of(0, 1, 3)) {
                assertThat(InventoryHarness.decode(queries.get(queryIndex), results.getResult(queryIndex)))
                        .isEqualTo(expectedResults.get(index).get(queryIndex));
            }
        });
    }

    private static LogEntry sweepSerially(InventoryHarness serial, long index, DepartureId departure) {
        int bucket = SegmentTable.getSweepBucket(departure.getSegmentKey());
        serial.engine.sweep(bucket, serial.now, index);
        return new LogEntry(index, 1, serial.now, EntryType.SWEEP, SweepEntry.encode(bucket));
    }

    private static LogEntry executeSerially(
            InventoryHarness serial, long index, RandomTraffic traffic, List<byte[]> results) {
        List<byte[]> requests = new ArrayList<>();
        for (int commandIndex = 0; commandIndex < 50; commandIndex++) {
            Command<?> command = traffic.createCommand(serial.now);
            requests.add(serial.encode(command));
            ByteWriter result = new ByteWriter();
            serial.engine.executeCommand(requests.getLast(), 0, serial.now, index, commandIndex, result);
            results.add(result.finish());
            traffic.recordResult(InventoryHarness.decode(command, results.getLast()));
        }
        return createEntry(index, serial.now, requests);
    }

    private static LogEntry createEntry(long index, long logTime, List<byte[]> requests) {
        CommandBatch.Builder batch = new CommandBatch.Builder();
        requests.forEach(request -> batch.add(request, 0, request.length, 1));
        return new LogEntry(index, 1, logTime, EntryType.COMMANDS, batch.build(1, index));
    }

    private static BookingId findIdInPart(int part) {
        return new BookingId(
                0,
                IntStream.range(0, 100)
                        .filter(low -> Parts.getBookingPart(0, low) == part)
                        .findFirst()
                        .orElseThrow());
    }

    private Engine startEngine(SchedulerKind scheduler, Supplier<StateMachine> stateMachines) {
        EngineSettings settings =
                EngineSettings.DEFAULT.withScheduler(scheduler, WORKER_COUNT).withPacing(16, 0, 1);
        Engine engine =
                new Engine(stateMachines, settings, new EngineExecutors(coreTasks::add, workers, coreTasks::add));
        engine.start(LogPoint.ORIGIN);
        return engine;
    }

    private void runCoreUntil(Supplier<Boolean> condition) throws InterruptedException {
        while (!condition.get()) {
            Runnable task = coreTasks.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
            assertThat(task).as("a core task within the timeout").isNotNull();
            task.run();
        }
    }
}
