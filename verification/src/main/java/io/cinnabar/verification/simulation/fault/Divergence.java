package io.cinnabar.verification.simulation.fault;

import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.verification.simulation.check.TrackedCommand;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Makes one replica's state differ from that of the others. */
public final class Divergence {
    private static final DepartureId DEPARTURE = Workload.createDepartureId("unread");

    private Divergence() {}

    /** Makes {@code machine} store a wrong id for a booking that no client reads, so that only digests can tell. */
    public static void inject(SimulatedCluster cluster, SimulatedMachine machine) {
        inject(
                cluster,
                machine::corruptExecution,
                cluster.listMachines(other -> !other.equals(machine) && other.isServing()));
    }

    /** Passes the purchase to {@code corrupter}, and sends it to one of {@code receivers}. */
    public static void inject(
            SimulatedCluster cluster, Consumer<TrackedCommand> corrupter, List<SimulatedMachine> receivers) {
        SimulationContext context = cluster.getContext();
        Command.Buy purchase = new Command.Buy(
                new BookingId(0, context.random().nextLong()),
                List.of(new LineRequest.BestAvailable(DEPARTURE, 0, 1, 1, 1)),
                new byte[16]);
        List<TrackedCommand> commands = Stream.<Command<?>>of(Workload.createLoadCommand(DEPARTURE), purchase)
                .map(command -> context.oracle().trackCommand(command, 10_000))
                .toList();
        corrupter.accept(commands.getLast());
        Attempt.sendCommands(context, context.drawElement(receivers), commands);
    }
}
