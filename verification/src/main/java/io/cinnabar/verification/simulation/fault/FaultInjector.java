package io.cinnabar.verification.simulation.fault;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.MachineProfile;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork.LinkState;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork.Noise;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Injects faults at random times. Each seed enables a random subset of the kinds, so that some seeds concentrate on a
 * few. Any number of replicas may crash, pause or be cut off at once; {@link DataFaults} limits the loss of data. A
 * hidden rollback and a wrong execution can be revealed only by the peers, so they happen only while enough of those
 * are healthy, and no fault is added until then.
 */
public final class FaultInjector {
    private static final long MILLISECOND = EventQueue.MILLISECOND;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final DataFaults dataFaults;
    private final FaultContext faults;
    private final List<FaultKind> kinds = new ArrayList<>();
    private final long intervalNanos;

    /** Starts to inject faults, and to restart the replicas that they stop. */
    public FaultInjector(SimulatedCluster cluster) {
        this.cluster = cluster;
        context = cluster.getContext();
        random = context.random();
        network = cluster.getNetwork();
        faults = new FaultContext(cluster, this::restartReplica);
        dataFaults = faults.getDataFaults();
        intervalNanos = context.drawLogUniform(60 * MILLISECOND, 700 * MILLISECOND);
        for (int count = (int) context.drawLogUniform(2, 40); count > 0; count--) {
            kinds.add(context.drawElement(List.of(FaultKind.values())));
        }
        context.trace("faults=%s", kinds);
        cluster.getMachines().forEach(this::watchMachine);
        if (random.nextBoolean()) {
            cluster.getGaps().setSkipListener(this::handleSkip);
            cluster.getMachines().forEach(dataFaults::copyDisk);
        }
        scheduleFault();
    }

    /** Ends all faults and starts every replica. Damage stays, and so do wrong wall clocks. */
    public void stop() {
        context.trace("faults stop");
        faults.markStopped();
        network.heal();
        network.setNoise(Noise.NONE);
        network.setBulkBlocked(false);
        for (SimulatedMachine machine : cluster.getMachines()) {
            FaultContext.cancelDiskFaults(machine);
            machine.resume();
            machine.start();
        }
    }

    /**
     * After {@link #stop}, cuts off as many replicas as leave a majority of undamaged ones, in one or both directions.
     * Returns the others, which must make progress by themselves.
     */
    public List<SimulatedMachine> cutOffMinority() {
        List<SimulatedMachine> connected = new ArrayList<>(cluster.getMachines());
        for (int count = countSpareReplicas(); count > 0; count--) {
            SimulatedMachine machine = drawTarget();
            if (connected.remove(machine)) {
                List<SimulatedMachine> others = cluster.listMachines(other -> !other.equals(machine));
                network.partition(
                        random.nextBoolean() ? others : List.of(machine), LinkState.DROPPING, random.nextBoolean());
            }
        }
        return connected;
    }

    /** Returns how many replicas may fail so that a majority of undamaged ones remains. */
    public int countSpareReplicas() {
        return faults.isDivergenceUndetected()
                ? 0
                : cluster.getToleratedFaultCount()
                        - cluster.listMachines(dataFaults::isVictim).size();
    }

    private void scheduleFault() {
        context.events().schedule(random.nextLong(2 * intervalNanos), () -> {
            if (!faults.isStopped()) {
                dataFaults.releaseRecoveredVictims();
                if (faults.isDivergenceUndetected()) {
                    FaultKind.CHECKPOINT_REQUEST.inject(faults, context.drawElement(cluster.getMachines()));
                } else if (!dataFaults.hasHiddenRollback()) {
                    injectDrawnFault();
                }
                scheduleFault();
            }
        });
    }

    void watchMachine(SimulatedMachine machine) {
        machine.setExitListener(() -> handleExit(machine));
        machine.setRepairListener(() -> interruptRepair(machine));
    }

    FaultContext getFaults() {
        return faults;
    }

    private void injectDrawnFault() {
        if (network.hasSites() && context.drawChance(0.2)) {
            new SiteFault().inject(faults, drawTarget());
        } else {
            context.drawElement(kinds).inject(faults, drawTarget());
        }
    }

    /** A repair is too short for faults at random times to hit it often. */
    private void interruptRepair(SimulatedMachine machine) {
        context.events().schedule(context.drawLogUniform(1000, 300 * MILLISECOND), () -> {
            if (faults.canInjectFault() && random.nextBoolean()) {
                context.drawElement(List.of(FaultKind.CRASH, FaultKind.POWER_LOSS, FaultKind.CRASH_IN_WRITE))
                        .inject(faults, machine);
            }
        });
    }

    /** So are a skip and its gap, which is therefore often prolonged. */
    private void handleSkip(SimulatedMachine machine) {
        if (faults.canInjectFault() && random.nextBoolean()) {
            network.setBulkBlocked(true);
            faults.scheduleEnd(() -> network.setBulkBlocked(false));
        }
        interruptGap(machine);
    }

    /** The delay ranges from before the marker's write to the end of a transfer. */
    private void interruptGap(SimulatedMachine machine) {
        context.events().schedule(context.drawLogUniform(20_000, 500 * MILLISECOND), () -> {
            if (faults.canInjectFault() && machine.hasGap()) {
                injectFaultAtGap(machine, context.drawElement(cluster.listMachines(other -> !other.equals(machine))));
                interruptGap(machine);
            }
        });
    }

    private void injectFaultAtGap(SimulatedMachine machine, SimulatedMachine peer) {
        SimulatedMachine leader = cluster.findLeader();
        switch (random.nextInt(13)) {
            case 0, 1 -> FaultKind.POWER_LOSS.inject(faults, machine);
            case 2 -> machine.getDisk().crashAfter(random.nextInt(8));
            case 3 -> FaultKind.CLUSTER_POWER_LOSS.inject(faults, machine);
            case 4 -> FaultKind.POWER_LOSS.inject(faults, leader == null ? peer : leader);
            case 5 -> peer.administer(new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, machine.getId()));
            case 6 -> FaultKind.ERASURE.inject(faults, peer);
            case 7 -> FaultKind.RESTORE.inject(faults, peer);
            case 8, 9 -> rollBackDisk(peer);
            case 10, 11 -> FaultKind.PAUSE.inject(faults, machine);
            default -> FaultKind.CRASH.inject(faults, peer);
        }
    }

    /** Prefers the leader and recovering replicas, where a fault interrupts the most. */
    private SimulatedMachine drawTarget() {
        SimulatedMachine leader = cluster.findLeader();
        List<SimulatedMachine> recovering = cluster.listMachines(machine -> machine.isRunning()
                && (!machine.isServing()
                        || machine.hasGap()
                        || machine.getChecker().isFetchingDetails()));
        int choice = random.nextInt(4);
        if (choice == 0 && leader != null) {
            return leader;
        }
        return context.drawElement(choice == 1 && !recovering.isEmpty() ? recovering : cluster.getMachines());
    }

    private void rollBackDisk(SimulatedMachine machine) {
        if (dataFaults.canAffect(machine)) {
            RestoreFault.restoreDisk(faults, machine, RestoreMode.ROLL_BACK_BLOCKS);
            faults.scheduleStart(machine);
        }
    }

    private void handleExit(SimulatedMachine machine) {
        if (random.nextBoolean()) {
            FaultKind.POWER_LOSS.inject(faults, machine);
        } else {
            faults.scheduleStart(machine);
        }
    }

    /** A restart may change the replica's settings. */
    private void restartReplica(SimulatedMachine machine) {
        if (!machine.isRunning() && context.drawChance(0.2)) {
            machine.setProfile(MachineProfile.draw(context));
        }
        if (!machine.isRunning() && faults.canInjectFault() && context.drawChance(0.3)) {
            FaultKind kind = context.drawElement(kinds);
            if (kind == FaultKind.CRASH_IN_WRITE || kind == FaultKind.IO_ERROR) {
                kind.inject(faults, machine); // It is likely to hit the start itself.
            }
        }
        machine.start();
    }
}
