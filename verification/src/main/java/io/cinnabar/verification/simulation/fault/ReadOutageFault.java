package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.ArrayList;
import java.util.List;

/** As on shared storage, reads fail on at least a majority, some of which restart meanwhile. No data is lost. */
final class ReadOutageFault implements Fault {
    @Override
    public void inject(FaultContext faults, SimulatedMachine target) {
        SimulatedCluster cluster = faults.getCluster();
        SimulationContext context = faults.getSimulation();
        faults.incrementCounter(Counter.READ_OUTAGES);
        String namePart = context.drawElement(List.of("", ".details", ".lines", "checkpoint", "log"));
        List<SimulatedMachine> affected = new ArrayList<>(cluster.getMachines());
        for (int count = context.random().nextInt(cluster.getToleratedFaultCount() + 1); count > 0; count--) {
            affected.remove(context.random().nextInt(affected.size()));
        }
        for (SimulatedMachine machine : affected) {
            context.trace("replica %d: fail the reads of files named *%s*", machine.getId(), namePart);
            machine.getDisk().setUnreadableFiles(name -> name.contains(namePart));
            if (context.drawChance(0.3)) {
                new CrashFault().injectIntoProcess(faults, machine);
            }
        }
        faults.scheduleEnd(() -> affected.forEach(machine -> machine.getDisk().setUnreadableFiles(_ -> false)));
    }
}
