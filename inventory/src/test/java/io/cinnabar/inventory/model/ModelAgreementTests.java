package io.cinnabar.inventory.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.inventory.model.ModelResultStore.Reply;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.TaggedDeparture;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Compares every reply of the state machine with that of the naive model. {@code -Dmodel.seeds=N} runs more seeds. */
class ModelAgreementTests {
    private static final int SEED_COUNT = Integer.getInteger("model.seeds", 80);
    private static final int STEP_COUNT = 2000;

    /** These read what other queries return, in another form, and have tests of their own. */
    private static final EnumSet<Opcode> UNMODELED_OPCODES = EnumSet.of(
            Opcode.SCAN_DEPARTURES,
            Opcode.SCAN_BOOKINGS,
            Opcode.GET_STORED_DEFINITION,
            Opcode.GET_TIMETABLE_REVISIONS,
            Opcode.LIST_DEFINITIONS);

    private record Request(Command<?> command, UUID requestId, long deadline) {}

    private final Set<Object> observedOutcomes = new HashSet<>();

    @Test
    void stateMachineAgreesWithModelOnEveryOperation() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            try (SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create())) {
                new Comparison(seed, engine).runSteps();
            }
        }
        assertThat(observedOutcomes)
                .containsAll(EnumSet.complementOf(EnumSet.of(Cause.STORAGE_FULL, Cause.KEY_COLLISION)))
                .containsAll(EnumSet.complementOf(EnumSet.of(ResultCode.RESULT_STORE_FULL)))
                .contains((Object[]) Command.BookingUpdate.class.getPermittedSubclasses())
                .contains((Object[]) Command.DepartureCommand.class.getPermittedSubclasses())
                .contains((Object[]) Query.class.getPermittedSubclasses())
                .containsAll(EnumSet.complementOf(UNMODELED_OPCODES));
    }

    private static Opcode findOpcode(Operation<?> operation) {
        if (operation instanceof Command<?> command) {
            return command.getOpcode();
        }
        ByteWriter envelope = new ByteWriter();
        operation.encode(envelope, 0, 0, 0);
        return Opcode.fromCode(envelope.getArray()[Envelope.getReadBodyOffset(envelope.getArray(), 0)]);
    }

    private final class Comparison {
        private final int seed;
        private final SynchronousEngine engine;
        private final Random random;
        private final ModelInventory model = new ModelInventory();
        private final ModelResultStore resultStore = new ModelResultStore();
        private final OperationGenerator generator;
        private final List<Request> requests = new ArrayList<>();
        private long now = OperationGenerator.START_TIME;
        private byte[] callerName = {};

        Comparison(int seed, SynchronousEngine engine) {
            this.seed = seed;
            this.engine = engine;
            random = new Random(Hashes.mixBits(seed));
            generator = new OperationGenerator(random, model);
        }

        void runSteps() {
            for (int step = 0; step < STEP_COUNT; step++) {
                now = generator.advanceTime(now);
                model.advanceTime(now);
                if (random.nextInt(seed % 2 == 0 ? 10 : 500) == 0) {
                    engine.sweepAll(now);
                }
                if (seed % 3 == 0) {
                    chooseCaller();
                }
                compareCommand(step, createRequest());
                compareQuery(step, generator.createQuery());
            }
        }

        private void chooseCaller() {
            String name = "shop" + random.nextInt(2);
            Integer maxHeldSeats = random.nextBoolean() ? null : Integer.valueOf(random.nextInt(12));
            model.setCaller(name, maxHeldSeats);
            callerName = (maxHeldSeats == null ? name : CallerNames.formatRetailer(name, maxHeldSeats))
                    .getBytes(StandardCharsets.US_ASCII);
        }

        private Request createRequest() {
            long deadline = now
                    + switch (random.nextInt(20)) {
                        case 0 -> random.nextInt(-1, 2);
                        case 1 -> ResultCode.MAX_DEADLINE_MILLIS + random.nextInt(2);
                        default -> random.nextInt(2000);
                    };
            if (requests.isEmpty() || random.nextInt(5) > 0) {
                UUID requestId = new UUID(generator.createIdHigh(), random.nextLong());
                requests.add(new Request(generator.createCommand(), requestId, deadline));
                return requests.getLast();
            }
            Request earlier = requests.get(Math.max(0, requests.size() - 1 - random.nextInt(30)));
            return switch (random.nextInt(4)) {
                case 0 -> new Request(generator.createCommand(), earlier.requestId(), deadline);
                case 1 -> new Request(earlier.command(), earlier.requestId(), deadline);
                default -> earlier;
            };
        }

        private void compareCommand(int step, Request request) {
            Command<?> command = request.command();
            ByteWriter envelope = new ByteWriter();
            UUID id = request.requestId();
            command.encode(envelope, id.getMostSignificantBits(), id.getLeastSignificantBits(), request.deadline());
            ByteWriter result = new ByteWriter();
            // A retailer cannot send an operator's command.
            byte[] caller = command.getOpcode().isAdministrative() ? new byte[0] : callerName;
            String retailer = CallerNames.isRetailer(caller)
                    ? CallerNames.getTokenName(new String(caller, StandardCharsets.US_ASCII))
                    : null;
            engine.setCallerName(caller);
            engine.executeCommand(envelope.finish(), 0, now, result);
            Reply expected = resultStore.executeCommand(
                    command,
                    retailer,
                    request.requestId(),
                    request.deadline(),
                    now,
                    () -> model.executeCommand(command));
            compareReply(step, command, decodeReply(command, result), expected);
        }

        private void compareQuery(int step, Query<?> query) {
            Reply actual = query instanceof Query.ListDepartures list ? readAllPages(list) : executeQuery(query);
            compareReply(step, query, actual, new Reply(ResultCode.EXECUTED, model.executeQuery(query)));
        }

        private Reply executeQuery(Query<?> query) {
            ByteWriter envelope = new ByteWriter();
            query.encode(envelope, 0, 0, 0);
            ByteWriter result = new ByteWriter();
            engine.executeRead(envelope.finish(), 0, now, result);
            return decodeReply(query, result);
        }

        /** The manual leaves open where a page ends, so the model has only one. */
        private Reply readAllPages(Query.ListDepartures query) {
            List<DepartureSummary> rows = new ArrayList<>();
            for (Long cursor = query.cursor(); cursor != null; ) {
                Reply reply = executeQuery(new Query.ListDepartures(query.filter(), cursor));
                DeparturePage page = (DeparturePage) reply.result().getValue();
                rows.addAll(page.departures());
                cursor = page.nextCursor();
            }
            return new Reply(ResultCode.EXECUTED, new Result.Accepted<>(new DeparturePage(rows, null)));
        }

        private Reply decodeReply(Operation<?> operation, ByteWriter encodedReply) {
            ByteReader reader = new ByteReader(encodedReply.finish());
            ResultCode code = ResultCode.read(reader);
            Result<?> result = code == ResultCode.EXECUTED ? (Result<?>) operation.decodeResult(reader) : null;
            reader.requireEnd();
            observedOutcomes.add(code);
            if (result != null) {
                observedOutcomes.add(
                        result.isAccepted()
                                ? operation.getClass()
                                : result.getRejection().cause());
            }
            if (result != null && result.isAccepted()) {
                observedOutcomes.add(findOpcode(operation));
            }
            if (result instanceof Result.Accepted<?>(byte[] record)) {
                result = new Result.Accepted<>(ByteBuffer.wrap(record));
            }
            if (result instanceof Result.Rejected<?>(Rejection rejection)
                    && rejection.cause() == Cause.BOOKED_SEAT_AFFECTED) {
                // The manual leaves open which of the affected bookings is named.
                result = new Result.Rejected<>(new Rejection(rejection.cause(), rejection.lineIndex(), null, 0));
            }
            if (result instanceof Result.Accepted<?>(TaggedDeparture tagged)) {
                assertThat(model.recordTag(tagged.departure().definition().id(), tagged.tag()))
                        .as("seed=%d", seed)
                        .isTrue();
                result = new Result.Accepted<>(new TaggedDeparture(0, tagged.blockedSeats(), tagged.departure()));
            }
            return new Reply(code, result);
        }

        private void compareReply(int step, Operation<?> operation, Reply actual, Reply expected) {
            assertThat(actual)
                    .as(() -> "seed=%d step=%d now=%d operation=%s".formatted(seed, step, now, operation))
                    .isEqualTo(expected);
        }
    }
}
