package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;

/** Flips a few stored bits. */
final class BitFlipFault implements DataLossFault {
    @Override
    public void destroyData(FaultContext faults, SimulatedMachine target) {
        SimulationContext context = faults.getSimulation();
        for (long count = context.drawLogUniform(1, 8); count > 0; count--) {
            faults.getDataFaults().flipBit(target);
        }
        if (context.random().nextBoolean()) {
            target.kill(); // A restart reads the files before the scrubber does.
        }
    }
}
