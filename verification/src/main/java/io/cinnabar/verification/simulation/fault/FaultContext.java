package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.function.Consumer;

/** What the faults of one simulation share: the cluster, the limits on further faults, and how faults end. */
final class FaultContext {
    private static final long MILLISECOND = EventQueue.MILLISECOND;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final DataFaults dataFaults;
    private final Consumer<SimulatedMachine> starter;
    private int networkFaultCount;
    private boolean isStopped;

    /** @param starter restarts a replica that a fault has stopped */
    FaultContext(SimulatedCluster cluster, Consumer<SimulatedMachine> starter) {
        this.cluster = cluster;
        this.starter = starter;
        context = cluster.getContext();
        dataFaults = new DataFaults(cluster);
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    SimulationContext getSimulation() {
        return context;
    }

    DataFaults getDataFaults() {
        return dataFaults;
    }

    boolean hasNetworkFault() {
        return networkFaultCount > 0;
    }

    boolean isStopped() {
        return isStopped;
    }

    void markStopped() {
        isStopped = true;
    }

    boolean canInjectFault() {
        return !isStopped && !isDivergenceUndetected() && !dataFaults.hasHiddenRollback();
    }

    boolean isDivergenceUndetected() {
        return cluster.getMachines().stream().anyMatch(SimulatedMachine::mayDiverge);
    }

    void incrementCounter(Counter counter) {
        context.counters().increment(counter);
    }

    void scheduleStart(SimulatedMachine machine) {
        scheduleEnd(() -> starter.accept(machine));
    }

    void scheduleEnd(Runnable action) {
        context.events().schedule(drawDuration(), action);
    }

    void scheduleNetworkRepair(Runnable repair) {
        networkFaultCount++;
        scheduleEnd(() -> {
            networkFaultCount--;
            if (!isStopped) {
                repair.run();
            }
        });
    }

    long drawDuration() {
        return context.drawChance(0.3)
                ? context.drawLogUniform(MILLISECOND, 200 * MILLISECOND)
                : context.random().nextLong(200, 2500) * MILLISECOND;
    }

    static boolean isHealthy(SimulatedMachine machine) {
        return machine.isResponsive() && machine.isServing();
    }

    static void cancelDiskFaults(SimulatedMachine machine) {
        machine.getDisk().cancelFaults();
        machine.getDisk().setUnreadableFiles(_ -> false);
        machine.getDisk().setCapacityBytes(Long.MAX_VALUE);
        machine.getDisk().setMaxFileCount(Integer.MAX_VALUE);
    }
}
