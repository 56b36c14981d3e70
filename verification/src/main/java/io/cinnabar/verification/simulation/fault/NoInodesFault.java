package io.cinnabar.verification.simulation.fault;

import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;

/** Leaves the target at most a few free inodes for a while. */
final class NoInodesFault implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        SimulationContext context = faults.getSimulation();
        MemoryFileSystem disk = target.getDisk();
        int inodeCount = context.random().nextInt(4);
        context.trace("replica %d: leave inodeCount=%d free", target.getId(), inodeCount);
        disk.setMaxFileCount(disk.listFiles().size() + inodeCount);
        faults.scheduleEnd(() -> disk.setMaxFileCount(Integer.MAX_VALUE));
    }
}
