package io.cinnabar.verification.simulation.fault;

import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.List;

/** Restarts the target after an outage, while its disk, those of its sources, or all have little free space. */
final class TightDiskRejoinFault implements ProcessFault {
    private static final int KIB = 1024;

    @Override
    public void injectIntoProcess(FaultContext faults, SimulatedMachine target) {
        target.kill();
        faults.scheduleEnd(() -> {
            if (faults.canInjectFault()) {
                limitDisks(faults, target);
            }
            target.start();
        });
    }

    private static void limitDisks(FaultContext faults, SimulatedMachine target) {
        SimulationContext context = faults.getSimulation();
        faults.incrementCounter(Counter.TIGHT_DISK_REJOINS);
        List<SimulatedMachine> affected = switch (context.random().nextInt(3)) {
            case 0 -> List.of(target);
            case 1 -> faults.getCluster().listMachines(machine -> !machine.equals(target));
            default -> faults.getCluster().getMachines();
        };
        for (SimulatedMachine machine : affected) {
            long freeBytes = context.drawLogUniform(KIB, 512 * KIB);
            context.trace("replica %d: limit the disk to freeBytes=%d", machine.getId(), freeBytes);
            MemoryFileSystem disk = machine.getDisk();
            disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
            context.events()
                    .schedule(
                            context.random().nextLong(1, 8) * EventQueue.SECOND,
                            () -> disk.setCapacityBytes(Long.MAX_VALUE));
        }
    }
}
