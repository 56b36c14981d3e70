package io.cinnabar.verification.simulation.fault;

import io.cinnabar.storage.file.MemoryFileSystem.Image;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The faults that destroy data that a replica had synced or computed. At most a minority of the replicas is affected at
 * a time, counted from the fault until the replica durably trusts its disk again.
 */
final class DataFaults {
    private static final int MAX_IMAGE_COUNT = 3;

    /** Of two metadata writes that follow the release of a replica, the second certainly records it. */
    private static final int WRITES_AFTER_RELEASE = 3;

    private static final class Victim {
        /** A flipped bit may stay unnoticed for any time, so the replica stays a victim until its disk is erased. */
        boolean hasLatentDamage;

        boolean mayStoreWrongState;
        boolean isRollbackHidden;
        int servingStartCount;
        int servingRepairCount;
        long servingWriteCount;
    }

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final Map<Integer, Victim> victimsById = new TreeMap<>();
    private final Map<Integer, List<Image>> imagesById = new TreeMap<>();

    DataFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        context = cluster.getContext();
        cluster.getGaps().setDataLossFilter(this::isVictim);
    }

    boolean isVictim(SimulatedMachine machine) {
        return victimsById.containsKey(machine.getId());
    }

    boolean canAffect(SimulatedMachine machine) {
        return isVictim(machine) || victimsById.size() < cluster.getToleratedFaultCount();
    }

    /** Returns whether a replica has been rolled back in a way that only its peers can reveal. */
    boolean hasHiddenRollback() {
        return victimsById.values().stream().anyMatch(victim -> victim.isRollbackHidden);
    }

    void forgetMachine(SimulatedMachine machine) {
        victimsById.remove(machine.getId());
    }

    void releaseRecoveredVictims() {
        for (SimulatedMachine machine : cluster.listMachines(this::isVictim)) {
            Victim victim = getVictim(machine);
            if (!machine.isServing() || !machine.getStatus().isFullMember() || machine.mayDiverge()) {
                continue;
            }
            long writeCount = machine.getCompletedCount(ExecutorKind.METADATA);
            int repairCount = machine.getStatus().repairCount();
            if (victim.servingStartCount != machine.getStartCount() || victim.servingRepairCount != repairCount) {
                victim.servingRepairCount = repairCount;
                victim.servingStartCount = machine.getStartCount();
                victim.servingWriteCount = writeCount;
            } else if (writeCount >= victim.servingWriteCount + WRITES_AFTER_RELEASE) {
                victim.isRollbackHidden = false;
                victim.mayStoreWrongState = false;
                if (!victim.hasLatentDamage) {
                    context.trace("replica %d: no longer counts as faulty", machine.getId());
                    victimsById.remove(machine.getId());
                    cluster.getGaps().checkPrefixHolders();
                }
            }
        }
    }

    /** Copies the directory for a later restore. A copy of damaged data would bring the damage back unnoticed. */
    void copyDisk(SimulatedMachine machine) {
        List<Image> images = imagesById.computeIfAbsent(machine.getId(), _ -> new ArrayList<>());
        Victim victim = victimsById.get(machine.getId());
        if (images.size() < MAX_IMAGE_COUNT
                && (victim == null || !(victim.hasLatentDamage || victim.mayStoreWrongState))) {
            context.trace("replica %d: copy the disk", machine.getId());
            images.add(machine.getDisk().copy());
        }
    }

    void eraseDisk(SimulatedMachine machine) {
        machine.kill();
        context.trace("replica %d: erase the disk", machine.getId());
        context.counters().increment(Counter.ERASURES);
        countBesideGap(machine, Counter.DATA_LOSSES_BESIDE_GAP);
        machine.getDisk().erase();
        getVictim(machine).hasLatentDamage = false;
    }

    /**
     * Restores an earlier copy, if there is one. A rollback that leaves no trace on the disk happens only if {@code
     * isHiddenAllowed}.
     */
    void restoreDisk(SimulatedMachine machine, RestoreMode mode, boolean isHiddenAllowed) {
        List<Image> images = imagesById.getOrDefault(machine.getId(), List.of());
        // Old metadata beside a wrong checkpoint would undo the detection, and so be a new divergence.
        boolean keepsWrongState =
                mode == RestoreMode.OVERWRITE_IN_PLACE && isVictim(machine) && getVictim(machine).mayStoreWrongState;
        if (images.isEmpty() || keepsWrongState) {
            return;
        }
        Image image = context.drawElement(images);
        boolean isHidden = mode == RestoreMode.ROLL_BACK_BLOCKS;
        if (isHidden && !isHiddenAllowed) {
            return;
        }
        machine.kill();
        context.trace(
                "replica %d: restore copy %d, mode=%s isHidden=%b",
                machine.getId(), images.indexOf(image), mode, isHidden);
        context.counters()
                .increment(
                        switch (mode) {
                            case REPLACE_DIRECTORY -> Counter.DIRECTORY_RESTORES;
                            case OVERWRITE_IN_PLACE -> Counter.IN_PLACE_RESTORES;
                            case ROLL_BACK_BLOCKS -> Counter.BLOCK_ROLLBACKS;
                        });
        countBesideGap(machine, isHidden ? Counter.ROLLBACKS_BESIDE_GAP : Counter.DATA_LOSSES_BESIDE_GAP);
        // Without a random draw, so that the regression seeds keep their faults.
        if (machine.getStartCount() % 2 == 0) {
            machine.getDisk().restoreWithoutReboot(image, mode);
        } else {
            machine.getDisk().restore(image, mode);
        }
        getVictim(machine).isRollbackHidden |= isHidden;
    }

    void flipBit(SimulatedMachine machine) {
        String name = machine.getDisk().flipRandomBit();
        if (name != null) {
            context.trace("replica %d: flip a bit in file=%s", machine.getId(), name);
            context.counters().increment(Counter.BIT_FLIPS);
            getVictim(machine).hasLatentDamage = true;
        }
    }

    void corruptState(SimulatedMachine machine) {
        getVictim(machine).mayStoreWrongState = true;
        Divergence.inject(cluster, machine);
    }

    private void countBesideGap(SimulatedMachine machine, Counter counter) {
        context.counters().add(counter, cluster.getGaps().hasGapBeside(machine) ? 1 : 0);
    }

    private Victim getVictim(SimulatedMachine machine) {
        return victimsById.computeIfAbsent(machine.getId(), _ -> new Victim());
    }
}
