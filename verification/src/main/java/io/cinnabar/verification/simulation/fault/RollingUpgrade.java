package io.cinnabar.verification.simulation.fault;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.verification.simulation.check.Invariant;
import io.cinnabar.verification.simulation.client.ProgressChecker;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;

/**
 * An operator who moves replicas between the last two format versions, in both directions, while other faults are
 * injected. It finalizes without checking the other replicas, and goes back afterwards, as if the commands had raced.
 */
public final class RollingUpgrade {
    public static final VersionRange OLD_RELEASE =
            new VersionRange(FormatVersion.CURRENT - 1, FormatVersion.CURRENT - 1);
    private static final VersionRange NEW_RELEASE = new VersionRange(OLD_RELEASE.max(), FormatVersion.CURRENT);
    private static final AdminRequest FINALIZATION =
            new AdminRequest(AdminRequest.Action.FINALIZE_UPGRADE, NEW_RELEASE.max());

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final FaultInjector injector;
    private final long intervalNanos;
    private int stepsUntilFinalization;

    /** Starts on a cluster of {@link #OLD_RELEASE}, and takes steps until {@code injector} stops. */
    public RollingUpgrade(SimulatedCluster cluster, FaultInjector injector) {
        this.cluster = cluster;
        this.injector = injector;
        context = cluster.getContext();
        intervalNanos = context.drawLogUniform(40 * EventQueue.MILLISECOND, 400 * EventQueue.MILLISECOND);
        stepsUntilFinalization =
                context.random().nextInt(2, 5 * cluster.getMachines().size());
        scheduleStep();
    }

    /** Installs the new release wherever a finalization would cut a replica off. Call it once the faults have stopped. */
    public void upgradeAll() {
        for (SimulatedMachine machine : cluster.getMachines()) {
            machine.setRelease(NEW_RELEASE);
            if (machine.isRunning() && getVersions(machine).equals(OLD_RELEASE)) {
                machine.kill();
            }
            machine.start();
        }
    }

    /** Finalizes on one replica of a healthy cluster, and checks that all replicas and the log follow. */
    public void checkFinalization() {
        context.drawElement(cluster.getMachines()).administer(FINALIZATION);
        boolean isFinalized = context.events()
                .runUntil(
                        () -> context.oracle().getFormatVersion() == NEW_RELEASE.max()
                                && cluster.getMachines().stream()
                                        .allMatch(
                                                machine -> getVersions(machine).min() == NEW_RELEASE.max()),
                        ProgressChecker.TIMEOUT_NANOS);
        if (!isFinalized) {
            throw Invariant.PROGRESS.createViolation("the upgrade was not finalized:%s", cluster.describeReplicas());
        }
        ProgressChecker.checkProgress(cluster, cluster.getMachines());
    }

    private void scheduleStep() {
        context.events().schedule(context.random().nextLong(2 * intervalNanos), () -> {
            if (injector.getFaults().canInjectFault()) {
                takeStep(context.drawElement(cluster.getMachines()));
            }
            if (!injector.getFaults().isStopped()) {
                scheduleStep();
            }
        });
    }

    private void takeStep(SimulatedMachine machine) {
        if (!machine.isRunning()) {
            return;
        }
        stepsUntilFinalization--;
        if (getVersions(machine).equals(OLD_RELEASE)) {
            restartWithRelease(machine, NEW_RELEASE);
        } else if (stepsUntilFinalization <= 0 && getVersions(machine).equals(NEW_RELEASE)) {
            context.trace("replica %d: finalize", machine.getId());
            machine.administer(FINALIZATION);
        } else if (context.drawChance(0.25)) {
            restartWithRelease(machine, OLD_RELEASE);
        }
    }

    private void restartWithRelease(SimulatedMachine machine, VersionRange release) {
        machine.setRelease(release);
        if (context.drawChance(0.5)) {
            machine.kill();
            machine.start();
        } else {
            (context.drawChance(0.5) ? FaultKind.DRAIN : FaultKind.POWER_LOSS).inject(injector.getFaults(), machine);
        }
    }

    private static VersionRange getVersions(SimulatedMachine machine) {
        return machine.getStatus().health().formatVersions();
    }
}
