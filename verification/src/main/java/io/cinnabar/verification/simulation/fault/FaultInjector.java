package io.cinnabar.verification.simulation.fault;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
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
    private enum Fault {
        NETWORK_NOISE,
        PARTITION,
        ONE_WAY_PARTITION,
        CONNECTION_RESET,
        PAUSE,
        EXECUTOR_STALL,
        CRASH,
        CRASH_IN_WRITE,
        POWER_LOSS,
        CLUSTER_POWER_LOSS,
        DRAIN,
        LEADERSHIP_TRANSFER,
        CHECKPOINT_REQUEST,
        IO_ERROR,
        READ_ERROR,
        REPEATED_READ_ERROR,
        READ_OUTAGE,
        FULL_DISK,
        CLOCK_JUMP,
        BIT_FLIP,
        ERASURE,
        RESTORE,
        DIVERGENCE
    }

    private static final long MILLISECOND = EventQueue.MILLISECOND;
    private static final long DRAIN_TIMEOUT_NANOS = 2 * EventQueue.SECOND;
    private static final long MAX_CLOCK_JUMP_MILLIS = 7_200_000;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final DataFaults dataFaults;
    private final List<Fault> faults = new ArrayList<>();
    private final long intervalNanos;
    private int networkFaultCount;
    private boolean isStopped;

    /** Starts to inject faults, and to restart the replicas that they stop. */
    public FaultInjector(SimulatedCluster cluster) {
        this.cluster = cluster;
        context = cluster.getContext();
        random = context.random();
        network = cluster.getNetwork();
        dataFaults = new DataFaults(cluster);
        intervalNanos = context.drawLogUniform(60 * MILLISECOND, 700 * MILLISECOND);
        for (int count = (int) context.drawLogUniform(2, 40); count > 0; count--) {
            faults.add(context.drawElement(List.of(Fault.values())));
        }
        context.trace("faults=%s", faults);
        for (SimulatedMachine machine : cluster.getMachines()) {
            machine.setExitListener(() -> handleExit(machine));
            machine.setRepairListener(() -> interruptRepair(machine));
        }
        if (random.nextBoolean()) {
            cluster.getGaps().setSkipListener(this::handleSkip);
            cluster.getMachines().forEach(dataFaults::copyDisk);
        }
        scheduleFault();
    }

    /** Ends all faults and starts every replica. Damage stays, and so do wrong wall clocks. */
    public void stop() {
        context.trace("faults stop");
        isStopped = true;
        network.heal();
        network.setNoise(Noise.NONE);
        network.setBulkBlocked(false);
        for (SimulatedMachine machine : cluster.getMachines()) {
            cancelDiskFaults(machine);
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
        return isDivergenceUndetected()
                ? 0
                : cluster.getToleratedFaultCount()
                        - cluster.listMachines(dataFaults::isVictim).size();
    }

    private void scheduleFault() {
        context.events().schedule(random.nextLong(2 * intervalNanos), () -> {
            if (!isStopped) {
                dataFaults.releaseRecoveredVictims();
                if (isDivergenceUndetected()) {
                    requestDigest(context.drawElement(cluster.getMachines()));
                } else if (!dataFaults.hasHiddenRollback()) {
                    injectFault(context.drawElement(faults), drawTarget());
                }
                scheduleFault();
            }
        });
    }

    private void requestDigest(SimulatedMachine machine) {
        machine.administer(random.nextBoolean() ? AdminRequest.CHECKPOINT : AdminRequest.COMPUTE_DIGEST);
    }

    private boolean canInjectFault() {
        return !isStopped && !isDivergenceUndetected() && !dataFaults.hasHiddenRollback();
    }

    private boolean isDivergenceUndetected() {
        return cluster.getMachines().stream().anyMatch(SimulatedMachine::mayDiverge);
    }

    /** A repair is too short for faults at random times to hit it often. */
    private void interruptRepair(SimulatedMachine machine) {
        context.events().schedule(context.drawLogUniform(1000, 300 * MILLISECOND), () -> {
            if (canInjectFault() && random.nextBoolean()) {
                injectFault(context.drawElement(List.of(Fault.CRASH, Fault.POWER_LOSS, Fault.CRASH_IN_WRITE)), machine);
            }
        });
    }

    /** So are a skip and its gap, which is therefore often prolonged. */
    private void handleSkip(SimulatedMachine machine) {
        if (canInjectFault() && random.nextBoolean()) {
            network.setBulkBlocked(true);
            scheduleEnd(() -> network.setBulkBlocked(false));
        }
        interruptGap(machine);
    }

    /** The delay ranges from before the marker's write to the end of a transfer. */
    private void interruptGap(SimulatedMachine machine) {
        context.events().schedule(context.drawLogUniform(20_000, 500 * MILLISECOND), () -> {
            if (canInjectFault() && machine.hasGap()) {
                injectFaultAtGap(machine, context.drawElement(cluster.listMachines(other -> !other.equals(machine))));
                interruptGap(machine);
            }
        });
    }

    private void injectFaultAtGap(SimulatedMachine machine, SimulatedMachine peer) {
        SimulatedMachine leader = cluster.findLeader();
        switch (random.nextInt(13)) {
            case 0, 1 -> injectFault(Fault.POWER_LOSS, machine);
            case 2 -> machine.getDisk().crashAfter(random.nextInt(8));
            case 3 -> injectFault(Fault.CLUSTER_POWER_LOSS, machine);
            case 4 -> injectFault(Fault.POWER_LOSS, leader == null ? peer : leader);
            case 5 -> peer.administer(new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, machine.getId()));
            case 6 -> injectFault(Fault.ERASURE, peer);
            case 7 -> injectFault(Fault.RESTORE, peer);
            case 8, 9 -> rollBackDisk(peer);
            case 10, 11 -> injectFault(Fault.PAUSE, machine);
            default -> injectFault(Fault.CRASH, peer);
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

    private void injectFault(Fault fault, SimulatedMachine machine) {
        switch (fault) {
            case NETWORK_NOISE -> addNoise();
            case PARTITION, ONE_WAY_PARTITION -> partition(machine, fault == Fault.ONE_WAY_PARTITION);
            case CONNECTION_RESET -> {
                count(Counter.CONNECTION_RESETS);
                network.resetConnection(
                        machine.getId(),
                        context.drawElement(cluster.getMachines()).getId());
            }
            case CLUSTER_POWER_LOSS -> {
                count(Counter.CLUSTER_POWER_LOSSES);
                cluster.getMachines().forEach(this::losePower);
            }
            case POWER_LOSS -> losePower(machine);
            case CHECKPOINT_REQUEST -> requestDigest(machine);
            case CRASH_IN_WRITE -> machine.getDisk().crashAfter(context.drawLogUniform(1, 64) - 1);
            case IO_ERROR -> machine.getDisk().failAfter(context.drawLogUniform(1, 64) - 1);

            case FULL_DISK -> fillDisk(machine);
            case CLOCK_JUMP -> {
                count(Counter.CLOCK_JUMPS);
                machine.setWallOffsetMillis(
                        (random.nextBoolean() ? 1 : -1) * context.drawLogUniform(1, MAX_CLOCK_JUMP_MILLIS));
            }
            case READ_ERROR, REPEATED_READ_ERROR -> {
                dataFaults.failRead(machine, fault == Fault.REPEATED_READ_ERROR);
                scheduleStart(machine);
            }
            case READ_OUTAGE -> startReadOutage();
            case BIT_FLIP, ERASURE, RESTORE, DIVERGENCE -> injectDataFault(fault, machine);
            case PAUSE, EXECUTOR_STALL, CRASH, DRAIN, LEADERSHIP_TRANSFER -> {
                if (machine.isRunning()) {
                    injectProcessFault(fault, machine);
                }
            }
        }
    }

    private void injectProcessFault(Fault fault, SimulatedMachine machine) {
        switch (fault) {
            case PAUSE -> {
                count(Counter.PAUSES);
                machine.pause();
                scheduleEnd(machine::resume);
            }
            case EXECUTOR_STALL -> {
                count(Counter.EXECUTOR_STALLS);
                machine.stall(context.drawElement(List.of(ExecutorKind.values())), drawDuration());
            }
            case DRAIN -> drain(machine);
            case LEADERSHIP_TRANSFER -> {
                count(Counter.LEADERSHIP_TRANSFERS);
                int targetId = random.nextInt(cluster.getMachines().size() + 1);
                machine.administer(new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, targetId));
            }
            default -> crash(machine);
        }
    }

    private void injectDataFault(Fault fault, SimulatedMachine machine) {
        if (!dataFaults.canAffect(machine)) {
            return;
        }
        switch (fault) {
            case BIT_FLIP -> {
                for (long count = context.drawLogUniform(1, 8); count > 0; count--) {
                    dataFaults.flipBit(machine);
                }
                if (random.nextBoolean()) {
                    machine.kill(); // A restart reads the files before the scrubber does.
                }
            }
            case ERASURE -> dataFaults.eraseDisk(machine);
            case RESTORE -> restoreDisk(machine, context.drawElement(List.of(RestoreMode.values())));
            default -> {
                if (networkFaultCount == 0 && cluster.getMachines().stream().allMatch(FaultInjector::isHealthy)) {
                    cluster.getMachines().forEach(FaultInjector::cancelDiskFaults);
                    dataFaults.corruptState(machine);
                }
            }
        }
        if (!machine.isRunning()) {
            scheduleStart(machine);
        }
    }

    private void rollBackDisk(SimulatedMachine machine) {
        if (dataFaults.canAffect(machine)) {
            restoreDisk(machine, RestoreMode.ROLL_BACK_BLOCKS);
            scheduleStart(machine);
        }
    }

    private void restoreDisk(SimulatedMachine machine, RestoreMode mode) {
        int faultyCount = cluster.listMachines(
                        other -> other.equals(machine) || !isHealthy(other) || dataFaults.isVictim(other))
                .size();
        boolean isHiddenAllowed = networkFaultCount == 0 && faultyCount <= cluster.getToleratedFaultCount();
        dataFaults.restoreDisk(machine, mode, isHiddenAllowed);
        if (dataFaults.hasHiddenRollback()) {
            cluster.getMachines().forEach(FaultInjector::cancelDiskFaults);
        }
        cluster.getMachines().forEach(dataFaults::copyDisk);
    }

    private void addNoise() {
        network.setNoise(new Noise(drawProbability(), drawProbability(), drawProbability()));
        scheduleNetworkRepair(() -> network.setNoise(Noise.NONE));
    }

    private void partition(SimulatedMachine machine, boolean isOneWay) {
        count(isOneWay ? Counter.ONE_WAY_PARTITIONS : Counter.PARTITIONS);
        double share = random.nextInt(3) / 3.0;
        List<SimulatedMachine> drawn =
                cluster.listMachines(other -> other.equals(machine) || context.drawChance(share));
        List<SimulatedMachine> side =
                random.nextBoolean() ? drawn : cluster.listMachines(other -> !drawn.contains(other));
        network.partition(side, random.nextBoolean() ? LinkState.DROPPING : LinkState.HOLDING, isOneWay);
        scheduleNetworkRepair(() -> network.partition(side, LinkState.OPEN, isOneWay));
    }

    private void scheduleNetworkRepair(Runnable repair) {
        networkFaultCount++;
        scheduleEnd(() -> {
            networkFaultCount--;
            if (!isStopped) {
                repair.run();
            }
        });
    }

    /** As on shared storage, reads fail on at least a majority, some of which restart meanwhile. No data is lost. */
    private void startReadOutage() {
        count(Counter.READ_OUTAGES);
        String namePart = context.drawElement(List.of("", ".details", ".lines", "checkpoint", "log"));
        List<SimulatedMachine> affected = new ArrayList<>(cluster.getMachines());
        for (int count = random.nextInt(cluster.getToleratedFaultCount() + 1); count > 0; count--) {
            affected.remove(random.nextInt(affected.size()));
        }
        for (SimulatedMachine machine : affected) {
            context.trace("replica %d: fail the reads of files named *%s*", machine.getId(), namePart);
            machine.getDisk().setUnreadableFiles(name -> name.contains(namePart));
            if (context.drawChance(0.3)) {
                crash(machine);
            }
        }
        scheduleEnd(() -> affected.forEach(FaultInjector::endReadOutage));
    }

    private static void endReadOutage(SimulatedMachine machine) {
        machine.getDisk().setUnreadableFiles(_ -> false);
    }

    private void fillDisk(SimulatedMachine machine) {
        MemoryFileSystem disk = machine.getDisk();
        context.trace("replica %d: fill the disk", machine.getId());
        disk.setCapacityBytes(disk.getUsedBytes() + context.drawLogUniform(1, 64 * 1024));
        scheduleEnd(() -> disk.setCapacityBytes(Long.MAX_VALUE));
    }

    private void drain(SimulatedMachine machine) {
        count(Counter.DRAINS);
        int startCount = machine.getStartCount();
        machine.drain();
        context.events().schedule(DRAIN_TIMEOUT_NANOS, () -> {
            if (machine.isRunning() && machine.getStartCount() == startCount) {
                crash(machine);
            }
        });
    }

    private void crash(SimulatedMachine machine) {
        count(Counter.CRASHES);
        machine.kill();
        scheduleStart(machine);
    }

    private void losePower(SimulatedMachine machine) {
        count(Counter.POWER_LOSSES);
        machine.losePower();
        scheduleStart(machine);
    }

    private void handleExit(SimulatedMachine machine) {
        if (random.nextBoolean()) {
            losePower(machine);
        } else {
            scheduleStart(machine);
        }
    }

    /** A restart may change the replica's settings. */
    private void scheduleStart(SimulatedMachine machine) {
        context.events().schedule(drawDuration(), () -> {
            if (!machine.isRunning() && context.drawChance(0.2)) {
                machine.setProfile(MachineProfile.draw(context));
            }
            if (!machine.isRunning() && canInjectFault() && context.drawChance(0.3)) {
                Fault fault = context.drawElement(faults);
                if (fault == Fault.CRASH_IN_WRITE || fault == Fault.IO_ERROR) {
                    injectFault(fault, machine); // It is likely to hit the start itself.
                }
            }
            machine.start();
        });
    }

    private void scheduleEnd(Runnable action) {
        context.events().schedule(drawDuration(), action);
    }

    private long drawDuration() {
        return context.drawChance(0.3)
                ? context.drawLogUniform(MILLISECOND, 200 * MILLISECOND)
                : random.nextLong(200, 2500) * MILLISECOND;
    }

    private double drawProbability() {
        return random.nextBoolean() ? 0 : context.drawLogUniform(5, 400) / 1000.0;
    }

    private void count(Counter counter) {
        context.counters().increment(counter);
    }

    private static boolean isHealthy(SimulatedMachine machine) {
        return machine.isResponsive() && machine.isServing();
    }

    private static void cancelDiskFaults(SimulatedMachine machine) {
        machine.getDisk().cancelFaults();
        endReadOutage(machine);
        machine.getDisk().setCapacityBytes(Long.MAX_VALUE);
    }
}
