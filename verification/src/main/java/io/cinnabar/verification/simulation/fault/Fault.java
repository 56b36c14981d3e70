package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** One kind of fault. It is listed in {@link FaultKind}, keeps no state, and draws only from the simulation's seed. */
interface Fault {
    /** Injects the fault at {@code target}, if it applies there, and schedules its end. */
    void inject(FaultContext faults, SimulatedMachine target);
}
