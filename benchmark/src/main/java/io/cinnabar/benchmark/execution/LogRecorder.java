package io.cinnabar.benchmark.execution;

import io.cinnabar.benchmark.metrics.Counter;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.system.InProcessInventory;
import io.cinnabar.benchmark.workload.PlannedCommand;
import io.cinnabar.benchmark.workload.Seller;
import io.cinnabar.benchmark.workload.Workload;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.replica.maintenance.MaintenanceSettings;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;

/**
 * Produces the log that a cluster would have under the workload, on a simulated clock. Commands depend on earlier
 * results, so it executes them as it goes. The seller learns of a result only when its entry is complete.
 */
final class LogRecorder {
    private static final long START_NANOS = 1_800_000_000L * EpochClock.NANOS_PER_SECOND;
    private static final long SWEEP_INTERVAL_NANOS =
            MaintenanceSettings.DEFAULT.sweepMillis() * EpochClock.NANOS_PER_MILLI / Partition.COUNT;

    private final Seller seller;
    private final InProcessInventory inventory;
    private final int batchSize;
    private final double intervalNanos;

    private final CommandBatch.Builder batch = new CommandBatch.Builder();
    private final List<Runnable> undeliveredResults = new ArrayList<>();
    private final List<LogEntry> entries = new ArrayList<>();
    private final CRC32C resultChecksum = new CRC32C();
    private Interval outcomes = new Interval();
    private long nowNanos = START_NANOS;
    private long entryCount;
    private long sweepCount;

    LogRecorder(Workload workload, InProcessInventory inventory, ExecutionSettings settings) {
        this.seller = workload.getSellers().getFirst();
        this.inventory = inventory;
        this.batchSize = settings.batchSize();
        this.intervalNanos = EpochClock.NANOS_PER_SECOND / settings.commandRate();
    }

    LogSlice recordDepartures(List<DepartureDefinition> departures) {
        for (DepartureDefinition definition : departures) {
            recordCommand(new Command.LoadDeparture(definition));
            completeEntryIfFull();
        }
        return finishSlice();
    }

    LogSlice recordPreload(long commandCount) {
        return recordSales(commandCount, seller::planPreloadCommand);
    }

    LogSlice recordLoad(long commandCount) {
        return recordSales(commandCount, seller::planCommand);
    }

    long getLogTime() {
        return nowNanos / EpochClock.NANOS_PER_MILLI;
    }

    private LogSlice recordSales(long commandCount, LongFunction<PlannedCommand> planner) {
        for (long count = 0; count < commandCount; count++) {
            PlannedCommand planned = planner.apply(nowNanos);
            Result<Receipt> result = recordCommand(planned.command());
            undeliveredResults.add(() -> outcomes.increment(seller.applyResult(planned, result, nowNanos)));
            completeEntryIfFull();
        }
        return finishSlice();
    }

    private <R> R recordCommand(Operation<R> command) {
        R result = inventory.execute(command, getLogTime());
        ByteWriter request = inventory.getLatestRequest();
        batch.add(request.getArray(), 0, request.getLength(), 1);
        ByteWriter encodedResult = inventory.getLatestResult();
        resultChecksum.update(encodedResult.getArray(), 0, encodedResult.getLength());
        return result;
    }

    private void completeEntryIfFull() {
        if (batch.getCount() == batchSize || batch.getLength() > LogEntry.MAX_PAYLOAD_BYTES / 2) {
            completeEntry();
        }
    }

    private void completeEntry() {
        long elapsedNanos = (long) (batch.getCount() * intervalNanos);
        appendEntry(EntryType.COMMANDS, batch.build(0, entryCount));
        nowNanos += elapsedNanos;
        undeliveredResults.forEach(Runnable::run);
        undeliveredResults.clear();
        seller.expireHolds(nowNanos);
        while (sweepCount < (nowNanos - START_NANOS) / SWEEP_INTERVAL_NANOS) {
            int partitionNumber = (int) (sweepCount++ % Partition.COUNT);
            inventory.sweep(partitionNumber, getLogTime());
            appendEntry(EntryType.SWEEP, SweepEntry.encode(partitionNumber));
        }
    }

    private void appendEntry(EntryType type, byte[] payload) {
        entries.add(new LogEntry(++entryCount, 1, getLogTime(), type, payload));
    }

    private LogSlice finishSlice() {
        if (batch.getCount() > 0) {
            completeEntry();
        }
        LogSlice slice = new LogSlice(
                List.copyOf(entries),
                outcomes.getThroughputCount(),
                outcomes.getCount(Counter.CHANGED),
                resultChecksum.getValue());
        entries.clear();
        resultChecksum.reset();
        outcomes = new Interval();
        return slice;
    }
}
