package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.BatchResults;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.Engine;
import io.cinnabar.engine.EngineExecutors;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.details.MemoryDetailsStore;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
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

    @AfterEach
    void stopWorkers() {
        workers.forEach(ExecutorService::shutdownNow);
    }

    @ParameterizedTest
    @EnumSource(SchedulerKind.class)
    void schedulerGivesTheRepliesAndDigestOfSerialExecution(SchedulerKind scheduler) throws InterruptedException {
        RandomTraffic traffic = new RandomTraffic(7);
        Map<Long, List<byte[]>> expectedResults = new HashMap<>();
        Map<Long, BatchResults> actualResults = new HashMap<>();
        try (InventoryHarness serial = new InventoryHarness();
                Engine engine = startEngine(scheduler)) {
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
                runCoreUntil(snapshot::isReady);
                assertThat(snapshot.computeDigest()).isEqualTo(serial.engine.computeDigest());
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
        Query<?> list = new Query.ListDepartures(
                DepartureFilter.ALL, RandomTraffic.DEPARTURES.getFirst().getSegmentKey());
        List<Query<?>> queries = List.of(
                new Query.GetDeparture(RandomTraffic.DEPARTURES.getFirst()),
                list,
                list,
                new Query.GetDeparture(RandomTraffic.DEPARTURES.getLast()));
        Map<Long, List<?>> expectedResults = new HashMap<>();
        Map<Long, BatchResults> actualResults = new HashMap<>();
        try (InventoryHarness serial = new InventoryHarness();
                Engine engine = startEngine(scheduler)) {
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
        int partitionNumber = Partition.getNumber(departure.getSegmentKey());
        serial.engine.sweep(partitionNumber, serial.now);
        return new LogEntry(index, 1, serial.now, EntryType.SWEEP, SweepEntry.encode(partitionNumber));
    }

    private static LogEntry executeSerially(
            InventoryHarness serial, long index, RandomTraffic traffic, List<byte[]> results) {
        List<byte[]> requests = new ArrayList<>();
        for (int commandIndex = 0; commandIndex < 50; commandIndex++) {
            Command<?> command = traffic.createCommand(serial.now);
            requests.add(serial.encode(command));
            ByteWriter result = new ByteWriter();
            serial.engine.executeCommand(requests.getLast(), 0, serial.now, result);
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

    private Engine startEngine(SchedulerKind scheduler) {
        EngineSettings settings =
                EngineSettings.DEFAULT.withScheduler(scheduler, WORKER_COUNT).withPacing(16, 0, 1);
        Engine engine = new Engine(
                InventoryStateMachine::create, settings, new EngineExecutors(coreTasks::add, workers, coreTasks::add));
        engine.start(LogPoint.ORIGIN, FormatVersion.CURRENT, new MemoryDetailsStore());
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
