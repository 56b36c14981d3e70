package io.cinnabar.server.fuzz;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Valid inputs to mutate. */
public final class Samples {
    public static final StateDigest DIGEST = new StateDigest(1, 2, 3);

    public static final ReplicaStatus STATUS = new ReplicaStatus(
            1,
            ReplicaStatus.Role.LEADER,
            2,
            1,
            true,
            true,
            3,
            4,
            5,
            6,
            7,
            8,
            false,
            9,
            10,
            11,
            12,
            List.of(DIGEST),
            new RecoveryStatus(
                    "replay",
                    1,
                    List.of(2L, 3L),
                    4,
                    List.of(new RecoveryStatus.Event("started", 5)),
                    new RecoveryStatus.Remainder(6, 7L)),
            new ReplicaHealth(
                    SalesState.RUNNING,
                    true,
                    false,
                    13,
                    "1.0.0",
                    14,
                    true,
                    true,
                    15,
                    List.of("A warning."),
                    SoftwareVersion.FORMAT_VERSIONS,
                    "east",
                    false,
                    null));

    public static final DepartureDefinition DEFINITION = new DepartureDefinition(
            new DepartureId("T1", LocalDate.of(2030, 1, 1)),
            Stream.of("A", "B", "C")
                    .map(code -> new Stop(code, "Name", Instant.ofEpochSecond(1_900_000_000), null, true, true))
                    .toList(),
            List.of(Coach.createNumbered("1", "standard", 8)),
            null,
            Instant.ofEpochSecond(2_000_000_000));

    public static final Command.Buy BUY = new Command.Buy(
            new BookingId(1, 2),
            List.of(new LineRequest.BestAvailable(DEFINITION.id(), 0, 2, 0, 2)),
            new byte[] {1, 2, 3, 4, 5});

    private Samples() {}

    public static byte[] encodeValue(Consumer<ByteWriter> encoder) {
        ByteWriter writer = new ByteWriter();
        encoder.accept(writer);
        return writer.finish();
    }

    public static byte[] encodeOperation(Operation<?> operation) {
        return encodeValue(writer ->
                operation.encode(writer, 0, operation.getClass().getName().hashCode(), 1));
    }

    /** Returns the bytes after the result code. */
    public static byte[] executeOperation(SynchronousEngine engine, Operation<?> operation) {
        ByteWriter result = new ByteWriter();
        if (operation.isCommand()) {
            engine.executeCommand(encodeOperation(operation), 0, 0, result);
        } else {
            engine.executeRead(encodeOperation(operation), 0, 0, result);
        }
        return Arrays.copyOfRange(result.getArray(), 1, result.getLength());
    }

    /** Returns an inventory with {@link #DEFINITION} and {@link #BUY}. */
    public static SynchronousEngine createInventory() {
        SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create());
        executeOperation(engine, new Command.LoadDeparture(DEFINITION));
        executeOperation(engine, BUY);
        return engine;
    }

    public static byte[] encodeCommandBatch() {
        byte[] command = encodeOperation(BUY);
        CommandBatch.Builder builder = new CommandBatch.Builder();
        builder.add(command, 0, command.length, 1);
        builder.add(command, 0, command.length, 1);
        return builder.build(1, 2);
    }
}
