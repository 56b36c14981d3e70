package io.cinnabar.verification.simulation;

import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.Counters;
import io.cinnabar.verification.simulation.check.Feature;
import io.cinnabar.verification.simulation.check.Invariant;
import io.cinnabar.verification.simulation.check.Violation;
import io.cinnabar.verification.simulation.client.ProgressChecker;
import io.cinnabar.verification.simulation.client.ReaderSimulation;
import io.cinnabar.verification.simulation.client.SimulatedClient;
import io.cinnabar.verification.simulation.client.SimulatedConsumer;
import io.cinnabar.verification.simulation.client.SnapshotScanClient;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.MachineProfile;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import io.cinnabar.verification.simulation.fault.FaultInjector;
import io.cinnabar.verification.simulation.fault.MembershipOperator;
import io.cinnabar.verification.simulation.fault.PersistentFaults;
import io.cinnabar.verification.simulation.fault.RollingUpgrade;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run: a cluster, clients and faults that are all drawn from one seed, then a check of progress without faults. */
public final class Simulation {
    private static final List<Integer> REPLICA_COUNTS = List.of(3, 3, 3, 5, 5, 5, 5, 7);

    /** One seed in this many spreads the replicas over sites. */
    private static final int SITES_SEED_PERIOD = 4;

    private static final int TIMED_IDS_SEED_PERIOD = 3;

    private static final int MAX_READER_COUNT = 9;

    /** Above the log's highest write rate, since no replica can catch up over a slower link. */
    private static final long FAULTLESS_BULK_BYTES_PER_SECOND = 1_000_000;

    /**
     * What a run did.
     *
     * @param fingerprint a hash of the times of all steps and of all digests; equal in every run of the seed
     */
    public record Outcome(
            long seed,
            long fingerprint,
            Counters counters,
            @Nullable Violation violation) {}

    private Simulation() {}

    public static Outcome runSeed(long seed) {
        return runSeed(seed, null);
    }

    /** Runs the seed on the calling thread, and passes a line for each fault to {@code traceListener}. */
    public static Outcome runSeed(long seed, @Nullable Consumer<String> traceListener) {
        return runSeed(seed, /* hasUpgrade= */ false, traceListener);
    }

    /** With {@code hasUpgrade}, the cluster starts at the previous format version, and is upgraded amid the faults. */
    public static Outcome runSeed(long seed, boolean hasUpgrade, @Nullable Consumer<String> traceListener) {
        SimulationContext context = SimulationContext.create(seed, traceListener);
        Violation violation = null;
        try (SimulatedCluster cluster = new SimulatedCluster(
                context,
                context.drawElement(REPLICA_COUNTS),
                () -> MachineProfile.draw(context),
                hasUpgrade ? RollingUpgrade.OLD_RELEASE : SoftwareVersion.FORMAT_VERSIONS)) {
            if (seed % SITES_SEED_PERIOD == SITES_SEED_PERIOD - 1) {
                cluster.drawSites();
            }
            runCluster(
                    cluster,
                    hasUpgrade,
                    seed % TIMED_IDS_SEED_PERIOD == 0,
                    Feature.READERS.isEnabled(seed, hasUpgrade),
                    Feature.MEMBERSHIP_CHANGES.isEnabled(seed, hasUpgrade));
        } catch (Violation e) {
            violation = e;
        } catch (RuntimeException e) {
            violation = new Violation(Invariant.NO_UNEXPECTED_EXCEPTION, e.toString(), e);
        }
        context.counters().add(Counter.STEPS, context.events().getStepCount());
        return new Outcome(seed, context.events().getFingerprint(), context.counters(), violation);
    }

    private static void runCluster(
            SimulatedCluster cluster,
            boolean hasUpgrade,
            boolean hasTimedIds,
            boolean hasReaders,
            boolean hasMembershipChanges) {
        SimulationContext context = cluster.getContext();
        if (context.drawChance(0.5)) {
            cluster.getNetwork().setBulkBytesPerSecond(context.drawLogUniform(50_000, 2_000_000));
        }
        if (context.drawChance(0.8)) {
            // Most of these are just below the request timeout.
            cluster.getNetwork().setDetailsDelayNanos(context.random().nextLong(200, 320) * EventQueue.MILLISECOND);
        }
        if (hasReaders) {
            cluster.enableReaders();
        }
        cluster.getMachines().forEach(SimulatedMachine::start);
        Workload workload = new Workload(
                context, (int) context.drawLogUniform(2, 24), (int) context.drawLogUniform(16, 2048), hasTimedIds);
        int clientCount = (int) context.drawLogUniform(2, 20);
        long intervalNanos =
                clientCount * context.drawLogUniform(6 * EventQueue.MILLISECOND, 60 * EventQueue.MILLISECOND);
        List<SimulatedClient> clients = Stream.generate(() -> new SimulatedClient(cluster, workload, intervalNanos))
                .limit(clientCount)
                .toList();
        ReaderSimulation readers = hasReaders
                ? new ReaderSimulation(cluster, workload, (int) context.drawLogUniform(1, MAX_READER_COUNT))
                : null;
        SimulatedConsumer consumer = new SimulatedConsumer(cluster);
        SnapshotScanClient scanClient = new SnapshotScanClient(cluster);
        if (context.drawChance(0.9)) {
            context.events().runFor(context.random().nextLong(500, 1500) * EventQueue.MILLISECOND);
        }
        FaultInjector faults = new FaultInjector(cluster);
        RollingUpgrade upgrade = hasUpgrade ? new RollingUpgrade(cluster, faults) : null;
        if (readers != null) {
            readers.startFaults();
        }
        MembershipOperator operator = hasMembershipChanges ? new MembershipOperator(cluster, faults) : null;
        long maxSeconds = context.drawChance(0.03) ? 60 : hasMembershipChanges ? 20 : 8;
        context.events().runFor(context.drawLogUniform(2 * EventQueue.SECOND, maxSeconds * EventQueue.SECOND));
        faults.stop();
        scanClient.stop();
        if (upgrade != null) {
            upgrade.upgradeAll();
        }

        if (context.drawChance(0.3)) {
            clients.forEach(SimulatedClient::stop); // Recovery must not depend on traffic.
        }
        cluster.getNetwork().setBulkBytesPerSecond(FAULTLESS_BULK_BYTES_PER_SECOND);
        if (operator != null) {
            operator.finishChange();
        }
        if (context.drawChance(0.4)) {
            ProgressChecker.checkProgress(cluster, faults.cutOffMinority());
            cluster.getNetwork().heal();
        }
        ProgressChecker.checkProgress(cluster, cluster.getMachines());
        consumer.checkBookings(cluster.getMachines());
        if (readers != null) {
            // The voters have made progress while the readers still had their faults.
            readers.stopFaults();
            readers.checkProgress();
            readers.checkRemoval();
        }
        if (upgrade != null) {
            upgrade.checkFinalization();
        }
        if (context.drawChance(0.3)) {
            List<SimulatedMachine> intact = new PersistentFaults(cluster).injectFaults(faults.countSpareReplicas());
            context.events().runFor(3 * EventQueue.SECOND);
            ProgressChecker.checkCommits(cluster, intact);
            clients.forEach(SimulatedClient::stop); // Slow disks and links need not sustain the load.
            ProgressChecker.checkSales(cluster, intact);
        }
    }
}
