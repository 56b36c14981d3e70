package io.cinnabar.server.fuzz;

import static io.cinnabar.protocol.SoftwareVersion.FORMAT_VERSIONS;
import static io.cinnabar.server.fuzz.Fuzzer.fuzzParser;
import static io.cinnabar.server.fuzz.Samples.encodeValue;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinnabar.consensus.RaftMetadata;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.ConnectionError;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.InvalidRequest;
import io.cinnabar.protocol.wire.Member;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.protocol.wire.PeerHello;
import io.cinnabar.protocol.wire.ReplicaLoad;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.protocol.wire.ServingState;
import io.cinnabar.protocol.wire.Welcome;
import io.cinnabar.recovery.message.SnapshotMarker;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.log.EncodedEntries;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The public parsers that their own module does not fuzz. */
class FormatFuzzTests {
    private static final UUID CLUSTER_ID = new UUID(1, 2);

    private record Format(String name, byte[] validInput, Fuzzer.Parser parser) {
        @Override
        public String toString() {
            return name;
        }
    }

    static List<Format> listFormats() {
        ServingState state = new ServingState(true, 1);
        LogEntry entry = new LogEntry(1, 2, 3, EntryType.COMMANDS, Samples.encodeCommandBatch());
        return List.of(
                new Format("ClientHello", new ClientHello(CLUSTER_ID, "token").encode(), ClientHello::decode),
                new Format("ReplicaLoad", new ReplicaLoad(true, 300, true).encode(), ReplicaLoad::decode),
                new Format(
                        "PeerHello",
                        new PeerHello(CLUSTER_ID, 1, 2, 0, 3, List.of(new Member(5, "host:1")), FORMAT_VERSIONS)
                                .encode(),
                        PeerHello::decode),
                new Format(
                        "Welcome",
                        new Welcome(
                                        CLUSTER_ID,
                                        1,
                                        Role.SELL,
                                        state,
                                        MemberList.createInitial(List.of("a:1", "b:2")),
                                        "east")
                                .encode(),
                        Welcome::decode),
                new Format(
                        "ConnectionError",
                        new ConnectionError(ConnectionError.Code.MALFORMED, "text").encode(),
                        ConnectionError::decode),
                createFormat("ServingState", state::encode, ServingState::decode),
                createFormat(
                        "InvalidRequest",
                        new InvalidRequest(1, Refusal.MALFORMED, "text")::encode,
                        InvalidRequest::decode),
                createFormat("AdminRequest", AdminRequest.CHECKPOINT::encode, AdminRequest::decode),
                createFormat("ReplicaStatus", Samples.STATUS::encode, ReplicaStatus::decode),
                new Format("CommandBatch", entry.payload(), CommandBatch::validate),
                new Format(
                        "EncodedEntries",
                        encodeValue(entry::encode),
                        bytes -> new EncodedEntries(1, 1, bytes).decode()),
                new Format("SnapshotMarker", new SnapshotMarker(1, 2).encode(), SnapshotMarker::decode),
                new Format(
                        "RaftMetadata",
                        RaftMetadata.createFormatted(5),
                        bytes -> RaftMetadata.forceVoting(bytes, 5, 0)));
    }

    static List<Named<Operation<?>>> listOperations() {
        DepartureId departure = Samples.DEFINITION.id();
        BookingReference reference = new BookingReference(Samples.BUY.id(), departure);
        LegRange range = new LegRange(departure, 0, 2);
        return Stream.<Operation<?>>of(
                        new Command.Hold(new BookingId(3, 4), Samples.BUY.lines(), 1000),
                        new Command.Hold(Samples.BUY.id(), Samples.BUY.lines(), 1000),
                        new Command.Cancel(reference, Command.ANY_VERSION, Command.ALL_LINES),
                        new Command.SetSalesOpen(departure, false),
                        new Query.GetBooking(reference),
                        new Query.GetAvailability(List.of(range)),
                        new Query.GetSeatMap(range),
                        new Query.GetManifest(departure, null, 10, true),
                        new Query.GetDeparture(departure))
                .map(operation -> Named.<Operation<?>>of(operation.getClass().getSimpleName(), operation))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("listFormats")
    void mutatedMessageIsDecodedOrRefused(Format format) {
        fuzzParser(format.validInput(), format.parser(), MalformedMessageException.class, ConnectionException.class);
    }

    /** The client reports any unchecked exception of a result's decoder as a protocol error. */
    @ParameterizedTest
    @MethodSource("listOperations")
    void mutatedResultIsDecodedOrRefused(Operation<?> operation) {
        try (SynchronousEngine engine = Samples.createInventory()) {
            fuzzParser(
                    Samples.executeOperation(engine, operation),
                    bytes -> operation.decodeResult(new ByteReader(bytes)),
                    RuntimeException.class);
        }
    }

    @Test
    void mutatedBookingReferenceIsParsedOrRefused() {
        String text = new BookingReference(Samples.BUY.id(), Samples.DEFINITION.id()).toString();
        fuzzParser(
                text.getBytes(UTF_8),
                bytes -> BookingReference.parse(new String(bytes, UTF_8)),
                IllegalArgumentException.class);
    }

    @Test
    void mutatedImageIsLoadedOrRefused() {
        int partitionNumber = Partition.getNumber(Samples.DEFINITION.id().getSegmentKey());
        try (SynchronousEngine source = Samples.createInventory();
                Snapshot snapshot = source.openSnapshot();
                Partition target = new Partition(0)) {
            ImageVersion version = snapshot.getVersion(partitionNumber);
            fuzzParser(
                    encodeValue(writer -> version.copyLines(ImageVersion.NO_BASE, 0, 1 << 20, writer)),
                    chunk -> {
                        target.beginLoad(version.getLength());
                        target.getImage().loadLines(1, chunk, 0, chunk.length);
                        target.endLoad(1, version.getHash());
                    },
                    DamagedStateException.class);
        }
    }

    private static Format createFormat(String name, Consumer<ByteWriter> encoder, Consumer<ByteReader> decoder) {
        return new Format(name, encodeValue(encoder), bytes -> decoder.accept(new ByteReader(bytes)));
    }
}
