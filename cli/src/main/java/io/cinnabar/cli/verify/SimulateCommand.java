package io.cinnabar.cli.verify;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.cinnabar.verification.simulation.Simulation;
import io.cinnabar.verification.simulation.SimulationRunner;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.Counters;
import io.cinnabar.verification.simulation.check.Violation;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate",
        description = "Runs replicas on a simulated network, disk and clock, with faults drawn from seeds.")
final class SimulateCommand implements Callable<Integer> {
    /** A smaller set may lack a rare fault by chance. */
    private static final int MIN_SEEDS_FOR_COVERAGE = 1000;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Option(names = "--seeds", paramLabel = "N", description = "The number of consecutive seeds.")
    private long seedCount = 1;

    @Option(names = "--seed", paramLabel = "S", description = "The first seed.")
    private long firstSeed = 1;

    @Option(names = "--threads", paramLabel = "N", description = "The number of seeds that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--upgrade", description = "Mixes the last two format versions, and finalizes amid the faults.")
    private boolean hasUpgrade;

    @Option(names = "--trace", description = "Prints the faults and the replicas' logs of a single seed.")
    private boolean isTraced;

    @Override
    public Integer call() throws InterruptedException {
        if (seedCount < 1 || threadCount < 1 || (isTraced && seedCount > 1)) {
            throw new ParameterException(
                    spec.commandLine(), "--seeds and --threads must be positive, and --trace needs --seeds 1");
        }
        if (!isTraced) {
            ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).setLevel(Level.OFF);
        }
        PrintWriter output = spec.commandLine().getOut();
        return (seedCount == 1 ? runSingleSeed(output) : runSeeds(output)) ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private boolean runSingleSeed(PrintWriter output) {
        Simulation.Outcome outcome = Simulation.runSeed(firstSeed, hasUpgrade, isTraced ? output::println : null);
        printCounters(output, outcome.counters());
        Violation violation = outcome.violation();
        if (violation != null) {
            violation.printStackTrace(output);
        }
        output.printf(
                "seed=%d fingerprint=%016x %s%n",
                firstSeed, outcome.fingerprint(), violation == null ? "passed" : "FAILED");
        return violation == null;
    }

    private boolean runSeeds(PrintWriter output) throws InterruptedException {
        long startNanos = System.nanoTime();
        SimulationRunner.Report report = SimulationRunner.runSeeds(firstSeed, seedCount, hasUpgrade, threadCount);
        printCounters(output, report.counters());
        for (Simulation.Outcome failure : report.failures()) {
            output.printf(
                    "seed=%d FAILED %s%n",
                    failure.seed(), Objects.requireNonNull(failure.violation()).getMessage());
        }
        List<Counter> zeroCounters = report.seedCount() < MIN_SEEDS_FOR_COVERAGE
                ? List.of()
                : report.counters().listZeroCounters(hasUpgrade);
        if (!zeroCounters.isEmpty()) {
            output.println("FAILED: no seed had " + zeroCounters);
        }
        output.printf(
                "%d seeds, %d failed, in %d s%n",
                report.seedCount(),
                report.failures().size(),
                Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
        return report.failures().isEmpty() && zeroCounters.isEmpty();
    }

    private static void printCounters(PrintWriter output, Counters counters) {
        for (Counter counter : Counter.values()) {
            output.printf(Locale.ROOT, "%-24s %,15d%n", counter.name().toLowerCase(Locale.ROOT), counters.get(counter));
        }
    }
}
