package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork.LinkState;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Faults that never end, for the last check of a run: a minority that is down, half connected or has hung disks, beside
 * a connected majority that may be slow.
 */
public final class PersistentFaults {
    private static final long HANG_NANOS = 3600 * EventQueue.SECOND;
    private static final long MILLISECOND = EventQueue.MILLISECOND;
    private static final List<ExecutorKind> DISK_EXECUTORS =
            List.of(ExecutorKind.LOG, ExecutorKind.METADATA, ExecutorKind.BACKGROUND);

    private final SimulatedCluster cluster;
    private final SimulationContext context;

    public PersistentFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        context = cluster.getContext();
    }

    /** Blocks every read, write and sync of a running replica. */
    public static void hangDisk(SimulatedMachine machine) {
        DISK_EXECUTORS.forEach(kind -> machine.stall(kind, HANG_NANOS));
    }

    /** Makes up to {@code maxFaultyCount} replicas of a healthy cluster faulty, and returns the others. */
    public List<SimulatedMachine> injectFaults(int maxFaultyCount) {
        List<SimulatedMachine> intact = new ArrayList<>(cluster.getMachines());
        for (int count = 0; count < maxFaultyCount; count++) {
            SimulatedMachine leader = cluster.findLeader();
            SimulatedMachine machine = leader != null && context.drawChance(0.5) ? leader : context.drawElement(intact);
            if (intact.remove(machine)) {
                breakReplica(machine);
            }
        }
        int slownessKind = context.random().nextInt(4);
        if (slownessKind == 0) {
            cluster.getNetwork().setExtraLatencyNanos(context.drawLogUniform(100 * MILLISECOND, 600 * MILLISECOND));
        }
        for (SimulatedMachine machine : intact) {
            if (slownessKind == 1 && context.drawChance(0.7)) {
                long diskNanos = context.drawLogUniform(100 * MILLISECOND, 400 * MILLISECOND);
                context.trace("replica %d: diskNanos=%d", machine.getId(), diskNanos);
                machine.setProfile(machine.getProfile().withDiskNanos(diskNanos));
                restartReplica(machine);
            } else if (context.drawChance(0.4)) {
                restartReplica(machine);
            }
        }
        return intact;
    }

    private void breakReplica(SimulatedMachine machine) {
        if (context.drawChance(0.6)) {
            for (SimulatedMachine peer : cluster.listMachines(other -> !other.equals(machine))) {
                if (context.drawChance(0.5)) {
                    context.trace("network: cut replicas %d and %d apart", machine.getId(), peer.getId());
                    cluster.getNetwork().setLinkState(machine.getId(), peer.getId(), LinkState.DROPPING);
                    cluster.getNetwork().setLinkState(peer.getId(), machine.getId(), LinkState.DROPPING);
                }
            }
            context.events().runFor(context.drawLogUniform(10 * MILLISECOND, 1000 * MILLISECOND));
        }
        switch (context.random().nextInt(4)) {
            case 0 -> machine.kill();
            case 1 -> hangDisk(machine);
            case 2 -> machine.stall(context.drawElement(DISK_EXECUTORS), HANG_NANOS);
            default -> {}
        }
    }

    private void restartReplica(SimulatedMachine machine) {
        machine.kill();
        context.events().schedule(context.drawLogUniform(MILLISECOND, 2000 * MILLISECOND), machine::start);
    }
}
