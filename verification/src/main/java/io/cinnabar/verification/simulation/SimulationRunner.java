package io.cinnabar.verification.simulation;

import io.cinnabar.verification.simulation.check.Counters;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds on several threads. */
public final class SimulationRunner {
    /** A run ends early after this many failed seeds. */
    private static final int MAX_FAILURE_COUNT = 100;

    /** The totals of a run. {@code failures} holds the outcomes with a violation, by seed. */
    public record Report(long seedCount, Counters counters, List<Simulation.Outcome> failures) {}

    private final long endSeed;
    private final boolean hasUpgrade;
    private final Counters counters = new Counters();
    private final List<Simulation.Outcome> failures = new ArrayList<>();
    private long nextSeed;
    private long completedCount;

    private SimulationRunner(long firstSeed, long seedCount, boolean hasUpgrade) {
        this.hasUpgrade = hasUpgrade;
        nextSeed = firstSeed;
        endSeed = firstSeed + seedCount;
    }

    public static Report runSeeds(long firstSeed, long seedCount, boolean hasUpgrade, int threadCount)
            throws InterruptedException {
        SimulationRunner runner = new SimulationRunner(firstSeed, seedCount, hasUpgrade);
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            for (Future<Object> task : executor.invokeAll(
                    Collections.nCopies(threadCount, Executors.callable(runner::runRemainingSeeds)))) {
                task.get();
            }
        } catch (ExecutionException e) {
            throw new IllegalStateException("a simulation thread failed: " + e.getCause(), e);
        }
        return runner.createReport();
    }

    private void runRemainingSeeds() {
        for (Long seed; (seed = takeSeed()) != null; ) {
            recordOutcome(Simulation.runSeed(seed, hasUpgrade, null));
        }
    }

    private synchronized @Nullable Long takeSeed() {
        return nextSeed == endSeed || failures.size() >= MAX_FAILURE_COUNT ? null : nextSeed++;
    }

    private synchronized void recordOutcome(Simulation.Outcome outcome) {
        completedCount++;
        counters.addAll(outcome.counters());
        if (outcome.violation() != null) {
            failures.add(outcome);
        }
    }

    private synchronized Report createReport() {
        failures.sort(Comparator.comparingLong(Simulation.Outcome::seed));
        return new Report(completedCount, counters, List.copyOf(failures));
    }
}
