package io.cinnabar.verification.simulation.fault;

import io.cinnabar.verification.simulation.cluster.SimulatedMachine;

/** The faults from which a seed draws. A new constant changes the run of every seed. */
enum FaultKind {
    NETWORK_NOISE(new NetworkNoiseFault()),
    PARTITION(new PartitionFault(/* isOneWay= */ false)),
    ONE_WAY_PARTITION(new PartitionFault(/* isOneWay= */ true)),
    CONNECTION_RESET(new ConnectionResetFault()),
    PAUSE(new PauseFault()),
    EXECUTOR_STALL(new ExecutorStallFault()),
    CRASH(new CrashFault()),
    CRASH_IN_WRITE(new CrashInWriteFault()),
    POWER_LOSS(new PowerLossFault()),
    CLUSTER_POWER_LOSS(new ClusterPowerLossFault()),
    DRAIN(new DrainFault()),
    LEADERSHIP_TRANSFER(new LeadershipTransferFault()),
    CHECKPOINT_REQUEST(new CheckpointRequestFault()),
    IO_ERROR(new IoErrorFault()),
    READ_ERROR(new ReadErrorFault(/* isRepeated= */ false)),
    REPEATED_READ_ERROR(new ReadErrorFault(/* isRepeated= */ true)),
    READ_OUTAGE(new ReadOutageFault()),
    FULL_DISK(new FullDiskFault()),
    NO_INODES(new NoInodesFault()),
    TIGHT_DISK_REJOIN(new TightDiskRejoinFault()),
    CLOCK_JUMP(new ClockJumpFault()),
    BIT_FLIP(new BitFlipFault()),
    ERASURE(new ErasureFault()),
    RESTORE(new RestoreFault()),
    DIVERGENCE(new DivergenceFault());

    @SuppressWarnings("ImmutableEnumChecker") // A fault keeps no state.
    private final Fault fault;

    FaultKind(Fault fault) {
        this.fault = fault;
    }

    void inject(FaultContext faults, SimulatedMachine target) {
        fault.inject(faults, target);
    }
}
