package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.State;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.ManifestPage;
import io.cinnabar.protocol.inventory.Query;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** An inventory on a synchronous engine, behind the encoding, validation and decoding that a client's request gets. */
final class InventoryHarness implements AutoCloseable {
    static final long START_TIME = 1_800_000_000_000L;
    static final long DEADLINE_MILLIS = 1000;

    final SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create());
    private final StateMachine validator = InventoryStateMachine.create();
    long now = START_TIME;
    private long requestCount;

    <R> R execute(Operation<R> operation) {
        return decode(operation, executeEncoded(encode(operation), operation.isCommand()));
    }

    /** Encodes with a new request id, which a small mutation cannot turn into a later one. */
    byte[] encode(Operation<?> operation) {
        ByteWriter writer = new ByteWriter();
        requestCount++;
        operation.encode(writer, Hashes.mixBits(requestCount), requestCount, now + DEADLINE_MILLIS);
        return writer.finish();
    }

    void validate(byte[] request, boolean isCommand) {
        Envelope.validate(request, 0, request.length, isCommand);
        validator.validate(request, 0, isCommand);
    }

    byte[] executeEncoded(byte[] request, boolean isCommand) {
        validate(request, isCommand);
        engine.prefetch(request, 0, 1, now, isCommand);
        ByteWriter result = new ByteWriter();
        if (isCommand) {
            engine.executeCommand(request, 0, now, result);
        } else {
            engine.executeRead(request, 0, now, result);
        }
        return result.finish();
    }

    static <R> R decode(Operation<R> operation, byte[] result) {
        ByteReader reader = new ByteReader(result);
        assertThat(ResultCode.read(reader)).isEqualTo(ResultCode.EXECUTED);
        R decoded = operation.decodeResult(reader);
        reader.requireEnd();
        return decoded;
    }

    List<Booking> readManifest(DepartureId departure) {
        List<Booking> bookings = new ArrayList<>();
        BookingId cursor = null;
        do {
            ManifestPage page =
                    execute(new Query.GetManifest(departure, cursor, 100, true)).getValue();
            bookings.addAll(page.bookings());
            cursor = page.nextCursor();
        } while (cursor != null);
        return bookings;
    }

    /** Returns what a backup would hold: the images, and the details that they refer to. */
    String serializeState() {
        ByteWriter bytes = new ByteWriter();
        for (int number = 0; number < Partition.COUNT; number++) {
            Partition partition = engine.getState().getPartition(number);
            int imageLength = partition.getImage().getLength();
            int imageOffset = bytes.reserve(imageLength);
            partition.getImage().getBytes(0, bytes.getArray(), imageOffset, imageLength);
            partition.forEachSegment(segment -> validator.listDetails(segment, (id, length) -> {
                int offset = bytes.reserve(length);
                engine.getDetails().read(id, bytes.getArray(), offset, length).join();
            }));
        }
        return new String(bytes.finish(), StandardCharsets.ISO_8859_1);
    }

    /** Loads the images anew, as a restart does, which drops their indexes. */
    void reloadImages() {
        try (State copy = new State()) {
            copyImages(engine.getState(), copy);
            copyImages(copy, engine.getState());
        }
    }

    private static void copyImages(State source, State target) {
        for (int number = 0; number < Partition.COUNT; number++) {
            source.getPartition(number).getImage().setWritable(true);
            try (ImageVersion version = source.getPartition(number).getImage().capture(0)) {
                target.getPartition(number).load(version);
            }
        }
    }

    @Override
    public void close() {
        engine.close();
    }
}
