package io.cinnabar.verification.simulation.fault;

import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;

/** Leaves the target almost no free space for a while, as another program would. */
final class FullDiskFault implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        SimulationContext context = faults.getSimulation();
        MemoryFileSystem disk = target.getDisk();
        context.trace("replica %d: fill the disk", target.getId());
        disk.setCapacityBytes(disk.getUsedBytes() + context.drawLogUniform(1, 64 * 1024));
        faults.scheduleEnd(() -> disk.setCapacityBytes(Long.MAX_VALUE));
    }
}
