package io.cinnabar.benchmark;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.system.InProcessInventory;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.workload.GeneratedTimetable;
import io.cinnabar.benchmark.workload.PlannedCommand;
import io.cinnabar.benchmark.workload.Seller;
import io.cinnabar.benchmark.workload.Workload;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import java.util.List;

/** One seller against the real inventory, on a simulated clock. */
public final class SimulatedSales implements AutoCloseable {
    private static final long COMMAND_INTERVAL_NANOS = 50_000;

    private final InProcessInventory inventory = new InProcessInventory();
    private final Workload workload;
    private final Interval outcomes = new Interval();
    private long nowNanos = 1_800_000_000L * EpochClock.NANOS_PER_SECOND;

    public SimulatedSales(WorkloadSettings settings) {
        this(GeneratedTimetable.generate("T", 20, settings), settings);
    }

    /** Loads the timetable and preloads a quarter of what it can hold. */
    public SimulatedSales(List<DepartureDefinition> timetable, WorkloadSettings settings) {
        workload = new Workload(timetable, settings, 1);
        workload.getDepartures()
                .forEach(definition ->
                        execute(new Command.LoadDeparture(definition)).getValue());
        for (long count = workload.getMaxPreloadCount() / 4; count > 0; count--) {
            PlannedCommand planned = getSeller().planPreloadCommand(nowNanos);
            getSeller().applyResult(planned, execute(planned.command()), nowNanos);
        }
    }

    public Workload getWorkload() {
        return workload;
    }

    public Seller getSeller() {
        return workload.getSellers().getFirst();
    }

    public Interval getOutcomes() {
        return outcomes;
    }

    public long getNowNanos() {
        return nowNanos;
    }

    public <R> R execute(Operation<R> operation) {
        return inventory.execute(operation, nowNanos / EpochClock.NANOS_PER_MILLI);
    }

    public PlannedCommand planCommand() {
        nowNanos += COMMAND_INTERVAL_NANOS;
        getSeller().expireHolds(nowNanos);
        return getSeller().planCommand(nowNanos);
    }

    /** Runs commands until one of {@code kind} is planned, and returns that one unexecuted. */
    public PlannedCommand runUntil(PlannedCommand.Kind kind) {
        PlannedCommand planned = planCommand();
        for (; planned.kind() != kind; planned = planCommand()) {
            complete(planned);
        }
        return planned;
    }

    public void complete(PlannedCommand planned) {
        outcomes.increment(getSeller().applyResult(planned, execute(planned.command()), nowNanos));
    }

    public void runCommands(int commandCount) {
        for (int count = 0; count < commandCount; count++) {
            complete(planCommand());
        }
    }

    /** Returns a session that reads the state as it is once every hold has expired. */
    public Session openLateSession() {
        return inventory.openSession(() -> nowNanos / EpochClock.NANOS_PER_MILLI
                + workload.getSettings().holdDuration().toMillis()
                + 1);
    }

    @Override
    public void close() {
        inventory.close();
    }
}
